package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.ClusterHealth.Voter;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Faults that leave the leader's heartbeats answered, and what the status says about them. A leads at first. */
class BlockedLeaderScenarioTest {
    private static final long PERMANENT_STALL_NS = Duration.ofDays(1).toNanos();

    private Scenario scenario = new Scenario(3);
    private SimulatedCluster cluster = scenario.cluster;
    private final SimulatedReplica a = scenario.leader;
    private final SimulatedReplica b = scenario.followers.get(0);
    private final SimulatedReplica c = scenario.followers.get(1);

    @Test
    void leaderThatAcceptsNoNewConnectionsHandsOver() {
        scenario.commitFills(1);
        cluster.getNetwork().setPortBlocked(a.getHost(), true);
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(a.getLeaderTerm()).isZero();
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        assertThat(cluster.awaitResult(client.submitCommand(scenario.createFill()))
                        .isSuccess())
                .isTrue();
        assertThat(getHealth().action())
                .startsWith("Check the firewall, address and certificate of replica " + a.getId());
    }

    @Test
    void leaderThatStopsApplyingHandsOver() {
        a.getProcess().stallThreads("history-writer", PERMANENT_STALL_NS);

        scenario.commitFills(6 * Scenario.CHECKPOINT_COMMAND_COUNT);

        assertThat(a.getLeaderTerm()).isZero();
    }

    @Test
    void leaderWhoseLookupOfARetryHangsHandsOver() {
        Fill fill = scenario.commitFills(10 * Scenario.CHECKPOINT_COMMAND_COUNT).get(0);
        cluster.runFor(Duration.ofSeconds(5));
        a.getProcess().stallThreads("history-reader", PERMANENT_STALL_NS);

        assertThat(scenario.submitCommand(fill).status()).isEqualTo(Status.DUPLICATE);

        assertThat(a.getLeaderTerm()).isZero();
    }

    @Test
    void isolatedLeaderAnswersNoRetry() {
        Fill fill = scenario.commitFills(1).get(0);
        Set<String> minority = Set.of(a.getHost(), scenario.client.getHost());
        cluster.getNetwork()
                .setPartition((sender, recipient) -> minority.contains(sender) != minority.contains(recipient));
        cluster.runUntil("an election", () -> b.getLeaderTerm() + c.getLeaderTerm() > 0);
        int newLeaderId = b.getLeaderTerm() > 0 ? b.getId() : c.getId();
        Cancel cancel = new Cancel(new FillId(fill.id().tradeDate(), fill.id().source(), "cancel"), fill.id());
        SimulatedClient other = cluster.startClient(ClientSettings.DEFAULT.withReplica(newLeaderId));
        assertThat(cluster.awaitResult(other.submitCommand(cancel)).status()).isEqualTo(Status.APPLIED);
        assertThat(a.getLeaderTerm()).isPositive();

        Result result = scenario.submitCommand(fill);

        assertThat(result).matches(answer -> answer.status() == Status.UNKNOWN || answer.reason() == Reason.CANCELLED);
    }

