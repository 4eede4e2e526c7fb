package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.Message.AppendRejected;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest extends ThreeVoterFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void entryCommitsOnlyWhenDurableOnAMajority(int voterCount) {
        TestCluster sized = TestCluster.startCluster(voterCount);
        TestVoter leader = sized.findLeader();
        for (int distance = 0; distance <= voterCount / 2; distance++) {
            sized.getPeer(leader, distance).diskBlocked = true;
        }
        long index = sized.proposeEntries(leader, 1);
        sized.runForMillis(500);
        assertThat(leader.node.getCommitIndex()).isLessThan(index);

        leader.diskBlocked = false;
        sized.runForMillis(1);
        assertThat(leader.node.getAppliedIndex()).isEqualTo(index);
    }

    @Test
    void followersLearnTheCommitIndexWithoutAHeartbeat() {
        long index = cluster.commitEntries(1);
        cluster.runForMillis(1);

        assertThat(cluster.voters).allMatch(voter -> voter.node.getAppliedIndex() == index);
    }

    @Test
    void steadyLoadCostsOneRequestAndOneResponsePerFollowerAndEntry() {
        List<Message> messages = recordMessages();
        for (int i = 0; i < 1000; i++) {
            cluster.proposeEntries(a, 1);
            cluster.runForMillis(1);
        }

        assertThat(messages).hasSizeLessThanOrEqualTo(4 * 1000);
        assertThat(a.log.getLastIndex() - b.node.getAppliedIndex()).isLessThan(6);
    }

    @Test
    void windowBoundsTheBytesThatAFollowerHasNotMadeDurable() {
        c.diskBlocked = true;
        cluster.commitEntries(1000);

        assertThat((c.log.getLastIndex() - c.log.getDurableIndex()) * TestCluster.PAYLOAD_BYTES)
                .isEqualTo(TestCluster.SETTINGS.maxInFlightBytes());
        c.diskBlocked = false;
        cluster.runUntilConverged();
    }

    /** F02. */
    @Test
    void oldLeadersConflictingSuffixIsNotCountedAsReplicated() {
        cluster.isolateVoter(a);
        cluster.proposeEntries(a, 10);
        TestVoter leader = cluster.runUntilLeaderChanges(a);
        cluster.isolateVoter(leader.equals(b) ? c : b);
        long index = cluster.proposeEntries(leader, 1);
        cluster.runUntil(() -> leader.node.getCommitIndex() >= index);

        assertThat(a.log.disk.getTermAt(index)).isEqualTo(leader.node.getTerm());
    }

    /** F07. */
    @Test
    void thousandsOfConflictingEntriesTakeOneProbePerTerm() {
        cluster.isolateVoter(a);
        cluster.proposeEntries(a, 5000);
        cluster.runUntilLeaderChanges(a);
        cluster.commitEntries(3000);
        List<Message> messages = recordMessages();
        cluster.runUntilConverged();

        assertThat(messages)
                .filteredOn(message -> message instanceof AppendRejected rejected && rejected.round() > 0)
                .hasSize(1);
    }

    /** F03. */
    @Test
    void restartedVoterDoesNotApplyEntriesOfAMinority() {
        TestCluster five = TestCluster.startCluster(5);
        TestVoter leader = five.findLeader();
        List<Integer> minority = List.of(leader.id, five.getPeer(leader, 1).id);
        five.dropFilter = packet -> minority.contains(packet.senderId()) != minority.contains(packet.recipientId());
        long index = five.proposeEntries(leader, 1);
        five.runForMillis(5);
        TestVoter restarted = five.restartVoter(five.getPeer(leader, 1));
        five.runUntilLeaderChanges(leader);

        assertThat(restarted.log.getLastIndex()).isGreaterThanOrEqualTo(index);
        assertThat(restarted.node.getAppliedIndex()).isLessThan(index);
        five.healNetwork();
        five.runUntilConverged();
    }

    /** F15. */
    @Test
    void conflictingLogIsReplacedByOneCheckpointTransfer() {
        cluster.isolateVoter(a);
        cluster.proposeEntries(a, 100);
        TestVoter leader = cluster.runUntilLeaderChanges(a);
        long checkpointIndex = cluster.commitEntries(50);
        leader.takeCheckpoint();
        cluster.commitEntries(1);
        a.checkpointLoadCount = 0;
        cluster.healNetwork();
        cluster.runUntilConverged();

        assertThat(a.checkpointLoadCount).isEqualTo(1);
        assertThat(a.log.getBaseIndex()).isEqualTo(checkpointIndex);
        assertThat(a.node.getCheckpointMetadata()).isEqualTo(leader.node.getCheckpointMetadata());
    }

    /** F14. */
    @Test
    void delayedCheckpointKeepsLaterAcknowledgedEntries() {
        cluster.isolateVoter(b);
        cluster.commitEntries(150);
        a.takeCheckpoint();
        b.checkpointLoadBlocked = true;
        cluster.healNetwork();
        cluster.runUntil(() -> !b.node.isServing());
        a.node.transferLeadership(c.id);
        cluster.runUntilLeaderChanges(a);
        cluster.isolateVoter(a);
        long lastIndex = cluster.commitEntries(50);
        cluster.dropFilter = packet -> true;
        b.checkpointLoadBlocked = false;
        cluster.runUntil(b.node::isServing);

        assertThat(b.log.getDurableIndex()).isEqualTo(lastIndex);
    }

    @Test
    void followerStopsWaitingForACheckpointThatWasLostWithTheLeadersDisk() {
        cluster.isolateVoter(b);
        cluster.commitEntries(150);
        a.takeCheckpoint();
        b.checkpointLoadBlocked = true;
        cluster.healNetwork();
        cluster.runUntil(() -> !b.node.isServing());

        cluster.restartVoter(a, new MemoryLog.Image());
        b.checkpointLoadBlocked = false;
        cluster.runUntilConverged();

        assertThat(b.node.isServing()).isTrue();
    }

    @Test
    void reloadedVoterServesOnlyAfterItHasAppliedTheSameEntriesAgain() {
        a.takeCheckpoint();
        long index = cluster.commitEntries(5);
        a.node.reloadCheckpoint();
        a.node.onCheckpointLoaded(a.log.disk.checkpoint);

        while (a.node.getAppliedIndex() < index) {
            assertThat(a.node.isServing()).isFalse();
            a.node.pollCommittedEntry(next -> true);
        }
        assertThat(a.node.isServing()).isTrue();
    }

    @Test
    void followerForwardsAProposal() {
        byte[] payload = cluster.createPayload();
        b.node.forwardProposal(payload);
        cluster.runForMillis(10);

        long index = c.node.getAppliedIndex();
        assertThat(c.log.getEntries(index, index, 1).get(0).payload()).isEqualTo(payload);
    }

    @Test
    void everyVoterObtainsTheCommitIndexAsReadIndex() {
        long index = cluster.commitEntries(3);
        List<Long> readIndexes = new ArrayList<>();
        cluster.voters.forEach(voter -> voter.node.requestReadIndex(readIndexes::add));
        cluster.runForMillis(6);

        assertThat(readIndexes).containsExactly(index, index, index);
    }

    /** F25. */
    @Test
    void deposedLeaderGivesNoReadIndex() {
        a.paused = true;
        cluster.isolateVoter(a);
        cluster.commitEntries(1);
        a.paused = false;
        List<Long> readIndexes = new ArrayList<>();
        a.node.requestReadIndex(readIndexes::add);
        cluster.runUntil(() -> !readIndexes.isEmpty());

        assertThat(readIndexes).containsExactly(RaftNode.NO_INDEX);
    }

    @Test
    void responseToAnEarlierRoundDoesNotConfirmARead() {
        List<TestCluster.Packet> delayed = new ArrayList<>();
        cluster.dropFilter = packet -> packet.recipientId() == a.id && delayed.add(packet);
        cluster.runUntil(() -> !delayed.isEmpty());
        cluster.isolateVoter(a);
        cluster.runUntilLeaderChanges(a);
        cluster.commitEntries(1);
        List<Long> readIndexes = new ArrayList<>();
        a.node.requestReadIndex(readIndexes::add);
        cluster.runForMillis(1);
        delayed.forEach(cluster::deliverPacket);
        cluster.runUntil(() -> !readIndexes.isEmpty());

        assertThat(readIndexes).containsExactly(RaftNode.NO_INDEX);
    }

    @Test
    void entriesOfAnEarlierTermAreNotCommittedByCounting() {
        cluster.dropFilter = packet -> packet.recipientId() != b.id;
        long index = cluster.proposeEntries(a, 8);
        cluster.proposeEntries(a, 8);
        cluster.runForMillis(5);
        long commitIndex = b.node.getCommitIndex();
        cluster.killVoter(a);
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof Message.AppendRequest request
                && request.entries().stream().anyMatch(entry -> entry.term() > initialTerm);
        cluster.runForMillis(500);

        assertThat(c.log.getDurableIndex()).isEqualTo(index);
        assertThat(b.node.getCommitIndex()).isEqualTo(commitIndex);
    }

    private List<Message> recordMessages() {
        List<Message> messages = new ArrayList<>();
        cluster.dropFilter = packet -> !messages.add(packet.decodeMessage());
        return messages;
    }
}
