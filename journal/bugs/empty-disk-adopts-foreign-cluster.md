# An empty disk joined the cluster of one foreign replica

A model tester of consensus found it: `consensus/empty-disk-adopts-foreign-cluster`.

**Cause.** An empty voter took the cluster ID of the first message, and a foreign voter without a leader sends the most.

**Fix.** It grants any pre-vote as a `DAMAGED` voter, and takes the ID only from a leader or from a real vote request, which a lone
foreign voter never gets to send. Test: `RecoveryTest.emptyDiskDoesNotAdoptTheClusterOfOneForeignVoter`.

**A bug in the fix.** The first form waited for messages from a majority, and I claimed that no recovery needed less. A model tester
showed one that does: an intact voter cannot reach the replacement (`RecoveryTest.emptyReplacementJoinsThroughTheOnlyVoterThatReachesIt`).

**Clients** had the same fault (`consensus/client-pins-foreign-cluster`): they pinned the ID of the first handshake. They now pin that of a
serving replica or of a majority, and `status` lists a replica of another cluster as unreachable. Test: `ForeignDiskScenarioTest`.

A model tester then showed that an old voter that never stopped still counts as serving, so a replica must also know a leader. The cost: a new
client without a configured cluster ID reads nothing from a minority that has no leader.
