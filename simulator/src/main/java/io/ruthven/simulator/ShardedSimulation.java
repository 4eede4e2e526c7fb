package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.fault.ShardFault;
import io.ruthven.simulator.fault.ShardFaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.simulator.workload.CommandGenerator;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** One sharded seed: as {@link Simulation}, with a random topology and with faults of the shard servers too. */
public final class ShardedSimulation {
    private static final List<Integer> SLICE_COUNTS = List.of(1, 2, 4, 4, 8, 8, 16, 64);
    private static final int MAX_SERVER_COUNT = 7;

    /** Below every timeout after which a client or a subscription leaves a silent server. */
    private static final Duration MAX_CUT_LATENCY = Duration.ofMillis(500);

    private final SimulatedCluster cluster;

    /** Consecutive seeds require each kind in turn, so that no change of their schedules loses one. */
    private final ShardFault requiredFault;

    private final boolean hasDiskFaultsInTwoDomains;

    public ShardedSimulation(long seed) {
        // Each kind is required in both cases.
        hasDiskFaultsInTwoDomains = Math.floorDiv(seed, ShardFault.values().length) % 2 != 0;
        requiredFault = List.of(ShardFault.values()).get(Math.floorMod(seed, ShardFault.values().length));
        Scheduler scheduler = new Scheduler(seed);
        SplittableRandom random = scheduler.getRandom();
        int sliceCount = random.nextInt(40) == 0 ? Slices.BUCKET_COUNT : scheduler.drawElement(SLICE_COUNTS);
        int serverCount = random.nextInt(Slices.COPY_COUNT, Math.min(MAX_SERVER_COUNT, sliceCount + 2) + 1);
        int domainCount = random.nextInt(Slices.COPY_COUNT, serverCount + 1);
        cluster = Simulation.drawCluster(
                scheduler, SimulatedShardServer.createTopology(serverCount, domainCount, sliceCount));
    }

    /** Throws {@link AssertionError} at the first violation. */
    public Trace run() {
        cluster.getTrace().printEvent(cluster.getTopology()::toString);
        cluster.bootstrap();
        cluster.addLearners(cluster.getRandom().nextInt(4) == 0 ? 1 : 0);
        ShardOperator operator = new ShardOperator(cluster);
        operator.start();
        SliceFileAudit fileAudit = new SliceFileAudit(cluster);
        fileAudit.start();
        Workload workload = new Workload(cluster);
        workload.enableIrregularAmendments();
        FaultInjector voterFaults = new FaultInjector(cluster, workload);
        ShardFaultInjector shardFaults = new ShardFaultInjector(cluster);
        if (cluster.getRandom().nextInt(3) == 0) {
            workload.enableHistoryDeletion();
            if (hasDiskFaultsInTwoDomains) {
                shardFaults.confineDiskFaultsToTwoServers();
            } else {
                shardFaults.confineDiskFaults();
            }
        }
        workload.start(Duration.ofMillis(cluster.getRandom().nextInt(5, 20)));
        SimulatedSubscriber subscriber =
                new SimulatedSubscriber(cluster, cluster.startClient(ClientSettings.DEFAULT), 0, 0).start();

        // Faults of the voters prevent many cuts, so a third of the seeds have none.
        if (cluster.getRandom().nextInt(3) > 0) {
            voterFaults.start();
        }
        shardFaults.start();
        shardFaults.requireFault(requiredFault, Simulation.FAULT_PHASE.dividedBy(2));
        cluster.runFor(Simulation.FAULT_PHASE);
        voterFaults.stop();
        shardFaults.stop();
        workload.stop();

        operator.awaitServingShards();
        fileAudit.stop();
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
        subscriber.awaitLogEnd();
        cluster.awaitRepairs();
        operator.awaitSettledPlacement();
        fileAudit.awaitDurableFiles();
        operator.awaitServingShards();
        auditFailureDomains(workload.getGenerator());
        return cluster.getTrace();
    }

    /** Takes a cut while each domain in turn is unreachable, so every copy must agree with another and with the model. */
    private void auditFailureDomains(CommandGenerator generator) {
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        List<String> domains = cluster.getShards().stream()
                .map(SimulatedShardServer::getFailureDomain)
                .distinct()
                .limit(Slices.COPY_COUNT)
                .toList();
        for (String domain : domains) {
            setDomainIsolated(domain, true);
            cluster.awaitResult(client.submitCommand(generator.createFill()));
            long startNs = cluster.getScheduler().getNowNs();
            boolean isDelivered =
                    cluster.awaitResult(client.createCut("without-" + domain)).isPresent();
            Duration latency = Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs);
            if (!isDelivered || latency.compareTo(MAX_CUT_LATENCY) > 0) {
                throw new AssertionError("no progress: a cut without " + domain
                        + (isDelivered ? " took " : " failed after ") + latency.toMillis() + " ms");
            }
            cluster.getTrace().countEvent(ShardCounter.CUT_WITHOUT_DOMAIN_VERIFIED);
            setDomainIsolated(domain, false);
            cluster.runFor(MAX_CUT_LATENCY);
        }
        for (String domain : domains) {
            setDomainIsolated(domain, true);
            if (cluster.awaitResult(client.streamRows(new Query.Rows("", 0))).isEmpty()
                    || cluster.awaitResult(client.readPositions(1, 0, 0)).isEmpty()) {
                throw new AssertionError("no progress: a read failed without " + domain);
            }
            setDomainIsolated(domain, false);
        }
    }

    private void setDomainIsolated(String domain, boolean isIsolated) {
        cluster.listShards(domain)
                .forEach(server -> cluster.getNetwork().setHostIsolated(server.getHost(), isIsolated));
    }
}
