package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Result;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.file.MemoryDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Three voters, of which A leads. Durations are in virtual time. */
class ScriptedFaultTest extends ThreeReplicaFixture {
    @Test
    void oldDiskAndLaggingReplicaRefuseCommandsUntilTheLeaderReturns() {
        MemoryDirectory backup = b.getDisk().copyImage();
        cluster.isolateReplicas(List.of(c));
        scenario.commitFills(10);
        b.restoreDisk(backup);
        a.getProcess().setPaused(true);
        cluster.isolateReplicas(List.of(a));
        b.start();

        scenario.assertFillsAndCutsAreRefused();
        a.getProcess().setPaused(false);
        cluster.getNetwork().healPartition();
    }

    @Test
    void fillWhoseResponseIsLostWithTheLeaderIsReportedAsADuplicate() {
        scenario.commitFills(1);
        cluster.getNetwork()
                .setPartition((sender, recipient) ->
                        sender.equals(a.getHost()) && recipient.equals(scenario.client.getHost()));
        long position = cluster.getModel().getPosition() + 1;
        CompletableFuture<Result> call = scenario.client.submitCommand(scenario.createFill());
        cluster.runUntil("the commit", () -> cluster.getModel().getPosition() == position);
        a.kill();

        assertThat(cluster.awaitResult(call)).isEqualTo(Result.ofDuplicate(position));
        cluster.getNetwork().healPartition();
        a.start();
    }

    @Test
    void everyDiskCanBeReplacedInTurnUnderLoad() {
        scenario.workload.start(Duration.ofMillis(5));
        for (SimulatedReplica replica : cluster.getReplicas()) {
            cluster.runFor(Duration.ofSeconds(1));
            replica.eraseDisk();
            replica.start();
            cluster.awaitHealthyReplicas();
        }

        assertThat(cluster.getTrace().getCounts()).containsEntry("REJOINED_WITH_EMPTY_DISK", 3L);
    }

    @Test
    void majorityThatRestartsAloneWaitsForAForcedQuorum() {
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        b.start();
        c.start();
        scenario.assertFillsAndCutsAreRefused();

        assertThat(cluster.awaitResult(scenario.client.callAsOperator(RuthvenClient::forceQuorum)))
                .contains(List.of(b.getId(), c.getId()));
        scenario.commitFills(1);
        a.start();
    }

    @Test
    void killedLeaderCostsNoTimeout() {
        assertThat(measureAcknowledgementGap(a::kill)).isLessThan(Duration.ofMillis(50));
        a.start();
    }

    @Test
    void leaderWithoutPowerCostsOneElectionTimeout() {
        assertThat(measureAcknowledgementGap(a::losePower)).isLessThan(Duration.ofMillis(200));
        a.start();
    }

    private Duration measureAcknowledgementGap(Runnable fault) {
        scenario.commitFills(10);
        long startNs = cluster.getScheduler().getNowNs();
        fault.run();
        scenario.commitFills(1);
        return Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs);
    }
}