    @Test
    void leaderStaysAndReportsTheStallIfNoVoterApplies() {
        cluster.getReplicas()
                .forEach(replica -> replica.getProcess().stallThreads("history-writer", PERMANENT_STALL_NS));
        for (int count = 0; count < 10 * Scenario.CHECKPOINT_COMMAND_COUNT; count++) {
            var unused = scenario.client.submitCommand(scenario.createFill());
            cluster.runFor(Duration.ofMillis(10));
        }
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getTrace().getCounts()).containsEntry("LEADER_ELECTED", 1L);
        assertThat(getHealth().acceptsFills()).isFalse();
    }

    @Test
    void leaderThatCannotCommitResignsToAFollowerThatCan() {
        scenario = new Scenario(5);
        cluster = scenario.cluster;
        scenario.followers.get(0).getProcess().stallThreads("log-writer", PERMANENT_STALL_NS);
        blockLinks(scenario.leader, scenario.followers.subList(2, 4));

        scenario.commitFills(1);

        assertThat(scenario.leader.getLeaderTerm()).isZero();
    }

    @Test
    void fillsAreNotAcceptedWhileTheOnlyFollowerStoresNothing() {
        c.kill();
        b.getProcess().stallThreads("log-writer", PERMANENT_STALL_NS);
        var unused = scenario.client.submitCommand(scenario.createFill());
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(getHealth().getReason()).isEqualTo("no_quorum");
        assertThat(a.getLeaderTerm()).isPositive();
    }

    @Test
    void slowLeaderHandsOverWhileAFollowerOnlyStoresTheLog() {
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        b.restart();
        b.getProcess().stallThreads("store-recovery", PERMANENT_STALL_NS);
        scenario.workload.start(Duration.ofMillis(20));
        a.getProcess().throttleThreads("log-writer", 300_000_000);

        cluster.runUntil("a handover", () -> c.getLeaderTerm() > 0);
    }

    @Test
    void leaderIsNotSafeToStopWhileItsFollowersCannotReachEachOther() {
        blockLinks(b, List.of(c));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listSafeIds(getHealth())).containsExactlyInAnyOrder(b.getId(), c.getId());
        assertThat(getHealth().action()).startsWith("Check the addresses and the network between replicas");
    }

    @Test
    void followerIsNotSafeToStopWhileTheOtherIsCutOffFromTheLeader() {
        blockLinks(a, List.of(c));
        cluster.runFor(Duration.ofSeconds(2));

        ClusterHealth health = getStatus().replicas().get(b.getId() - 1).health();
        assertThat(listSafeIds(health)).containsExactly(c.getId());
        assertThat(health.findVoter(c.getId()).orElseThrow().condition()).isEqualTo(Condition.LAGGING);
    }

    @Test
    void followerIsNotSafeToStopWhileTheOtherHasADelayedLink() {
        cluster.getNetwork().limitBandwidth(c.getHost(), 3_000);
        cluster.runFor(Duration.ofSeconds(1));

        ClusterHealth health = getHealth();
        assertThat(listSafeIds(health)).containsExactly(c.getId());
    }

    @Test
    void statusIsNotOlderThanTheWaitForASilentReplica() {
        scenario.commitFills(1);
        cluster.runFor(Duration.ofSeconds(1));
        a.getProcess().setPaused(true);

        ClusterStatus status = getStatus();

        assertThat(status.unreachable()).containsOnlyKeys(a.getId());
        assertThat(listSafeIds(status.findHealth().orElseThrow())).containsExactly(a.getId());
    }

    @Test
    void learnerWithoutASourceDoesNotSayWhetherFillsAreAccepted() {
        SimulatedReplica learner = cluster.addLearners(1).get(0);
        cluster.runUntil("the learner", learner::isActive);
        blockLinks(learner, cluster.getReplicas());
        cluster.runFor(Duration.ofSeconds(3));
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT.withReplica(learner.getId()));

        ClusterStatus status = cluster.awaitResult(client.callAsOperator(RuthvenClient::getStatus))
                .orElseThrow();

        assertThat(status.findHealth()).isEmpty();
        assertThat(status.isLagKnown()).isFalse();
    }

    private void blockLinks(SimulatedReplica replica, List<SimulatedReplica> peers) {
        List<Set<String>> links = peers.stream()
                .map(peer -> Set.of(replica.getHost(), peer.getHost()))
                .toList();
        cluster.getNetwork()
                .setPartition((sender, recipient) ->
                        links.stream().anyMatch(link -> link.contains(sender) && link.contains(recipient)));
    }

    private static List<Integer> listSafeIds(ClusterHealth health) {
        return health.voters().stream()
                .filter(Voter::isSafeToStop)
                .map(Voter::id)
                .toList();
    }

    private ClusterHealth getHealth() {
        return getStatus().findHealth().orElseThrow();
    }

    private ClusterStatus getStatus() {
        return cluster.awaitResult(scenario.client.callAsOperator(RuthvenClient::getStatus))
                .orElseThrow();
    }
}
