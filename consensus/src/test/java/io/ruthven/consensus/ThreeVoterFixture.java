package io.ruthven.consensus;

/** A converged cluster of the leader A and the followers B and C. */
abstract class ThreeVoterFixture {
    final TestCluster cluster = TestCluster.startCluster(3);
    final TestVoter a = cluster.findLeader();
    final TestVoter b = cluster.getPeer(a, 1);
    final TestVoter c = cluster.getPeer(a, 2);
    final long initialTerm = a.node.getTerm();
}
