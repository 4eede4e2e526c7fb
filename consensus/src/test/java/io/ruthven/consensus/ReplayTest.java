package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters whose state machine has not yet replayed their log. */
class ReplayTest extends ThreeVoterFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replayingVoterCompletesAQuorumButNeitherServesNorLeads(int distance) {
        TestVoter ready = cluster.getPeer(a, 3 - distance);
        TestVoter replaying = restartWithoutReplay(cluster.getPeer(a, distance));
        cluster.runUntil(() -> replaying.getState() == VoterState.ACTIVE);
        cluster.killVoter(a);
        cluster.commitEntries(1);

        assertThat(cluster.findLeader()).isEqualTo(ready);
        assertThat(ready.node.getTerm()).isEqualTo(initialTerm + 1);
        assertThat(replaying.node.isServing()).isFalse();
        assertThat(replaying.node.getStatus().waitingFor()).contains("the replay of its log");
        replaying.applyBlocked = false;
        cluster.runUntilConverged();
    }

    @Test
    void replayingVoterIsNoTargetOfATransfer() {
        TestVoter replaying = restartWithoutReplay(b);
        cluster.runForMillis(100);

        assertThat(replaying.getState()).isEqualTo(VoterState.ACTIVE);
        assertThat(a.node.transferLeadership(b.id)).isFalse();
        assertThat(a.node.transferLeadership(RaftNode.NO_NODE)).isTrue();
        assertThat(cluster.runUntilLeaderChanges(a)).isEqualTo(c);
    }

    @Test
    void firstVoterToFinishItsReplayLeadsAfterARestartOfAll() {
        List.of(a, b, c).forEach(this::restartWithoutReplay);
        TestVoter winner = cluster.runUntilLeaderChanges(a);
        TestVoter ready = cluster.getPeer(winner, 2);
        ready.applyBlocked = false;

        assertThat(cluster.runUntilLeaderChanges(winner)).isEqualTo(ready);
        cluster.commitEntries(1);
    }

    @Test
    void replayingVoterWithTheLongestLogHandsOverAfterAForcedQuorum() {
        cluster.isolateVoter(c);
        long index = cluster.commitEntries(10);
        cluster.killVoter(a);
        TestVoter replaying = restartWithoutReplay(b);
        cluster.healNetwork();
        RecoveryTest.forceQuorum(replaying, c);

        assertThat(cluster.runUntilLeaderChanges(a)).isEqualTo(replaying);
        assertThat(cluster.runUntilLeaderChanges(replaying)).isEqualTo(c);
        assertThat(cluster.commitEntries(1)).isGreaterThan(index);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinThatALaterLeaderReplacesAdmitsNobody(boolean isReplacedByCheckpoint) {
        TestCluster five = TestCluster.startCluster(5);
        TestVoter deposed = five.findLeader();
        List<Integer> minorityIds = List.of(deposed.id, five.getPeer(deposed, 1).id);
        five.dropFilter =
                packet -> minorityIds.contains(packet.senderId()) != minorityIds.contains(packet.recipientId());
        long joinIndex = deposed.log.getLastIndex() + 1;
        TestVoter restarted = five.restartVoter(five.getPeer(deposed, 1));
        five.runUntil(() -> restarted.log.getDurableIndex() == joinIndex);
        TestVoter leader = five.runUntilLeaderChanges(deposed);
        long index = five.commitEntries(5);
        if (isReplacedByCheckpoint) {
            leader.takeCheckpoint();
        }
        five.dropFilter = packet -> packet.decodeMessage() instanceof Message.JoinRequest;
        five.runForMillis(1000);

        assertThat(restarted.node.getAppliedIndex()).isEqualTo(index);
        assertThat(restarted.getState()).isEqualTo(VoterState.RECOVERING);
        five.healNetwork();
        five.runUntilConverged();
    }

    @Test
    void leaderWithoutStateStepsDownIfItsQuorumAwaitsItsCheckpoint() {
        cluster.killVoter(c);
        cluster.commitEntries(5);
        a.takeCheckpoint();
        cluster.killVoter(b);
        cluster.proposeEntries(a, 1);
        cluster.runForMillis(50);
        cluster.killVoter(a);
        TestVoter corrupt = cluster.restartVoter(a);
        corrupt.checkpointLoadBlocked = true;
        TestVoter intact = cluster.restartVoter(b);
        TestVoter lagging = cluster.restartVoter(c);
        lagging.checkpointLoadBlocked = true;
        cluster.runUntil(corrupt.node::isLeader);
        long uncommittedIndex = corrupt.log.getLastIndex();

        cluster.runUntil(() -> intact.node.getAppliedIndex() > uncommittedIndex);

        assertThat(intact.node.isLeader()).isTrue();
    }

    private TestVoter restartWithoutReplay(TestVoter voter) {
        TestVoter restarted = cluster.restartVoter(voter);
        restarted.applyBlocked = true;
        return restarted;
    }

    @Test
    void followerStoresEntriesWhileItLoadsAnInstalledCheckpoint() {
        cluster.killVoter(b);
        cluster.commitEntries(5);
        a.takeCheckpoint();
        TestVoter returned = cluster.restartVoter(b);
        returned.checkpointLoadBlocked = true;
        cluster.runForMillis(50);

        returned.log.disk.checkpoint = a.log.disk.checkpoint;
        returned.node.onCheckpointInstalled(a.log.disk.checkpoint);
        long index = cluster.commitEntries(5);
        cluster.runUntil(() -> returned.log.getDurableIndex() >= index);
        a.takeCheckpoint();
        returned.checkpointLoadBlocked = false;
        cluster.runUntilConverged();

        assertThat(returned.checkpointLoadCount).isOne();
    }
}
