# `credential rotate` issued certificates from a retired authority

A model reader of the security guide suspected it. After a change of authority, a rotation replaced a working certificate with one
that no replica accepts, and reported success.

**Cause.** It signed with `ca.key` without reading `ca.crt`.

**Fix.** It refuses, and changes no file, unless `ca.crt` lists that key. No cost.
Test: `CertificateChecksTest.refusesToIssueFromAnAuthorityThatIsNoLongerTrusted`.
