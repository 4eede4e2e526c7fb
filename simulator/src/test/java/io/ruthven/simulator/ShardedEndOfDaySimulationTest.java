package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.fault.ShardFaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.workload.EndOfDayOperator;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs the production end of day, whole and by slice, on a sharded cluster under faults. The model checks each retirement. */
class ShardedEndOfDaySimulationTest {
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("seeds", 2);

    @Test
    void archivesAreCompleteAndRowsRetire() {
        boolean hasRetired = false;
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                hasRetired |= runSeed(seed);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }

        assertThat(hasRetired).isTrue();
    }

    /** Returns whether an instrument has retired. */
    private static boolean runSeed(int seed) {
        SimulatedCluster cluster = Simulation.drawCluster(
                new Scheduler(seed), SimulatedShardServer.createTopology(3 + seed % 2, 3, 2 << seed % 3));
        cluster.bootstrap();
        ShardOperator shardOperator = new ShardOperator(cluster);
        shardOperator.start();
        Workload workload = new Workload(cluster);
        workload.enableHistoryDeletion();
        FaultInjector voterFaults = new FaultInjector(cluster, workload);
        ShardFaultInjector shardFaults = new ShardFaultInjector(cluster);
        shardFaults.confineDiskFaults();
        try (EndOfDayOperator operator = new EndOfDayOperator(cluster)) {
            workload.setOperator(operator);
            workload.start(Duration.ofMillis(5));
            if (seed % 2 == 1) {
                voterFaults.start();
            }
            shardFaults.start();
            cluster.runFor(Simulation.FAULT_PHASE);
            voterFaults.stop();
            shardFaults.stop();
            workload.stop();
            shardOperator.awaitServingShards();
            operator.waitForRuns();
            operator.auditArchives(workload.getGenerator().getTradeDate());
        }
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        return !cluster.awaitResult(client.callAsOperator(RuthvenClient::listRetiredInstruments))
                .orElseThrow()
                .value()
                .isEmpty();
    }
}
