package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Bounds on progress under slow and partial faults. A leads at first. Durations are in virtual time. */
class AvailabilityScenarioTest extends ThreeReplicaFixture {
    private static final long PERMANENT_STALL_NS = Duration.ofDays(1).toNanos();
    private static final Duration NORMAL_LATENCY = Duration.ofMillis(50);

    @AfterEach
    void endFaults() {
        cluster.getNetwork().healPartition();
        cluster.getReplicas().forEach(SimulatedReplica::kill);
        cluster.getReplicas().forEach(SimulatedReplica::start);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DISK", "SLOW_CPU"})
    void slowLeaderHandsOverOnceAndIsNamed(Condition condition) {
        scenario.workload.start(Duration.ofMillis(20));
        slowDown(a, condition);

        assertThat(measureDuration(
                        () -> cluster.runUntil("a handover", () -> b.getLeaderTerm() + c.getLeaderTerm() > 0)))
                .isLessThan(Duration.ofSeconds(2));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(NORMAL_LATENCY);
        assertThat(getHealth().findVoter(a.getId()).orElseThrow().condition()).isEqualTo(condition);
        assertThat(countElections()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_DISK", "SLOW_CPU"})
    void leaderStaysWhenAllAreSlow(Condition condition) {
        scenario.workload.start(Duration.ofMillis(20));
        cluster.getReplicas().forEach(replica -> slowDown(replica, condition));
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(countElections()).isEqualTo(1);
        assertThat(getHealth().voters()).allMatch(voter -> voter.condition() == condition);
    }

    @Test
    void stallOfALeaderOnBusyCoresCausesNoElection() {
        cluster.runFor(Duration.ofSeconds(6));
        cluster.getReplicas().forEach(replica -> replica.getProcess().throttleThreads("sequencer", 8_000_000));
        cluster.runFor(Duration.ofSeconds(6));

        a.getProcess().stallThreads("sequencer", Duration.ofMillis(400).toNanos());
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(countElections()).isEqualTo(1);
    }

    @Test
    void slowFollowerIsAvoidedAndIsTheOnlyOneThatMayStop() {
        scenario.workload.start(Duration.ofMillis(20));
        slowDown(b, Condition.SLOW_CPU);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(getHealth().voters()).allMatch(voter -> voter.isSafeToStop() == (voter.id() == b.getId()));
        for (var client : scenario.workload.getClients()) {
            assertThat(measureRead(client)).isLessThan(NORMAL_LATENCY.dividedBy(2));
        }
        assertThat(cluster.awaitResult(scenario.client.callAsOperator(client -> client.transferLeadership(0))))
                .contains(c.getId());
    }

    @Test
    void readsLeaveASlowFollowerBeforeItIsNamed() {
        scenario.workload.start(Duration.ofMillis(20));
        cluster.runFor(Duration.ofSeconds(1));
        b.getProcess().throttleThreads("sequencer", 90_000_000);
        cluster.runFor(Duration.ofMillis(300));

        for (var client : scenario.workload.getClients()) {
            assertThat(measureRead(client)).isLessThan(NORMAL_LATENCY.dividedBy(2));
        }
    }

    /** F34. */
    @Test
    void slowLeaderDoesNotWaitForAFollowerThatIsBehind() {
        scenario.workload.start(Duration.ofMillis(20));
        b.kill();
        b.start();
        b.getProcess().stallThreads("log-reader", PERMANENT_STALL_NS);
        slowDown(a, Condition.SLOW_DISK);

        for (int count = 0; count < 20; count++) {
            assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(Duration.ofMillis(900));
        }
        assertThat(b.getLeaderTerm()).isZero();
        assertThat(countElections()).isEqualTo(1);
    }

    /** F34. */
    @Test
    void clientsFindALeaderWhenTheTargetOfAHandoverStalls() {
        scenario.commitFills(1);
        c.getProcess().stallThreads("sequencer", Duration.ofSeconds(2).toNanos());
        var unused = scenario.client.callAsOperator(client -> client.transferLeadership(c.getId()));

        for (int count = 0; count < 30; count++) {
            cluster.runFor(Duration.ofMillis(100));
            assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(Duration.ofMillis(1200));
        }
    }

    @Test
    void leaderWhoseLinkCannotCarryItsHeartbeatsIsReplaced() {
        cluster.getNetwork().limitBandwidth(a.getHost(), 5_000);

        assertThat(measureDuration(
                        () -> cluster.runUntil("a handover", () -> b.getLeaderTerm() + c.getLeaderTerm() > 0)))
                .isLessThan(Duration.ofSeconds(5));
        cluster.getNetwork().removeBandwidthLimit(a.getHost());
    }

    @Test
    void leaderThatCannotReceiveCostsOneElectionTimeout() {
        scenario.commitFills(1);
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(a.getHost()));

        assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void processRestartsNeedNoThirdVoterButAPowerLossDoes() {
        scenario.commitFills(10);
        c.kill();
        for (SimulatedReplica replica : List.of(b, a, b)) {
            replica.kill();
            replica.start();
            assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(Duration.ofSeconds(1));
        }
        b.kill();
        b.losePower();
        b.start();

        scenario.assertFillsAndCutsAreRefused();
        assertThat(getHealth().getReason()).isEqualTo("no_quorum");
        assertThat(getHealth().action()).startsWith("Start or reconnect replica " + c.getId());
    }

    @Test
    void fillsResumeWhileAnEmptyReplacementFetchesItsState() {
        scenario.commitFills(3 * Scenario.CHECKPOINT_COMMAND_COUNT);
        c.eraseDisk();
        b.losePower();
        b.start();
        c.start();
        c.getProcess().stallThreads("transfer", PERMANENT_STALL_NS);

        assertThat(measureDuration(() -> scenario.commitFills(1))).isLessThan(Duration.ofSeconds(1));
        assertThat(c.isActive()).isFalse();
    }

    private static void slowDown(SimulatedReplica replica, Condition condition) {
        boolean isDisk = condition == Condition.SLOW_DISK;
        replica.getProcess().throttleThreads(isDisk ? "log-writer" : "sequencer", isDisk ? 300_000_000 : 35_000_000);
    }

    private long countElections() {
        return cluster.getTrace().getCounts().get("LEADER_ELECTED");
    }

    private ClusterHealth getHealth() {
        return cluster.awaitResult(scenario.client.callAsOperator(RuthvenClient::getStatus))
                .orElseThrow()
                .findHealth()
                .orElseThrow();
    }

    private Duration measureRead(SimulatedClient client) {
        return measureDuration(() -> assertThat(cluster.awaitResult(client.callAsOperator(RuthvenClient::listAccounts)))
                .isPresent());
    }

    private Duration measureDuration(Runnable action) {
        long startNs = cluster.getScheduler().getNowNs();
        action.run();
        return Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs);
    }
}
