package io.ruthven.simulator.fault;

import io.ruthven.client.ClientSettings;
import io.ruthven.simulator.cluster.SimulatedArchive;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.storage.file.MemoryDirectory;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Injects faults at random times, and restarts replicas that have stopped. Each simulation enables a random subset of the
 * faults, so that rare ones are not always masked by frequent ones.
 */
public final class FaultInjector {
    static final ClientSettings SHORT_LIVED_CLIENT = ClientSettings.DEFAULT.withTimeout(Duration.ofMillis(200));

    private static final long RESTART_INTERVAL_NS = 150_000_000;
    private static final long REQUIRED_FAULT_INTERVAL_NS = 300_000_000;
    private static final long MAX_CLOCK_JUMP_NS = 20_000_000_000L;

    private static final Set<Fault> CLUSTER_FAULTS = EnumSet.of(
            Fault.POWER_LOSS_OF_ALL,
            Fault.IO_ERROR_ON_ALL,
            Fault.MINORITY_PARTITION,
            Fault.RANDOM_PARTITION,
            Fault.CLIENT_PARTITION,
            Fault.UNRELIABLE_FRAMES,
            Fault.CLIENT_RESTART,
            Fault.FORCE_QUORUM);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final Workload workload;
    private final NetworkFaults networkFaults;
    private final DiskFaults diskFaults;
    private final List<Fault> enabledFaults;
    private final long meanIntervalNs;
    private final UndoSchedule undos;
    private boolean running;

    public FaultInjector(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        scheduler = cluster.getScheduler();
        random = cluster.getRandom();
        undos = new UndoSchedule(scheduler);
        networkFaults = new NetworkFaults(cluster, workload);
        diskFaults = new DiskFaults(cluster);
        enabledFaults = Stream.generate(() -> scheduler.drawElement(List.of(Fault.values())))
                .limit(random.nextInt(2, 16))
                .toList();
        meanIntervalNs = 40_000_000L << random.nextInt(4);
    }

    public void start() {
        running = true;
        scheduleFault();
        cluster.getReplicas().forEach(this::superviseReplica);
        cluster.getLearners().forEach(this::superviseReplica);
    }

    /** Also attempts {@code fault} at random times until it is injected or the faults stop. It may need a certain state. */
    public void requireFault(Fault fault) {
        scheduler.scheduleEvent(random.nextLong(REQUIRED_FAULT_INTERVAL_NS), () -> {
            List<SimulatedReplica> targets =
                    fault == Fault.LEARNER_REMOVAL ? cluster.getLearners() : cluster.getReplicas();
            if (running && !tryInjectAndCount(fault, scheduler.drawElement(targets), drawDurationNs())) {
                requireFault(fault);
            }
        });
    }

    /** Ends every fault. Flipped bits stay until a replica finds them, so stopped replicas are still restarted. */
    public void stop() {
        cluster.getTrace().printEvent(() -> "FAULTS END");
        running = false;
        networkFaults.healPartition();
        undos.runPendingUndos();
    }

    private void superviseReplica(SimulatedReplica replica) {
        scheduler.scheduleEvent(scheduler.drawDelayNs(RESTART_INTERVAL_NS), () -> {
            replica.start();
            superviseReplica(replica);
        });
    }

    private void scheduleFault() {
        scheduler.scheduleEvent((long) (random.nextExponential() * meanIntervalNs), () -> {
            if (!running) {
                return;
            }
            Fault fault = scheduler.drawElement(enabledFaults);
            SimulatedReplica anyReplica = scheduler.drawElement(cluster.getReplicas());
            SimulatedReplica target =
                    random.nextInt(3) == 0 ? cluster.findLeader().orElse(anyReplica) : anyReplica;
            long durationNs = drawDurationNs();
            var unused = tryInjectAndCount(fault, target, durationNs);
            diskFaults.takeBackup(anyReplica);
            injectLearnerFault(durationNs);
            scheduleFault();
        });
    }

    private long drawDurationNs() {
        return random.nextLong(50_000_000L << random.nextInt(6));
    }

    private boolean tryInjectAndCount(Fault fault, SimulatedReplica target, long durationNs) {
        cluster.getTrace()
                .printEvent(
                        () -> "FAULT " + fault + " at " + target.getHost() + " for " + durationNs / 1_000_000 + " ms");
        boolean isInjected = tryInjectFault(fault, target, durationNs);
        if (isInjected) {
            cluster.getTrace().countEvent(fault);
        }
        return isInjected;
    }

    /** Learners get faults of their own, so that they do not dilute those of the voters. */
    private void injectLearnerFault(long durationNs) {
        Fault fault = cluster.getLearners().isEmpty() ? null : scheduler.drawElement(enabledFaults);
        if (fault != null && !CLUSTER_FAULTS.contains(fault)) {
            SimulatedReplica learner = scheduler.drawElement(cluster.getLearners());
            var unused = tryInjectAndCount(fault, learner, durationNs);
            diskFaults.takeBackup(learner);
        }
    }

    private boolean removeLearner(SimulatedReplica target, long durationNs) {
        if (target.isLearner()) {
            cluster.setLearnerRegistered(target.getId(), false);
            undos.scheduleUndo(4 * durationNs, () -> cluster.setLearnerRegistered(target.getId(), true));
        }
        return target.isLearner();
    }

