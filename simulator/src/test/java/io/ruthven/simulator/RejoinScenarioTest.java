package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.log.LogReader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that wait for a checkpoint or replay their log. A leads at first. Durations are in virtual time. */
class RejoinScenarioTest extends ThreeReplicaFixture {
    private static final long PERMANENT_STALL_NS = Duration.ofDays(1).toNanos();
    private static final int FILLS_WITH_ONE_CHECKPOINT = Scenario.CHECKPOINT_COMMAND_COUNT + 10;

    /** C can write the lost checkpoint again only after a commit, which needs B to install C's older one. */
    @Test
    void replicaAcceptsAnOlderCheckpointWhenTheRequestedOneIsLost() {
        cluster.isolateReplicas(List.of(b));
        scenario.commitFills(FILLS_WITH_ONE_CHECKPOINT);
        loseCheckpointThatBWaitsFor();
        a.start();
        c.restart();

        cluster.awaitHealthyReplicas();
    }

    @Test
    void replicaReloadsItsOwnCheckpointAfterATimeoutWhenNoPeerWritesANewerOne() {
        scenario.commitFills(5);
        cluster.isolateReplicas(List.of(b));
        loseCheckpointThatBWaitsFor();

        cluster.runFor(Duration.ofSeconds(5));
        assertThat(getStatus(b).waitingFor()).contains("a peer that has a checkpoint");
        b.allowReload();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(getStatus(b).isServing()).isTrue();
        a.start();
        c.restart();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedReplicaCompletesAQuorumBeforeItHasReplayedItsLog(boolean losesPower) {
        scenario.commitFills(20);
        restartWithStalledReplay(b, losesPower);
        cluster.awaitHealthyReplicas();
        a.kill();

        scenario.commitFills(1);
        assertThat(getStatus(b).role()).isEqualTo(ReplicaStatus.Role.REPLAYING);
        a.start();
        b.restart();
    }

    /** Only B can win the election, because C lacks the JOIN that follows its power loss. */
    @Test
    void replayingReplicaThatWinsAfterAForcedQuorumHandsOver() {
        scenario.commitFills(20);
        cluster.isolateReplicas(List.of(c));
        restartWithStalledReplay(b, true);
        cluster.runFor(Duration.ofMillis(500));
        a.kill();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNetwork().healPartition();
        cluster.awaitResult(scenario.client.callAsOperator(RuthvenClient::forceQuorum));
        cluster.runUntil("the election of B", () -> b.getLeaderTerm() > 0);

        scenario.commitFills(1);
        assertThat(cluster.findLeader()).contains(c);
        a.start();
        b.restart();
    }

    /** A's remaining segments start after an entry that no other voter has and that was never committed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatLosesItsOldestLogSegmentRejoins(boolean areOthersRestarted) {
        scenario.commitFills(20);
        if (areOthersRestarted) {
            b.losePower();
            c.losePower();
        }
        cluster.isolateReplicas(List.of(a));
        for (int count = 0; count < 20; count++) {
            var unused = scenario.client.submitCommand(scenario.createFill());
            cluster.runFor(Duration.ofMillis(2));
        }
        while (new LogReader(a.getDisk()).getBaseIndex() <= new LogReader(b.getDisk()).getLastIndex()) {
            a.deleteFile(a.getDisk().listFiles("log").get(0));
        }
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNetwork().healPartition();
        cluster.getReplicas().forEach(SimulatedReplica::start);
        cluster.awaitHealthyReplicas();
    }

    /** Requires B to be isolated. Leaves A down with an empty disk, and C unable to write checkpoints. */
    private void loseCheckpointThatBWaitsFor() {
        c.getProcess().stallThreads("checkpoint-writer", PERMANENT_STALL_NS);
        // Connections time out, so that B receives none of the entries that were sent during the partition.
        cluster.runFor(Duration.ofSeconds(5));
        scenario.commitFills(FILLS_WITH_ONE_CHECKPOINT);
        cluster.runFor(Duration.ofSeconds(1));
        b.getProcess().stallThreads("store-recovery", Duration.ofSeconds(6).toNanos());
        cluster.getNetwork().healPartition();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(getStatus(b).waitingFor()).contains("a checkpoint at or above log index");
        a.eraseDisk();
    }

    private static void restartWithStalledReplay(SimulatedReplica replica, boolean losesPower) {
        replica.kill();
        if (losesPower) {
            replica.losePower();
        }
        replica.start();
        replica.getProcess().stallThreads("log-reader", PERMANENT_STALL_NS);
    }

    private ReplicaStatus getStatus(SimulatedReplica replica) {
        List<ReplicaStatus> statuses = cluster.awaitResult(scenario.client.callAsOperator(RuthvenClient::getStatus))
                .orElseThrow()
                .replicas();
        return statuses.stream()
                .filter(status -> status.replicaId() == replica.getId())
                .findFirst()
                .orElseThrow();
    }
}
