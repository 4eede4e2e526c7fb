# A TLS connection ended after 128 GiB

`../design/tls-engine.md` had recorded it with a lowered limit.

**Cause.** At its key limit for reading, the JDK's engine requests a key update for every record until one arrives. BoringSSL closes the
connection after 32 requests.

**Fix.** The JDK's side requests one update after half of `jdk.tls.keyLimits`, so it never reaches the limit.

**Test.** `TlsKeyUpdateTest`. An echo of frames passed without the fix, presumably because the limit for writing renews both keys first.
The stream must run in one direction. The cost is one key update per 64 GiB.