    private boolean tryInjectFault(Fault fault, SimulatedReplica target, long durationNs) {
        SimulatedProcess process = target.getProcess();
        boolean injected = true;
        switch (fault) {
            case KILL -> target.kill();
            case POWER_LOSS -> target.losePower();
            case POWER_LOSS_OF_ALL -> cluster.getReplicas().forEach(SimulatedReplica::losePower);
            case PAUSE -> pauseProcess(drawProcess(target), durationNs);
            case THREAD_STALL -> scheduler.drawElement(process.getThreads()).stallFor(durationNs);
            case BLOCKED_FSYNC -> process.stallThreads("log", durationNs);
            case SLOW_DISK -> throttleThreads(process, "log", 2 * durationNs);
            case SLOW_CPU -> throttleThreads(process, "sequencer", 2 * durationNs);
            case SLOW_LINK -> limitBandwidth(target.getHost(), 2 * durationNs);
            case CLOCK_JUMP -> drawProcess(target).jumpClock(random.nextLong(-MAX_CLOCK_JUMP_NS, MAX_CLOCK_JUMP_NS));
            case CLOCK_STEP -> drawProcess(target).stepWallClock(Duration.ofDays(random.nextInt(-400, 400)));
            case MINORITY_PARTITION -> injected = networkFaults.isolateMinority(target, durationNs);
            case ONE_WAY_PARTITION -> networkFaults.blockOneDirection(target, durationNs);
            case RANDOM_PARTITION -> networkFaults.blockRandomLinks(durationNs);
            case CLIENT_PARTITION ->
                networkFaults.separateFromClients(cluster.findLeader().orElse(target), durationNs);
            case CONNECTION_RESET -> process.resetRandomConnections();
            case UNRELIABLE_FRAMES -> makeFramesUnreliable(durationNs);
            case IO_ERROR -> failDisk(target.getDisk(), durationNs);
            case IO_ERROR_ON_ALL -> cluster.getReplicas().forEach(replica -> failDisk(replica.getDisk(), durationNs));
            case FULL_DISK -> fillDisk(target.getDisk(), durationNs);
            case FULL_MEMORY -> fillMemory(target, durationNs);
            case OLD_DISK -> injected = diskFaults.restoreBackup(target);
            case EMPTY_DISK -> injected = diskFaults.eraseDisk(target);
            case BIT_FLIP -> injected = diskFaults.flipRandomBit(target, "");
            case BIT_FLIP_BEFORE_REPLAY -> injected = diskFaults.flipLogBitBeforeReplay(target);
            case MISDIRECTED_BLOCK -> injected = diskFaults.misdirectBlock(target);
            case STALE_BLOCK -> injected = diskFaults.revertBlock(target);
            case UNREADABLE_BLOCK -> injected = diskFaults.makeBlockUnreadable(target);
            case MISSING_FILE -> injected = diskFaults.deleteRandomFile(target);
            case ARCHIVE_OUTAGE ->
                injected =
                        scheduleUndoIfPresent(durationNs, cluster.findArchive().map(SimulatedArchive::startOutage));
            case ARCHIVE_DAMAGE ->
                injected =
                        scheduleUndoIfPresent(durationNs, cluster.findArchive().flatMap(diskFaults::damageArchive));
            case CLIENT_RESTART -> workload.restartRandomClient();
            case LEADERSHIP_TRANSFER -> transferLeadership(target);
            case LEARNER_REMOVAL -> injected = removeLearner(target, durationNs);
            case FORCE_QUORUM -> injected = diskFaults.forceQuorum();
        }
        return injected;
    }

    private SimulatedProcess drawProcess(SimulatedReplica target) {
        return random.nextInt(5) == 0
                ? scheduler.drawElement(workload.getClients()).getProcess()
                : target.getProcess();
    }

    private void pauseProcess(SimulatedProcess process, long durationNs) {
        process.setPaused(true);
        undos.scheduleUndo(durationNs, () -> process.setPaused(false));
    }

    private void throttleThreads(SimulatedProcess process, String namePrefix, long durationNs) {
        process.throttleThreads(namePrefix, random.nextLong(150_000_000));
        undos.scheduleUndo(durationNs, () -> process.throttleThreads(namePrefix, 0));
    }

    private void limitBandwidth(String host, long durationNs) {
        cluster.getNetwork().limitBandwidth(host, 20_000L << random.nextInt(4));
        undos.scheduleUndo(durationNs, () -> cluster.getNetwork().removeBandwidthLimit(host));
    }

    private void makeFramesUnreliable(long durationNs) {
        cluster.getNetwork().setInterceptor(new UnreliableFrames(scheduler));
        undos.scheduleUndo(durationNs, () -> cluster.getNetwork().setInterceptor(FrameInterceptor.NONE));
    }

    /** Stops the replica between two arbitrary file operations, which a kill between two tasks cannot do. */
    private void failDisk(MemoryDirectory disk, long durationNs) {
        disk.failAfterMutations(random.nextInt(60));
        undos.scheduleUndo(durationNs, disk::clearFailure);
    }

    private void fillDisk(MemoryDirectory disk, long durationNs) {
        long usedBytes = disk.listAllFiles().stream()
                .mapToLong(name -> disk.openFile(name).getSize())
                .sum();
        disk.setCapacityBytes(usedBytes + random.nextInt(4096 << random.nextInt(8)));
        undos.scheduleUndo(durationNs, () -> disk.setCapacityBytes(1L << 40));
    }

    private void fillMemory(SimulatedReplica target, long durationNs) {
        target.setMemoryLow(true);
        undos.scheduleUndo(durationNs, () -> target.setMemoryLow(false));
    }

    private void transferLeadership(SimulatedReplica target) {
        var unused = scheduler
                .drawElement(workload.getClients())
                .callAsOperator(client -> client.transferLeadership(target.getId()));
    }

    private boolean scheduleUndoIfPresent(long delayNs, Optional<Runnable> undo) {
        undo.ifPresent(action -> undos.scheduleUndo(delayNs, action));
        return undo.isPresent();
    }
}
