# The FIX gateway accepted expired and misnamed certificates

Model testers of the FIX gateway found the first fault and suspected the others. `TlsSessionTest` reproduced all three.

| Fault | Cause |
| --- | --- |
| An expired certificate in the trust store logged on, as initiator and as acceptor | PKIX does not check a trust anchor's dates |
| For 127.0.0.1, a certificate with that address was refused, and one for `localhost` accepted | QuickFIX/J verifies the name from a reverse lookup |
| An empty `EndpointIdentificationAlgorithm` disabled the host name check | It was only a default |

**Fix.** `VenueSslFilter` replaces QuickFIX/J's filter, and only `RuthvenCheckHostName` disables the check. Checking the dates at the venue's
Logon was rejected, because an initiator has sent its own by then.

**Cost.** TLS sessions are not resumed.
