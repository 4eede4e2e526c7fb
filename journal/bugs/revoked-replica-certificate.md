# Clients never noticed a revoked replica certificate

The security page stated it as a limit. Whoever had a revoked key and that replica's address could acknowledge fills without booking them.

**Cause.** Only the replicas have the registry.

**Fix.** `credential revoke` of a replica or learner appends its fingerprints to `revoked.conf`, which is copied to the clients like
`ca.crt`. Both clients refuse those certificates. A standard revocation list would serve curl too, but needs the authority's key, which
a firm's own authority does not supply. Tests: `RevokedReplicaTest`, `test_refuses_a_revoked_replica`.

**Cost.** One more file to distribute. Earlier revocations are not in it, and Python checks only new connections.

**A gap in the fix.** A model tester of security registered a revoked certificate again. The peers accepted it and every client refused it, without naming
the cause. `credential issue` and `rotate` now refuse a certificate that `revoked.conf` lists. Test: `CertificateChecksTest.refusesToRegisterARevokedReplicaCertificate`.
