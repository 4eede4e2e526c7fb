# An expired certificate opened new connections by resuming a TLS session

A model tester of the connectors found it on the HTTP port.

**Cause.** The JDK does not validate the chain of a resumed session, and Ruthven compared only the fingerprint.

**Fix.** `TlsEngine.verifyPeerCertificate` checks the chain's validity once per connection, on both ports and for both ends of a TCP
connection. Test: `CertificateChecksTest.refusesASessionWhoseCertificateHasExpired`. No cost.
