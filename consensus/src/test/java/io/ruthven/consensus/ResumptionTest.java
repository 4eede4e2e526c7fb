package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.consensus.MemoryLog.Image;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Rules 10 and 11 of docs/recovery.md. */
class ResumptionTest extends ThreeVoterFixture {
    @BeforeEach
    void enableResumption() {
        cluster.resumptionEnabled = true;
        cluster.commitEntries(3);
    }

    @Test
    void majorityResumesAfterItsProcessesRestart() {
        cluster.killVoter(c);
        TestVoter follower = cluster.restartVoter(b);
        cluster.commitEntries(1);
        TestVoter leader = cluster.restartVoter(a);
        cluster.commitEntries(1);
        cluster.restartVoter(leader);
        cluster.restartVoter(follower);

        cluster.commitEntries(1);
        cluster.runUntilConverged();
    }

    @Test
    void resumedVoterAnswersNothingWithoutALeader() {
        cluster.runUntilConverged();
        b.takeCheckpoint();
        cluster.isolateVoter(b);
        TestVoter resumed = cluster.restartVoter(b);
        cluster.runForMillis(2000);

        assertThat(resumed.getState()).isEqualTo(VoterState.ACTIVE);
        assertThat(resumed.node.isServing()).isFalse();
    }

    @Test
    void diskThatLacksOneAcknowledgedEntryDoesNotResume() {
        cluster.killVoter(c);
        Image leaderDisk = a.log.disk.createCopy();
        Image followerDisk = b.log.disk.createCopy();
        cluster.commitEntries(1);

        assertThat(cluster.restartVoter(a, leaderDisk).getState()).isEqualTo(VoterState.RECOVERING);
        assertThat(cluster.restartVoter(b, followerDisk).getState()).isEqualTo(VoterState.RECOVERING);
    }

    @Test
    void diskThatLacksOnlyAVoteDoesNotResume() {
        cluster.killVoter(a);
        cluster.runUntilLeaderChanges(a);
        c.log.disk.hardState = c.log.disk.hardState.withVote(c.node.getTerm(), null);

        assertThat(cluster.restartVoter(c).getState()).isEqualTo(VoterState.RECOVERING);
    }

    @Test
    void replacedMachineDoesNotCountUntilItHasRejoined() {
        TestVoter replacement = cluster.replaceMachine(b, new Image());
        cluster.runUntil(replacement.node::isServing);
        cluster.isolateVoter(c);
        long index = cluster.commitEntries(5);
        cluster.killVoter(a);
        TestVoter returned = cluster.returnToMachine(b);
        cluster.healNetwork();
        cluster.runForMillis(3000);
        assertThat(cluster.findLeader()).isNull();
        assertThat(returned.node.isServing()).isFalse();

        cluster.restartVoter(a);
        cluster.runUntilConverged();
        assertThat(returned.node.getAppliedIndex()).isGreaterThan(index);
    }

    @Test
    void forcedVoterDoesNotResume() {
        cluster.killVoter(c);
        TestVoter forced = cluster.rebootMachine(b);
        forceQuorumWithA(forced);
        cluster.runUntilConverged();

        assertThat(cluster.restartVoter(forced).getState()).isEqualTo(VoterState.RECOVERING);
    }

    @Test
    void movedDiskIsNotForcedUntilItHasRejoined() {
        cluster.runForMillis(100);
        cluster.killVoter(c);
        TestVoter moved = cluster.replaceMachine(b, b.log.disk);
        assertThatThrownBy(() -> forceQuorumWithA(moved)).hasMessageContaining("comes from another machine");

        TestVoter replacement = cluster.replaceMachine(c, new Image());
        cluster.runUntilConverged();
        cluster.runForMillis(100);
        cluster.killVoter(replacement);
        forceQuorumWithA(cluster.rebootMachine(moved));
        cluster.commitEntries(1);
    }

    @Test
    void resumedVoterAdoptsTheChangedIdentityOfItsMachine() {
        cluster.runForMillis(100);
        ResumeRecord.setLocation(b.resumeMemory, new UUID(7, 7));
        TestVoter resumed = cluster.restartVoter(b);
        cluster.runUntilConverged();
        cluster.killVoter(c);

        forceQuorumWithA(cluster.rebootMachine(resumed));

        cluster.commitEntries(1);
    }

    @Test
    void voterResumesIfItIsKilledBeforeTheResetOfItsLogIsDurable() {
        cluster.killVoter(b);
        cluster.commitEntries(5);
        a.takeCheckpoint();
        cluster.killVoter(c);
        TestVoter returned = cluster.restartVoter(b);
        returned.diskBlocked = true;
        cluster.runUntil(() -> returned.log.getBaseIndex() > 0);
        cluster.runForMillis(50);

        assertThat(cluster.restartVoter(returned).getState()).isEqualTo(VoterState.ACTIVE);
        cluster.commitEntries(1);
    }

    @Test
    void diskThatLacksAnAcknowledgedEntryIsNotForcedUntilItHasRejoined() {
        Image shortenedDisk = b.log.disk.createCopy();
        cluster.commitEntries(1);
        cluster.runUntilConverged();
        cluster.killVoter(c);

        TestVoter shortened = cluster.restartVoter(cluster.restartVoter(b, shortenedDisk));
        assertThatThrownBy(() -> forceQuorumWithA(shortened)).hasMessageContaining("its disk lacks entries");

        cluster.restartVoter(c);
        cluster.runUntilConverged();
        forceQuorumWithA(shortened);
        cluster.commitEntries(1);
    }

    /** The clone cannot be told from its original after a reboot. */
    @Test
    @Tag("known-issue")
    void exactCloneIsNotForced() {
        cluster.runForMillis(100);
        cluster.isolateVoter(c);
        TestVoter clone = cluster.cloneMachine(b);

        assertThatThrownBy(() -> assertThatThrownBy(() -> forceQuorumWithA(clone)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("Expecting code to raise a throwable");
    }

    private void forceQuorumWithA(TestVoter voter) {
        voter.node.forceQuorum(List.of(
                new Incarnation(a.id, a.node.getIncarnation()),
                new Incarnation(voter.id, voter.node.getIncarnation())));
    }

    @Test
    void intactVotersRejoinWhileAnEmptyOneFetchesItsState() {
        cluster.runUntilConverged();
        cluster.voters.forEach(TestVoter::takeCheckpoint);
        cluster.runForMillis(10);
        TestVoter rebooted = cluster.replaceMachine(b, b.log.disk);
        TestVoter empty = cluster.replaceMachine(a, new Image());
        cluster.runForMillis(5);
        empty.checkpointLoadBlocked = true;

        cluster.runUntil(rebooted.node::isServing);
        cluster.commitEntries(10);
        assertThat(empty.getState()).isEqualTo(VoterState.DAMAGED);
        assertThat(empty.log.getLastIndex()).isZero();
    }
}
