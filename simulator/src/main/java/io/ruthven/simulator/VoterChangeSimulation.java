package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.simulator.trace.VoterCounter;
import io.ruthven.simulator.workload.VoterOperator;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;

/** One seed: as {@link Simulation}, while operators add and remove voters. The first clients know only the first voters. */
public final class VoterChangeSimulation {
    private static final int LEARNER_COUNT = 4;

    private final SimulatedCluster cluster;

    public VoterChangeSimulation(long seed) {
        Scheduler scheduler = new Scheduler(seed);
        int voterCount = scheduler.getRandom().nextInt(4) == 0 ? 5 : 3;
        cluster = Simulation.drawCluster(scheduler, voterCount, ShardTopology.UNSHARDED);
    }

    /** Throws {@link AssertionError} at the first violation. */
    public Trace run() {
        int firstVoterCount = cluster.getReplicas().size();
        cluster.bootstrap();
        Workload workload = new Workload(cluster);
        SimulatedSubscriber subscriber =
                new SimulatedSubscriber(cluster, cluster.startClient(ClientSettings.DEFAULT), 0, 0).start();
        cluster.addFutureVoters(LEARNER_COUNT);
        FaultInjector faults = new FaultInjector(cluster, workload);
        VoterOperator operator = new VoterOperator(cluster);
        workload.start(Duration.ofMillis(cluster.getRandom().nextInt(5, 20)));
        operator.start();
        faults.start();
        cluster.runFor(Simulation.FAULT_PHASE.multipliedBy(2));
        faults.stop();
        operator.stop();
        workload.stop();
        if (cluster.getRandom().nextBoolean()) {
            cluster.getRoster().listPossibleVoters().forEach(SimulatedReplica::losePower);
        }
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
        subscriber.awaitLogEnd();
        cluster.awaitRepairs();
        if (cluster.getReplicas().get(0).getId() > firstVoterCount) {
            cluster.getTrace().countEvent(VoterCounter.ALL_VOTERS_REPLACED);
        }
        return cluster.getTrace();
    }
}
