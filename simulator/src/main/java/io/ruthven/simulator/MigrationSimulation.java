package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.fault.ShardFaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.MigrationCounter;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.simulator.workload.MigrationOperator;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.state.StateMachine;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One seed: an unsharded cluster, perhaps of an earlier version, moves to shard servers under load and under faults of all servers. */
public final class MigrationSimulation {
    private static final List<Integer> SLICE_COUNTS = List.of(2, 4, 4, 8, 16);
    private static final Duration SHORT_PHASE = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final SplittableRandom random;

    /** Consecutive seeds start at each version in turn, and every third abandons a migration. */
    private final long seed;

    public MigrationSimulation(long seed) {
        cluster = Simulation.drawCluster(new Scheduler(seed), ShardTopology.UNSHARDED);
        random = cluster.getRandom();
        this.seed = seed;
    }

    /** Throws {@link AssertionError} at the first violation. */
    public Trace run() {
        Workload workload = runUnshardedPhase();
        int sliceCount = cluster.getScheduler().drawElement(SLICE_COUNTS);
        int serverCount = random.nextInt(Slices.COPY_COUNT, Math.min(6, sliceCount + 2) + 1);
        cluster.addShardServers(SimulatedShardServer.createTopology(serverCount, Slices.COPY_COUNT, sliceCount));
        FaultInjector voterFaults = new FaultInjector(cluster, workload);
        ShardFaultInjector shardFaults = new ShardFaultInjector(cluster);
        if (random.nextBoolean()) {
            shardFaults.confineDiskFaults();
        } else {
            workload.disableHistoryDeletion();
        }
        workload.getGenerator().enableOpeningBatches();
        workload.start(drawOperationInterval());
        SimulatedSubscriber subscriber =
                new SimulatedSubscriber(cluster, cluster.startClient(ClientSettings.DEFAULT), 0, 0).start();
        MigrationOperator migration = new MigrationOperator(cluster, seed % 3 == 0);
        migration.start();
        boolean hasVoterFaults = random.nextInt(3) > 0;
        runWithFaults(hasVoterFaults ? voterFaults : null, shardFaults, Simulation.FAULT_PHASE);
        if (migration.isFinished()) {
            cluster.getTrace().countEvent(MigrationCounter.DROP_DURING_FAULTS);
        }
        // A server that learns late of an abandoned migration stops, and its supervisor starts it again.
        workload.stop();
        cluster.runUntil("the migration to finish", () -> {
            cluster.getShards().forEach(SimulatedShardServer::start);
            return migration.isFinished();
        });
        workload.start(drawOperationInterval());
        runWithFaults(hasVoterFaults ? voterFaults : null, shardFaults, SHORT_PHASE);
        cluster.getShards().forEach(server -> {
            server.restart();
            server.setMayBeAbandoned(false);
        });
        workload.stop();
        auditCluster(workload, subscriber);
        return cluster.getTrace();
    }

    /** Returns a stopped workload, so that no request for a cut of format 1 is in flight at the drop. */
    private Workload runUnshardedPhase() {
        int firstVersion = 1 + Math.floorMod(seed, StateMachine.VERSION);
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(firstVersion));
        if (random.nextInt(4) == 0) {
            cluster.restartWithArchive();
        }
        cluster.bootstrap();
        cluster.addLearners(random.nextInt(4) == 0 ? 1 : 0);
        Workload workload = new Workload(cluster);
        workload.enableCutFormats();
        workload.enableIrregularAmendments();
        workload.start(drawOperationInterval());
        cluster.runFor(SHORT_PHASE.multipliedBy(2));
        if (firstVersion < StateMachine.VERSION) {
            for (SimulatedReplica replica : cluster.getReplicas()) {
                cluster.awaitHealthyReplicas();
                replica.restartWithVersion(StateMachine.VERSION);
            }
            cluster.runUntil("the upgrade", () -> cluster.getModel().getVersion() == StateMachine.VERSION);
            cluster.getTrace().countEvent(MigrationCounter.MIGRATION_AFTER_UPGRADE);
        }
        workload.stop();
        return workload;
    }

    private void runWithFaults(@Nullable FaultInjector voterFaults, ShardFaultInjector shardFaults, Duration duration) {
        if (voterFaults != null) {
            voterFaults.start();
        }
        shardFaults.start();
        cluster.runFor(duration);
        if (voterFaults != null) {
            voterFaults.stop();
        }
        shardFaults.stop();
    }

    /** The final audit fetches every retained cut, from before and after the drop, through every replica. */
    private void auditCluster(Workload workload, SimulatedSubscriber subscriber) {
        ShardOperator operator = new ShardOperator(cluster);
        operator.awaitServingShards();
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
        subscriber.awaitLogEnd();
        cluster.awaitRepairs();
        operator.awaitSettledPlacement();
        new SliceFileAudit(cluster).awaitDurableFiles();
    }

    private Duration drawOperationInterval() {
        return Duration.ofMillis(random.nextInt(5, 20));
    }
}
