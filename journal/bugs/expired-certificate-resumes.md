# An expired certificate opened new connections by resuming a TLS session

A model tester of the connectors found it on the HTTP port.

**Cause.** The JDK does not validate the chain of a resumed session, and Ruthven compared only the fingerprint.

**Fix.** `TlsEngine.verifyPeerCertificate` checks the chain's validity once per connection, on both ports and for both ends of a TCP
connection. Test: `CertificateChecksTest.refusesASessionWhoseCertificateHasExpired`. No cost.

## That fix refused a certificate that no path needs

A model tester of security upgraded a cluster whose chain file also held an expired cross-certificate of the trusted root. The principal was locked out,
because the check covered every presented certificate. `CertificatePath` now selects the path to a trusted authority, for that check and for the
expiry metric. Test: `CertificateChecksTest.expiredCrossCertificateMattersOnlyIfThePathNeedsIt`. A chain of several certificates costs a signature
check for each.
