package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class BootstrapTest {
    private static final UUID OTHER_CLUSTER_ID = new UUID(2, 2);

    @Test
    void partialBootstrapElectsNobodyUntilItIsRetried() {
        TestCluster cluster = new TestCluster(3, 1);
        cluster.voters.get(0).node.bootstrap(TestCluster.CLUSTER_ID);
        cluster.runForMillis(3000);

        assertThat(cluster.voters).allMatch(voter -> voter.node.getTerm() == 0);
        assertThatIllegalStateException()
                .isThrownBy(() -> cluster.voters.get(0).node.bootstrap(OTHER_CLUSTER_ID));
        assertThat(cluster.bootstrapVoters().findLeader()).isNotNull();
    }

    @Test
    void voterThatLoadsItsEmptyStateLastDoesNotWinAndHandOver() {
        TestCluster cluster = new TestCluster(3, 1);
        for (TestVoter voter : cluster.voters) {
            voter.checkpointLoadBlocked = true;
            voter.node.bootstrap(TestCluster.CLUSTER_ID);
        }
        for (int index = 2; index >= 0; index--) {
            cluster.runForMillis(1000);
            cluster.voters.get(index).checkpointLoadBlocked = false;
        }
        cluster.runUntilConverged();

        assertThat(cluster.voters).allMatch(voter -> voter.node.getTerm() == 1);
    }

    @Test
    void repeatedBootstrapDoesNotClearTheDamagedFlagOfAReplacedDisk() {
        TestCluster cluster = TestCluster.startCluster(3);
        TestVoter replaced = cluster.restartVoter(cluster.getPeer(cluster.findLeader(), 1), new MemoryLog.Image());
        cluster.runUntil(() -> replaced.node.getClusterId() != null);
        replaced.node.bootstrap(TestCluster.CLUSTER_ID);

        assertThat(replaced.getState()).isEqualTo(VoterState.DAMAGED);
    }

    @Test
    void replacedDiskThatWasBootstrappedByMistakeJoinsTheExistingCluster() {
        TestCluster cluster = TestCluster.startCluster(3);
        TestVoter replaced = cluster.restartVoter(cluster.findLeader(), new MemoryLog.Image());
        replaced.node.bootstrap(OTHER_CLUSTER_ID);
        cluster.runUntilConverged();

        assertThat(replaced.node.getClusterId()).isEqualTo(TestCluster.CLUSTER_ID);
    }

    @Test
    void diskOfAnotherClusterIsLeftUnchanged() {
        TestCluster cluster = TestCluster.startCluster(3);
        TestVoter follower = cluster.getPeer(cluster.findLeader(), 1);
        MemoryLog.Image disk = follower.log.disk;
        disk.hardState = disk.hardState.withClusterId(OTHER_CLUSTER_ID);
        TestVoter foreign = cluster.restartVoter(follower, disk);
        cluster.commitEntries(5);

        assertThat(foreign.log.getLastIndex()).isEqualTo(disk.getLastIndex());
        assertThat(foreign.node.getStatus().waitingFor()).contains("another cluster");
    }
}
