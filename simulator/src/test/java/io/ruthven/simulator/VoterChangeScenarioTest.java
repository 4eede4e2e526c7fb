package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.storage.file.MemoryDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** At the start {@code a} leads, {@code d} to {@code f} are learners, and the client knows only the three voters. */
class VoterChangeScenarioTest {
    private static final int SEED_COUNT = 12;

    private final Scenario scenario = new Scenario(3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<SimulatedReplica> learners = cluster.addFutureVoters(3);
    private final SimulatedReplica a = cluster.findLeader().orElseThrow();
    private final List<SimulatedReplica> followers =
            cluster.getReplicas().stream().filter(voter -> !voter.equals(a)).toList();
    private final SimulatedReplica b = followers.get(0);
    private final SimulatedReplica c = followers.get(1);
    private final SimulatedReplica d = learners.get(0);
    private final SimulatedReplica e = learners.get(1);
    private final RuthvenClient operator = scenario.client.getUncheckedClient();

    @Test
    void fixedSeedsPassAndReachEveryKindOfChange() throws InterruptedException {
        Map<Long, Throwable> failures = new TreeMap<>();
        Map<String, Long> counts = SeedSweep.ofVoterChanges(failures::put)
                .runSeeds(0, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(failures).isEmpty();
        assertThat(counts)
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void clientFollowsTheReplacementOfEveryVoterWithoutAGap() {
        scenario.commitFills(1);
        long longestGapNs = 0;
        for (int index = 0; index < 3; index++) {
            SimulatedReplica old = List.of(b, a, c).get(index);
            longestGapNs = Math.max(longestGapNs, measureLongestFillNs(addVoter(learners.get(index))));
            longestGapNs = Math.max(longestGapNs, measureLongestFillNs(removeVoter(old)));
            retireReplica(old);
        }

        assertThat(Duration.ofNanos(longestGapNs)).isLessThan(Duration.ofMillis(50));
        assertThat(operator.getConfig().getReplicaIds()).containsExactly(4, 5, 6);
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        cluster.getReplicas().forEach(SimulatedReplica::start);
        scenario.commitFills(1);
        scenario.auditCluster();
    }

    /** F46. */
    @Test
    void changeOfAKilledLeaderCommitsBeforeTheNextOne() {
        awaitAppendedAddition(d);
        a.kill();
        CompletableFuture<List<Integer>> next = removeVoter(a);

        assertThat(cluster.awaitResult(next)).containsExactlyInAnyOrder(b.getId(), c.getId(), d.getId());
        retireReplica(a);
        scenario.auditCluster();
    }

    /** F47. */
    @Test
    void learnerVotesWithoutHavingSeenItsAddition() {
        MemoryDirectory learnerDisk = d.getDisk().copyImage();
        cluster.awaitResult(addVoter(d));
        cluster.getNetwork().setHostIsolated(d.getHost(), true);
        d.restoreDisk(learnerDisk);
        d.start();
        scenario.commitFills(3);
        List.of(a, b).forEach(SimulatedReplica::losePower);
        List.of(a, b).forEach(SimulatedReplica::start);
        scenario.assertFillsAndCutsAreRefused();

        cluster.getNetwork().setHostIsolated(d.getHost(), false);
        scenario.commitFills(1);
        scenario.auditCluster();
    }

    /** F48. */
    @Test
    void emptiedVoterInstallsACheckpointThatPredatesItsAddition() {
        scenario.commitFills(12 * Scenario.CHECKPOINT_COMMAND_COUNT);
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.awaitResult(addVoter(d));
        cluster.getRoster().configureAsVoter(d);
        d.eraseDisk();
        d.start();
        cluster.awaitHealthyReplicas();

        assertThat(cluster.getTrace().getCounts()).containsKey("CHECKPOINT_LOADED_WHILE_RUNNING");
        a.kill();
        scenario.commitFills(1);
        a.start();
        scenario.auditCluster();
    }

    @Test
    void voterThatMissedEveryChangeFollowsALeaderThatItDoesNotList() {
        c.kill();
        cluster.awaitResult(addVoter(d));
        cluster.awaitResult(addVoter(e));
        for (SimulatedReplica old : List.of(a, b)) {
            cluster.awaitResult(removeVoter(old));
            retireReplica(old);
        }
        scenario.commitFills(12 * Scenario.CHECKPOINT_COMMAND_COUNT);
        c.start();
        cluster.awaitHealthyReplicas();
        d.kill();

        scenario.commitFills(1);
    }

    @Test
    void voterThatWasRemovedWhileDownLearnsOfIt() {
        SimulatedReplica last = cluster.getReplicas().get(2);
        last.kill();
        cluster.awaitResult(addVoter(d));
        cluster.awaitResult(removeVoter(last));
        last.start();
        cluster.runFor(Duration.ofSeconds(4));

        RuthvenClient pinned = cluster.startClient(ClientSettings.DEFAULT.withReplica(last.getId()))
                .getUncheckedClient();
        assertThat(cluster.awaitResult(pinned.getStatus()).replicas().get(0).waitingFor())
                .contains("removed from the voters");
    }

    @Test
    void forcesAQuorumOfTheCurrentVoters() {
        cluster.awaitResult(addVoter(d));
        cluster.awaitResult(removeVoter(c));
        retireReplica(c);
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        List.of(b, d).forEach(SimulatedReplica::start);
        scenario.assertFillsAndCutsAreRefused();

        assertThat(cluster.awaitResult(operator.forceQuorum())).containsExactly(b.getId(), d.getId());
        scenario.commitFills(1);
    }

    @Test
    void statusSaysWhyFiveVotersTolerateOnlyOneBadDisk() {
        cluster.awaitResult(addVoter(d));
        cluster.awaitResult(removeVoter(c));
        cluster.awaitResult(addVoter(e));
        cluster.awaitResult(addVoter(learners.get(2)));
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(getStatus(a).waitingFor())
                .contains("tolerates 1 old or empty disk, not 2", "removed voters [" + c.getId() + "] are revoked");

        cluster.setLearnerRegistered(c.getId(), false);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(getStatus(a).waitingFor()).isEmpty();
    }

    @Test
    void abandonedAdditionLeavesAWorkingLearner() {
        cluster.getNetwork()
                .setPartition((sender, recipient) -> sender.equals(d.getHost()) && recipient.equals(c.getHost()));
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(1)));
        CompletableFuture<List<Integer>> addition =
                client.getUncheckedClient().changeMembership(MembershipChange.addVoter(d.getId()));
        cluster.runUntil("the timeout", addition::isDone);
        assertThat(catchThrowable(addition::join))
                .hasMessageContaining("connections between replica 4 and the voters [" + c.getId() + "]");

        cluster.getNetwork().healPartition();
        d.restart();
        scenario.commitFills(3);
        cluster.runUntil("the learner to serve", d::isHealthy);
        assertThat(getStatus(d).role()).isEqualTo(ReplicaStatus.Role.LEARNER);
        scenario.auditCluster();
    }

    @Test
    void changeNeedsVersion4() {
        SimulatedCluster old =
                new SimulatedCluster(new Scheduler(1), 3, RaftSettings.DEFAULT, Scenario.CHECKPOINT_COMMAND_COUNT);
        old.getReplicas().get(2).restartWithVersion(3);
        old.bootstrap();
        old.addFutureVoters(1);
        RuthvenClient client = old.startClient(ClientSettings.DEFAULT).getUncheckedClient();

        assertThat(catchThrowable(() -> old.awaitResult(client.changeMembership(MembershipChange.addVoter(4)))))
                .hasMessageContaining("needs state machine version 4, but version 3 is active");
        old.getReplicas().get(2).restartWithVersion(4);
        old.runFor(Duration.ofSeconds(2));
        assertThat(old.awaitResult(client.changeMembership(MembershipChange.addVoter(4))))
                .containsExactly(1, 2, 3, 4);
    }

    /** Leaves the addition on the followers' disks, without a commit. */
    private void awaitAppendedAddition(SimulatedReplica learner) {
        CompletableFuture<List<Integer>> unused = addVoter(learner);
        cluster.runUntil(
                "the addition", () -> operator.getConfig().getReplicaIds().contains(learner.getId()));
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(a.getHost()));
        cluster.runFor(Duration.ofMillis(10));
        assertThat(cluster.getReplicas()).doesNotContain(learner);
    }

