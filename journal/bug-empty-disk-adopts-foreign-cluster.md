# An empty disk joined the cluster of one foreign replica

A model tester of consensus found it: `consensus/empty-disk-adopts-foreign-cluster`.

**Cause.** An empty voter took the cluster ID of the first message, and a foreign voter without a leader sends the most.

**Fix.** It takes the ID only from a leader or from a majority of the voters. Every quorum that needs an empty voter has such a majority, so
no recovery waits longer. Test: `RecoveryTest.emptyDiskDoesNotAdoptTheClusterOfOneForeignVoter`.
