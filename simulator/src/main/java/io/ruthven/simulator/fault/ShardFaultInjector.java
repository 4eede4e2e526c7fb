package io.ruthven.simulator.fault;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.simulator.cluster.FeedInterceptor.Alteration;
import io.ruthven.simulator.cluster.ShardDisk;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.storage.sealed.SealedFileNames;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Injects a random subset of the {@link ShardFault}s, independently of the voters' faults, and restarts stopped servers. */
public final class ShardFaultInjector {
    private static final long RESTART_INTERVAL_NS = 200_000_000;
    private static final long RETAINED_CHECKPOINT_INTERVAL_NS = 2_000_000_000;

    /** Above the simulated replicas' timeout for shard servers. */
    private static final long MIN_LOSS_NS = 1_200_000_000;

    private static final long MAX_CLOCK_JUMP_NS = 20_000_000_000L;

    private static final Set<ShardFault> DISK_FAULTS = Set.of(
            ShardFault.SHARD_EMPTY_DISK,
            ShardFault.SHARD_OLD_DISK,
            ShardFault.SHARD_DAMAGED_FILE,
            ShardFault.SHARD_CLONE,
            ShardFault.SHARD_LOSS,
            ShardFault.DOMAIN_LOSS);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Network network;
    private final RuthvenClient administrator;
    private final UndoSchedule undos;
    private final List<ShardFault> enabledFaults;
    private final long meanIntervalNs;

    private boolean running;

    /** The servers whose disks a fault may lose, roll back or damage. */
    private List<SimulatedShardServer> unreliableServers;