    private long measureLongestFillNs(CompletableFuture<?> change) {
        long longestNs = 0;
        for (int fillsAfterChange = 0; fillsAfterChange < 20; fillsAfterChange += change.isDone() ? 1 : 0) {
            long startNs = cluster.getScheduler().getNowNs();
            scenario.commitFills(1);
            longestNs = Math.max(longestNs, cluster.getScheduler().getNowNs() - startNs);
        }
        assertThat(change).isCompleted();
        return longestNs;
    }

    private ReplicaStatus getStatus(SimulatedReplica replica) {
        ClusterStatus status = cluster.awaitResult(operator.getStatusWithLearners());
        return status.replicas().stream()
                .filter(other -> other.replicaId() == replica.getId())
                .findFirst()
                .orElseThrow();
    }

    private void retireReplica(SimulatedReplica replica) {
        cluster.getReplicas().forEach(cluster.getRoster()::configureAsVoter);
        cluster.getRoster().retireReplica(replica);
    }

    private CompletableFuture<List<Integer>> addVoter(SimulatedReplica learner) {
        return operator.changeMembership(MembershipChange.addVoter(learner.getId()));
    }

    private CompletableFuture<List<Integer>> removeVoter(SimulatedReplica voter) {
        return operator.changeMembership(MembershipChange.removeVoter(voter.getId()));
    }
}
