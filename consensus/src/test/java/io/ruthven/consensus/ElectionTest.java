package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.ruthven.consensus.Message.VoteRequest;
import io.ruthven.consensus.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest extends ThreeVoterFixture {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void closedConnectionElectsInOneTermWithoutTheElectionTimeout(int voterCount) {
        for (long seed = 0; seed < 20; seed++) {
            TestCluster seeded = new TestCluster(voterCount, seed).bootstrapVoters();
            TestVoter leader = seeded.findLeader();
            long startNs = seeded.nowNs;
            seeded.killVoter(leader);
            seeded.commitEntries(1);

            assertThat(seeded.nowNs - startNs).isLessThan(TestCluster.SETTINGS.heartbeatIntervalNs());
            assertThat(seeded.findLeader().node.getTerm()).isEqualTo(leader.node.getTerm() + 1);
        }
    }

    /** A transfer skips the pre-vote, so only the vote itself compares the logs. */
    @Test
    void lateTransferDoesNotElectAVoterThatLacksCommittedEntries() {
        List<TestCluster.Packet> delayed = new ArrayList<>();
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof Message.TimeoutNow && delayed.add(packet);
        assertThat(a.node.transferLeadership(b.id)).isTrue();
        cluster.runUntil(a.node::canPropose);
        cluster.isolateVoter(b);
        long index = cluster.commitEntries(5);
        long transferTerm = a.node.getTerm() + 1;

        cluster.healNetwork();
        cluster.deliverPacket(delayed.get(0));
        cluster.runUntil(
                () -> cluster.findLeader() != null && cluster.findLeader().node.getTerm() >= transferTerm);

        assertThat(cluster.findLeader().node.getTerm()).isGreaterThan(transferTerm);
        cluster.runUntilConverged();
        assertThat(b.node.getAppliedIndex()).isGreaterThan(index);
    }

    @Test
    void followerWithLongerLogCampaignsAsSoonAsItRefusesAPreVote() {
        cluster.isolateVoter(b);
        cluster.commitEntries(5);
        cluster.killVoter(a);
        cluster.healNetwork();

        assertThat(cluster.runUntil(c.node::isLeader)).isLessThan(10);
    }

    @Test
    void preCandidatesThatGrantEachOtherStartOneElection() {
        cluster.killVoter(a);
        List<TestCluster.Packet> delayed = new ArrayList<>();
        cluster.dropFilter = delayed::add;
        cluster.runForMillis(30);
        List<Integer> candidateIds = new ArrayList<>();
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof VoteRequest request
                && !request.preVote()
                && !candidateIds.add(packet.senderId());
        delayed.forEach(cluster::deliverPacket);

        assertThat(cluster.runUntilLeaderChanges(a).node.getTerm()).isEqualTo(initialTerm + 1);
        assertThat(candidateIds).containsOnly(c.id);
    }

    @Test
    void followersThatTimeOutTogetherElectInOneTerm() {
        for (long seed = 0; seed < 500; seed++) {
            TestCluster seeded = new TestCluster(3, seed).bootstrapVoters();
            TestVoter leader = seeded.findLeader();
            int lastRankedId = seeded.getPeer(leader, 2).id;
            seeded.dropFilter = packet -> packet.senderId() == leader.id && packet.recipientId() == lastRankedId;
            seeded.runForMillis((int) (seed % 20));
            leader.paused = true;

            assertThat(seeded.runUntilLeaderChanges(leader).node.getTerm())
                    .as("seed %d", seed)
                    .isEqualTo(leader.node.getTerm() + 1);
        }
    }

    /** F04. */
    @Test
    void pausedLeaderIsReplacedAndStepsDownWithoutAppendingInTheNewTerm() {
        a.paused = true;
        cluster.runUntilLeaderChanges(a);
        a.paused = false;
        cluster.runForMillis(1);

        assertThat(a.node.getTerm()).isEqualTo(initialTerm + 1);
        assertThatIllegalStateException().isThrownBy(() -> cluster.proposeEntries(a, 1));
        cluster.runUntilConverged();
    }

    @Test
    void stallOfAllVotersCausesNoElection() {
        cluster.nowNs += 60_000_000_000L;
        a.paused = true;
        cluster.runForMillis(50);
        a.paused = false;
        cluster.runForMillis(1000);

        assertThat(a.node.isLeader()).isTrue();
        assertThat(a.node.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void followerThatCannotHearTheLeaderDoesNotDeposeIt() {
        cluster.dropFilter = packet -> packet.senderId() == a.id && packet.recipientId() == c.id;
        c.node.onPeerDisconnected(a.id);
        cluster.runForMillis(3000);
        cluster.healNetwork();
        cluster.runUntilConverged();

        assertThat(cluster.voters).allMatch(voter -> voter.node.getTerm() == initialTerm);
    }

    @Test
    void leaderThatStopsReceivingAndThenSendingCostsOneElectionTimeout() {
        cluster.commitEntries(1);
        cluster.dropFilter = packet -> packet.recipientId() == a.id;
        for (int elapsedMs = 0; elapsedMs < 40; elapsedMs++) {
            cluster.proposeEntries(a, 1);
            cluster.runForMillis(1);
        }
        a.paused = true;

        assertThat(40 + cluster.runUntil(() -> b.node.isLeader() || c.node.isLeader()))
                .isLessThan(155);
    }

    @Test
    void leaderThatReceivesNothingIsReplacedAndStepsDown() {
        cluster.dropFilter = packet -> packet.recipientId() == a.id;
        int elapsedMs = cluster.runUntil(() -> {
            cluster.proposeEntries(a, 1);
            return b.node.isLeader() || c.node.isLeader();
        });

        assertThat(elapsedMs).isLessThan(155);
        cluster.commitEntries(1);
        cluster.runForMillis(1000);
        assertThat(a.node.isLeader()).isFalse();
    }

    /** F05. */
    @Test
    void voteIsNotSentBeforeItIsDurable() {
        List<Message> sentByC = new ArrayList<>();
        cluster.dropFilter = packet -> packet.senderId() == c.id && !sentByC.add(packet.decodeMessage());
        c.diskBlocked = true;
        cluster.killVoter(a);
        cluster.runForMillis(1000);

        assertThat(sentByC).contains(new VoteResponse(true, true)).doesNotContain(new VoteResponse(false, true));
        assertThat(cluster.findLeader()).isNull();
    }

    @Test
    void voteThatIsPersistedAfterTheElectionTimeoutStillElects() {
        c.diskBlocked = true;
        cluster.killVoter(a);
        cluster.runForMillis(500);
        c.diskBlocked = false;

        assertThat(cluster.runUntilLeaderChanges(a).node.getTerm()).isEqualTo(initialTerm + 1);
    }

    /** F10. */
    @Test
    void leaderWithBlockedDiskCommitsThroughFollowersAndThenResigns() {
        a.diskBlocked = true;
        cluster.commitEntries(3);
        cluster.runUntilLeaderChanges(a);
        cluster.commitEntries(3);
        cluster.runForMillis(5000);

        assertThat(a.node.isLeader()).isFalse();
        assertThat(cluster.findLeader().node.getTerm()).isEqualTo(initialTerm + 1);
    }

    @Test
    void transferCommitsPendingEntriesAndElectsTheTarget() {
        long index = cluster.proposeEntries(a, 200);

        assertThat(a.node.transferLeadership(c.id)).isTrue();
        assertThat(a.node.canPropose()).isFalse();
        cluster.runUntil(() -> !a.node.isLeader());
        assertThat(a.node.getAppliedIndex()).isEqualTo(index);
        assertThat(cluster.runUntilLeaderChanges(a)).isSameAs(c);
    }

    @Test
    void transferToAnUnreachableTargetIsAborted() {
        cluster.isolateVoter(c);

        assertThat(a.node.transferLeadership(c.id)).isTrue();
        cluster.runUntil(a.node::canPropose);
        assertThat(a.node.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void transferNeedsAConnectedActiveTarget() {
        cluster.killVoter(b);
        cluster.restartVoter(c);

        assertThat(a.node.transferLeadership(RaftNode.NO_NODE)).isFalse();
    }
}