    public ShardFaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        random = cluster.getRandom();
        network = cluster.getNetwork();
        administrator = cluster.startClient(ClientSettings.DEFAULT).getUncheckedClient();
        undos = new UndoSchedule(scheduler);
        unreliableServers = cluster.getShards();
        enabledFaults = Stream.generate(() -> scheduler.drawElement(List.of(ShardFault.values())))
                .limit(random.nextInt(1, 8))
                .toList();
        meanIntervalNs = 60_000_000L << random.nextInt(4);
    }

    /** Keeps the faults of disks within one failure domain, which is what rows without a history are promised to survive. */
    public void confineDiskFaults() {
        unreliableServers =
                cluster.listShards(scheduler.drawElement(cluster.getShards()).getFailureDomain());
    }

    /** Keeps them within two servers of different domains, which those rows must survive too. */
    public void confineDiskFaultsToTwoServers() {
        SimulatedShardServer first = scheduler.drawElement(cluster.getShards());
        List<SimulatedShardServer> others = cluster.getShards().stream()
                .filter(server -> !server.getFailureDomain().equals(first.getFailureDomain()))
                .toList();
        unreliableServers = List.of(first, scheduler.drawElement(others));
    }

    public void start() {
        running = true;
        scheduleFault();
        scheduleRetainedCheckpoint();
        cluster.getShards().forEach(this::superviseServer);
    }

    /** Also injects {@code fault} once within {@code period}, which must end before {@link #stop}. */
    public void requireFault(ShardFault fault, Duration period) {
        scheduler.scheduleEvent(random.nextLong(period.toNanos()), () -> injectAtRandomServer(fault));
    }

    /** Ends every fault, waits until each clone has displaced its original, and starts the stopped servers. */
    public void stop() {
        running = false;
        undos.runPendingUndos();
        cluster.runUntil(
                "one process per shard server",
                () -> cluster.getShards().stream().noneMatch(SimulatedShardServer::hasTwoProcesses));
        cluster.getShards().forEach(SimulatedShardServer::start);
    }

    /** The schedule retains only the first checkpoint of a short run. */
    private void scheduleRetainedCheckpoint() {
        scheduler.scheduleEvent(scheduler.drawDelayNs(RETAINED_CHECKPOINT_INTERVAL_NS), () -> {
            if (running) {
                submitCommand(new CheckpointSlices(true));
                scheduleRetainedCheckpoint();
            }
        });
    }

    /** The model does not know the results of these commands, so they are unchecked. */
    private void submitCommand(Command command) {
        var unused = administrator.submit(command);
    }

    private void superviseServer(SimulatedShardServer server) {
        scheduler.scheduleEvent(scheduler.drawDelayNs(RESTART_INTERVAL_NS), () -> {
            if (running) {
                server.start();
                superviseServer(server);
            }
        });
    }

    private void scheduleFault() {
        scheduler.scheduleEvent((long) (random.nextExponential() * meanIntervalNs), () -> {
            if (!running) {
                return;
            }
            injectAtRandomServer(scheduler.drawElement(enabledFaults));
            scheduleFault();
        });
    }

    private void injectAtRandomServer(ShardFault fault) {
        SimulatedShardServer target =
                scheduler.drawElement(DISK_FAULTS.contains(fault) ? unreliableServers : cluster.getShards());
        long durationNs = random.nextLong(50_000_000L << random.nextInt(6));
        cluster.getTrace()
                .printEvent(
                        () -> "FAULT " + fault + " at " + target.getHost() + " for " + durationNs / 1_000_000 + " ms");
        injectFault(fault, target, durationNs);
        cluster.getTrace().countEvent(fault);
    }

    private void injectFault(ShardFault fault, SimulatedShardServer target, long durationNs) {
        SimulatedProcess process = target.getProcess();
        switch (fault) {
            case SHARD_KILL -> target.kill();
            case SHARD_POWER_LOSS -> target.losePower();
            case SHARD_PAUSE -> {
                process.setPaused(true);
                undos.scheduleUndo(durationNs, () -> process.setPaused(false));
            }
            case SHARD_THREAD_STALL ->
                scheduler.drawElement(process.getThreads()).stallFor(durationNs);
            case SHARD_SLOW_LINK -> {
                network.limitBandwidth(target.getHost(), 20_000L << random.nextInt(4));
                undos.scheduleUndo(2 * durationNs, () -> network.removeBandwidthLimit(target.getHost()));
            }
            case SHARD_PARTITION -> isolateServer(target, durationNs);
            case SHARD_CONNECTION_RESET -> process.resetRandomConnections();
            case SHARD_CLOCK_JUMP -> process.jumpClock(random.nextLong(-MAX_CLOCK_JUMP_NS, MAX_CLOCK_JUMP_NS));
            case SHARD_EMPTY_DISK -> target.eraseDisk();
            case SHARD_OLD_DISK -> {
                target.saveDisk();
                undos.scheduleUndo(4 * durationNs, target::restoreOldDisk);
            }
            case SHARD_DAMAGED_FILE -> damageFile(target);
            case SHARD_FULL_DISK -> {
                ShardDisk disk = target.getDisk();
                if (disk.hasFile(SealedFileNames.SHARD_IDENTITY)) {
                    disk.setCapacityBytes(0);
                    undos.scheduleUndo(durationNs, () -> disk.setCapacityBytes(Long.MAX_VALUE));
                }
            }
            case SHARD_CLONE -> target.startClone();
            case SHARD_DRAIN -> {
                submitCommand(new DrainShard(target.getId(), true));
                undos.scheduleUndo(2 * durationNs, () -> submitCommand(new DrainShard(target.getId(), false)));
            }
            case SHARD_LOSS -> {
                isolateServer(target, MIN_LOSS_NS + durationNs);
                target.eraseDisk();
            }
            case DOMAIN_LOSS -> {
                for (SimulatedShardServer server : cluster.listShards(target.getFailureDomain())) {
                    isolateServer(server, durationNs);
                    if (unreliableServers.contains(server)) {
                        server.eraseDisk();
                    }
                }
            }
            case KILL_OF_ALL_SHARDS -> cluster.getShards().forEach(SimulatedShardServer::kill);
            case ALTERED_FEED -> alterFeed(durationNs);
        }
    }

    /** Half of these faults hit the file on every server, so that only a replay can repair it. */
    private void damageFile(SimulatedShardServer target) {
        List<SliceFileName> names = target.getDisk().listSliceFiles();
        if (names.isEmpty()) {
            return;
        }
        SliceFileName name = scheduler.drawElement(names);
        for (SimulatedShardServer server : random.nextBoolean() ? List.of(target) : unreliableServers) {
            if (server.getDisk().hasFile(name.toString())) {
                server.getDisk().damageFile(name, random.nextBoolean());
            }
        }
    }

    private void isolateServer(SimulatedShardServer server, long durationNs) {
        network.setHostIsolated(server.getHost(), true);
        undos.scheduleUndo(durationNs, () -> network.setHostIsolated(server.getHost(), false));
    }

    private void alterFeed(long durationNs) {
        Alteration alteration = scheduler.drawElement(List.of(Alteration.values()));
        boolean hasMatchingChecks = random.nextBoolean();
        for (SimulatedShardServer server : cluster.getShards()) {
            if (random.nextInt(4) > 0) {
                server.getFeedInterceptor().setAlteration(alteration);
                if (hasMatchingChecks) {
                    server.getFeedInterceptor().dropChangeChecks();
                }
                undos.scheduleUndo(durationNs, () -> server.getFeedInterceptor().setAlteration(null));
            }
        }
    }
}
