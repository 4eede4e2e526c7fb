package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.fault.Fault;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.fault.ProgressCheck;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.simulator.workload.EndOfDayOperator;
import io.ruthven.simulator.workload.LearnerWorkload;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.state.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster with random settings runs a random workload under random faults, and is then audited. */
public final class Simulation {
    static final Duration FAULT_PHASE = Duration.ofSeconds(3);
    private static final List<Integer> VOTER_COUNTS = List.of(1, 3, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5);

    private final SimulatedCluster cluster;

    /** Consecutive seeds require each kind in turn, so that no change of their schedules loses one. */
    private final Fault requiredFault;

    public Simulation(long seed) {
        requiredFault = List.of(Fault.values()).get(Math.floorMod(seed, Fault.values().length));
        cluster = drawCluster(new Scheduler(seed), ShardTopology.UNSHARDED);
    }

    static SimulatedCluster drawCluster(Scheduler scheduler, ShardTopology topology) {
        return drawCluster(scheduler, scheduler.drawElement(VOTER_COUNTS), topology);
    }

    static SimulatedCluster drawCluster(Scheduler scheduler, int voterCount, ShardTopology topology) {
        SplittableRandom random = scheduler.getRandom();
        SimulatedCluster cluster = new SimulatedCluster(
                scheduler, voterCount, drawRaftSettings(random), 40 << random.nextInt(4), topology);
        if (cluster.isSharded() && random.nextBoolean()) {
            // Lasts for about 2 to 200 fills of a slice, so ordinary fills read, and allowances are renewed.
            cluster.restartWithOverflowAllowance(1L << random.nextInt(12, 20));
        }
        if (random.nextInt(3) > 0) {
            cluster.restartWithMaxInlineRowCount(random.nextInt(4));
        }
        return cluster;
    }

    /** Throws {@link AssertionError} at the first violation. */
    public Trace run() {
        return switch (cluster.getRandom().nextInt(10)) {
            case 0 -> runWithUpgrade(1, StateMachine.VERSION);
            case 1 -> runWithUpgrade(2, StateMachine.VERSION);
            case 2 -> runWithUpgrade(1, 2, StateMachine.VERSION);
            case 3 -> runWithUpgrade(3, StateMachine.VERSION);
            default -> runPhases(List.of(() -> {}));
        };
    }

    /** Starts at an earlier state machine version, and upgrades the voters between each two phases of faults. */
    private Trace runWithUpgrade(int firstVersion, int... laterVersions) {
        cluster.getReplicas().forEach(replica -> replica.restartWithVersion(firstVersion));
        List<Runnable> phaseSetups = new ArrayList<>();
        phaseSetups.add(() -> {});
        for (int version : laterVersions) {
            phaseSetups.add(() -> upgradeReplicas(version));
        }
        return runPhases(phaseSetups);
    }

    /** The version is activated after the last restart, so the faults of the next phase can interrupt that. */
    private void upgradeReplicas(int version) {
        for (SimulatedReplica replica : cluster.getReplicas()) {
            cluster.awaitHealthyReplicas();
            replica.restartWithVersion(version);
        }
        cluster.getTrace().countEvent(Counter.CLUSTER_UPGRADED);
    }

    private Trace runPhases(List<Runnable> phaseSetups) {
        try (EndOfDayOperator operator = cluster.getRandom().nextInt(3) == 0 ? new EndOfDayOperator(cluster) : null) {
            return runAndAudit(phaseSetups, operator);
        }
    }

    private Trace runAndAudit(List<Runnable> phaseSetups, @Nullable EndOfDayOperator operator) {
        if (cluster.getRandom().nextInt(4) == 0
                || requiredFault == Fault.ARCHIVE_OUTAGE
                || requiredFault == Fault.ARCHIVE_DAMAGE) {
            cluster.restartWithArchive();
        }
        cluster.bootstrap();
        Workload workload = new Workload(cluster);
        workload.enableCutFormats();
        workload.enableIrregularAmendments();
        if (operator != null) {
            workload.setOperator(operator);
        }
        LearnerWorkload consumers = cluster.getRandom().nextInt(3) == 0 || requiredFault == Fault.LEARNER_REMOVAL
                ? new LearnerWorkload(cluster, workload.getGenerator())
                : null;
        FaultInjector faults = new FaultInjector(cluster, workload);
        workload.start(Duration.ofMillis(cluster.getRandom().nextInt(5, 20)));
        SimulatedSubscriber subscriber = new SimulatedSubscriber(
                        cluster,
                        cluster.startClient(ClientSettings.DEFAULT),
                        cluster.getRandom().nextInt(2),
                        0)
                .start();
        if (phaseSetups.size() == 1
                && cluster.getReplicas().size() > 1
                && cluster.getRandom().nextInt(6) == 0) {
            new ProgressCheck(cluster, workload).checkProgress();
        }
        for (Runnable setup : phaseSetups) {
            setup.run();

            faults.start();
            faults.requireFault(requiredFault);
            cluster.runFor(FAULT_PHASE);
            faults.stop();
        }
        workload.stop();
        if (consumers != null) {
            consumers.stop();
        }
        if (cluster.getRandom().nextBoolean()) {
            // The audit then sees only what is durable.
            cluster.getReplicas().forEach(SimulatedReplica::losePower);
        }
        if (operator != null) {
            cluster.awaitHealthyReplicas();
            operator.waitForRuns();
        }
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
        subscriber.awaitLogEnd();
        if (consumers != null) {
            consumers.awaitLogEnd();
        }
        cluster.awaitRepairs();
        if (operator != null) {
            operator.auditArchives(workload.getGenerator().getTradeDate());
        }
        return cluster.getTrace();
    }

    /** Shortens the longer timeouts and lowers the byte limits, so that a short run with few fills reaches them. */
    private static RaftSettings drawRaftSettings(SplittableRandom random) {
        RaftSettings defaults = RaftSettings.DEFAULT;
        return new RaftSettings(
                defaults.heartbeatIntervalNs(),
                defaults.electionTimeoutNs() >> random.nextInt(2),
                defaults.quorumTimeoutNs() >> random.nextInt(3),
                defaults.diskTimeoutNs() >> random.nextInt(5),
                1 << random.nextInt(16),
                256 << random.nextInt(12));
    }
}
