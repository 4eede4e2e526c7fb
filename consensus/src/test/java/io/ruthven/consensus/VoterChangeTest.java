package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ruthven.consensus.MemoryLog.Image;
import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The rules V1 to V10 of docs/voters.md. At the start {@code a} leads, and {@code d} is a current learner. */
class VoterChangeTest extends ThreeVoterFixture {
    private final TestVoter d = startLearner();

    @Test
    void learnerServesWithoutCountingOrCampaigning() {
        assertThat(d.node.isServing()).isTrue();
        assertThat(d.node.isVoter()).isFalse();
        cluster.killVoter(b);
        cluster.killVoter(c);
        long index = cluster.proposeEntries(a, 1);
        cluster.runForMillis(3000);

        assertThat(a.node.getCommitIndex()).isLessThan(index);
        assertThat(d.log.getLastIndex()).isLessThan(index);
        assertThat(d.node.getStatus().role()).isEqualTo(RaftRole.FOLLOWER);
        assertThat(d.node.getLeaderId()).isEqualTo(RaftNode.NO_NODE);
    }

    @Test
    void additionNeedsTheLargerMajority() {
        addVoter(d);
        cluster.killVoter(c);
        cluster.commitEntries(1);
        cluster.killVoter(b);
        long index = cluster.proposeEntries(a, 1);
        cluster.runForMillis(500);

        assertThat(d.getState()).isEqualTo(VoterState.ACTIVE);
        assertThat(a.node.getCommitIndex()).isLessThan(index);
    }

    /** V4. */
    @Test
    void replacesDeadVoter() {
        cluster.killVoter(c);
        addVoter(d);
        removeVoter(c);
        cluster.killVoter(a);
        cluster.commitEntries(1);

        assertThat(cluster.findLeader().node.getMembership().voterIds()).containsExactlyInAnyOrder(a.id, b.id, d.id);
    }

    /** V4. */
    @Test
    void laterIncarnationOfAddedVoterDoesNotCount() {
        Image oldDisk = d.log.disk.createCopy();
        cluster.killVoter(c);
        assertThat(getChanges(a).tryAddVoter(d.id)).isEmpty();
        cluster.restartVoter(d, oldDisk);
        cluster.runForMillis(500);

        assertThat(a.node.getCommitIndex()).isLessThan(a.node.getMembership().index());
    }

    /** V4. */
    @Test
    void damagedLearnerIsNotAdded() {
        TestVoter emptied = cluster.restartVoter(d, new Image());
        emptied.applyBlocked = true;
        cluster.runForMillis(100);
        a.node.setPeerServing(d.id, true);

        assertThat(getChanges(a).tryAddVoter(d.id)).contains("to catch up");
    }

    /** V3. */
    @Test
    void secondChangeWaitsForTheFirst() {
        TestVoter e = startLearner();
        assertThat(getChanges(a).tryAddVoter(d.id)).isEmpty();

        assertThat(getChanges(a).tryAddVoter(e.id)).contains("the commit of the previous change");
    }

    /** F46, V3. The new leader has an uncommitted change of its predecessor. */
    @Test
    void newLeaderChangesNothingBeforeItCommitsInItsTerm() {
        cluster.dropFilter = packet -> packet.recipientId() == a.id;
        assertThat(getChanges(a).tryAddVoter(d.id)).isEmpty();
        cluster.runForMillis(3);
        cluster.killVoter(a);
        TestVoter leader = cluster.runUntilLeaderChanges(a);

        assertThat(leader.node.getMembership().hasVoter(d.id)).isTrue();
        assertThat(getChanges(leader).tryRemoveVoter(a.id)).contains("the leader's first entry");
        removeVoter(a);
    }

    /** V3. The list has committed, but a deposed leader may hold a change that this one lacks. */
    @Test
    void newLeaderWithCommittedListAlsoWaits() {
        addVoter(d);
        cluster.killVoter(a);
        TestVoter leader = cluster.runUntilLeaderChanges(a);

        assertThat(getChanges(leader).tryRemoveVoter(a.id)).contains("the leader's first entry");
    }

    /** F47, V5. */
    @Test
    void learnerVotesWithoutHavingSeenItsAddition() {
        cluster.isolateVoter(d);
        assertThat(getChanges(a).tryAddVoter(d.id)).isEmpty();
        cluster.commitEntries(1);
        cluster.killVoter(a);
        assertThat(d.node.isVoter()).isFalse();
        cluster.healNetwork();

        cluster.commitEntries(1);
        cluster.runUntilConverged();
        assertThat(d.getState()).isEqualTo(VoterState.ACTIVE);
    }

    /** F48, V1. */
    @Test
    void emptyDiskLearnsTheListFromCheckpointAndLog() {
        cluster.commitEntries(3);
        cluster.runUntilConverged();
        cluster.voters.forEach(TestVoter::takeCheckpoint);
        addVoter(d);
        TestVoter emptied = cluster.restartVoter(d, new Image());
        cluster.runUntilConverged();
        assertThat(emptied.node.isVoter()).isTrue();

        removeVoter(c);
        cluster.voters.forEach(TestVoter::takeCheckpoint);
        emptied = cluster.restartVoter(emptied, new Image());
        cluster.runUntilConverged();
        assertThat(emptied.node.getMembership()).isEqualTo(a.node.getMembership());
        assertThat(emptied.getState()).isEqualTo(VoterState.ACTIVE);
    }

    /** V1. */
    @Test
    void compactedListIsKnownBeforeTheCheckpointLoads() {
        addVoter(d);
        b.takeCheckpoint();
        cluster.runForMillis(5);

        assertThat(cluster.restartVoter(b).node.getMembership().voterIds()).hasSize(4);
    }

    /** V1. A configuration that was edited after a change must not serve as the list of the log's beginning. */
    @Test
    void emptyDiskTakesNoListFromItsConfiguration() {
        cluster.commitEntries(200);
        addVoter(d);
        removeVoter(c);
        cluster.voterIds = a.node.getMembership().voterIds();
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof AppendRequest request
                && request.entries().stream().anyMatch(entry -> entry.type() == EntryType.VOTERS);
        TestVoter emptied = cluster.restartVoter(d, new Image());
        cluster.runUntil(() -> emptied.log.getLastIndex() > 100);

        assertThat(emptied.node.getMembership().voterIds()).isEmpty();
    }

    /** V1. */
    @Test
    void truncationUndoesChange() {
        cluster.isolateVoter(a);
        assertThat(getChanges(a).tryAddVoter(d.id)).isEmpty();
        cluster.runUntilLeaderChanges(a);
        cluster.healNetwork();
        cluster.runUntilConverged();

        assertThat(a.node.getMembership().isLogged()).isFalse();
    }

    /** V1. */
    @Test
    void listOfRestoredCheckpointIsVoid() {
        addVoter(d);
        a.takeCheckpoint();
        cluster.runForMillis(5);
        Image restored = a.log.disk.createCopy();
        restored.hardState = new HardState(a.id, cluster.voterIds, new UUID(2, 2), a.node.getTerm(), null, false);
        TestVoter member = cluster.restartVoter(a, restored);
        member.runIteration();
        member.runIteration();

        assertThat(member.node.getCheckpointMetadata().membership()).isNotNull();
        assertThat(member.node.getMembership().voterIds()).isEqualTo(cluster.voterIds);
    }

    /** V1. The two emptied voters could be the majority that has committed a removal. */
    @Test
    void halfOfFourVotersUndamagedElectsNobody() {
        addVoter(d);
        List.of(a, b).forEach(voter -> cluster.restartVoter(voter, new Image()));
        cluster.runForMillis(3000);

        assertThat(cluster.findLeader()).isNull();
    }

    /** V6. With the removal in its log alone, the removed voter would refuse every candidate and never campaign. */
    @Test
    void removedVoterLearnsItsRemovalOnlyOnceCommitted() {
        addVoter(d);
        cluster.dropFilter = packet -> packet.senderId() == a.id && packet.recipientId() != c.id;
        assertThat(getChanges(a).tryRemoveVoter(c.id)).isEmpty();
        cluster.runForMillis(20);
        assertThat(c.node.isVoter()).isTrue();

        cluster.healNetwork();
        cluster.runUntilConverged();
        assertThat(c.node.isVoter()).isFalse();
    }

    /** V10. */
    @Test
    void leaderHoldsAnElectionBeforeItCountsLaterIncarnations() {
        addVoter(d);
        List.of(b, c).forEach(cluster::rebootMachine);
        cluster.commitEntries(1);

        assertThat(cluster.findLeader().node.getTerm()).isGreaterThan(initialTerm);
    }

    /** V10, where no addition has already required that election. */
    @Test
    void leaderOfTheFirstVotersDoesTheSame() {
        List.of(b, c).forEach(cluster::rebootMachine);
        cluster.commitEntries(1);

        assertThat(cluster.findLeader().node.getTerm()).isGreaterThan(initialTerm);
    }

    /** V2 and V7. */
    @Test
    void refusesForbiddenChanges() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> getChanges(a).tryRemoveVoter(c.id))
                .withMessageContaining("at least 3 voters");
        addVoter(d);
        assertThat(getChanges(a).tryRemoveVoter(a.id)).contains("a transfer");
        removeVoter(c);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> getChanges(a).tryAddVoter(c.id))
                .withMessageContaining("was a voter before");
    }

    @Test
    void removalWaitsUntilMajorityWouldRemain() {
        addVoter(d);
        addVoter(startLearner());
        cluster.killVoter(c);
        cluster.killVoter(d);

        assertThat(getChanges(a).tryRemoveVoter(b.id)).contains("a current majority");
        removeVoter(c);
    }

    @Test
    void addedVoterResumesAfterProcessRestart() {
        cluster.resumptionEnabled = true;
        addVoter(d);
        cluster.runForMillis(10);
        cluster.killVoter(c);

        assertThat(cluster.restartVoter(d).getState()).isEqualTo(VoterState.ACTIVE);
        cluster.commitEntries(1);
    }

    @Test
    void checkpointMetadataKeepsTheList() {
        addVoter(d);
        removeVoter(b);
        CheckpointMetadata metadata = a.node.getCheckpointMetadata();
        ByteWriter writer = new ByteWriter();
        metadata.encode(writer);

        assertThat(CheckpointMetadata.decode(new ByteReader(writer.toByteArray())))
                .isEqualTo(metadata);
        assertThat(metadata.membership().removedIds()).isEqualTo(List.of(b.id));
    }

    private TestVoter startLearner() {
        TestVoter learner = cluster.addLearner();
        cluster.runUntilConverged();
        cluster.runForMillis(30);
        return learner;
    }

    private void addVoter(TestVoter learner) {
        cluster.runUntil(
                () -> getChanges(cluster.findLeader()).tryAddVoter(learner.id).isEmpty());
        cluster.runUntilConverged();
        cluster.runForMillis(5);
    }

    private void removeVoter(TestVoter voter) {
        cluster.runUntil(
                () -> getChanges(cluster.findLeader()).tryRemoveVoter(voter.id).isEmpty());
        cluster.runUntilConverged();
    }

    private static VoterChanges getChanges(TestVoter leader) {
        return leader.node.findVoterChanges();
    }
}
