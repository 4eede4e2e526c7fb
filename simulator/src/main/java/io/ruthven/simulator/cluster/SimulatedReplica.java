package io.ruthven.simulator.cluster;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftRole;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.consensus.VoterState;
import io.ruthven.server.Replica;
import io.ruthven.server.sequencer.apply.HeapBudget;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, and the successive processes of the replica that uses it. */
public final class SimulatedReplica {
    /** Phrases of the operator's log that identify a recovery path. */
    private static final Map<String, Counter> COUNTERS_BY_PHRASE = new TreeMap<>(Map.of(
            "ACTIVE: resumed",
            Counter.RESUMED_AFTER_PROCESS_RESTART,
            "has heard no majority",
            Counter.LEADER_SUSPECTED_AS_UNANSWERED,
            "no quorum responded",
            Counter.LEADER_LOST_QUORUM,
            "no log write completed",
            Counter.LEADER_RESIGNED_FOR_DISK,
            "transferred leadership",
            Counter.LEADERSHIP_TRANSFERRED,
            "; left replica",
            Counter.LEARNER_LEFT_SOURCE,
            "LEARNER: caught up",
            Counter.LEARNER_CAUGHT_UP,
            "forced a quorum",
            Counter.QUORUM_FORCED));

    private final SimulatedCluster cluster;
    private final Trace trace;
    private final int id;
    private String versionRefusal = "";
    private int maxStateMachineVersion = StateMachine.VERSION;
    private final List<CorruptBlock> corruptBlocks = new ArrayList<>();

    private MemoryDirectory disk;
    private ByteBuffer resumeMemory;
    private SimulatedProcess process;
    private @Nullable RaftStatus status;

    /** What to count once the replica has recovered from its bad disk; null while the disk is trusted. */
    private @Nullable Counter pendingRecovery;

    private boolean isRetired;
    private boolean damageDetected;
    private long appliedIndex;

    private @Nullable Replica replica;

    /** How often the current process may still reload an earlier state: once for each corrupt block outside the log. */
    private long allowedReloadCount;

    SimulatedReplica(SimulatedCluster cluster, int id) {
        this.cluster = cluster;
        this.trace = cluster.getTrace();
        this.id = id;
        resumeMemory = createResumeMemory();
        disk = new MemoryDirectory(cluster.getRandom().nextLong());
        startProcess();
    }

    static String formatHost(int id) {
        return "replica-" + id;
    }

    public int getId() {
        return id;
    }

    public boolean isLearner() {
        return cluster.getLearners().contains(this);
    }

    /** Returns the replica that feeds this learner, or 0. */
    public int getSourceId() {
        return process.isRunning() && replica != null ? replica.getSourceId() : 0;
    }

    public String getHost() {
        return formatHost(id);
    }

    public MemoryDirectory getDisk() {
        return disk;
    }

    /** Returns the running process, or else the last one. */
    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns why a process last stopped at a version above its own, or an empty string. */
    public String getVersionRefusal() {
        return versionRefusal;
    }

    public boolean isActive() {
        return process.isRunning()
                && status != null
                && (status.voterState() == VoterState.ACTIVE || (status.serving() && isLearner()));
    }

    /** Returns whether the replica is ACTIVE and repairs no file. */
    public boolean isHealthy() {
        return isActive()
                && status != null
                && !status.damaged()
                && replica != null
                && replica.getStorageStatus().isComplete();
    }

    /** Returns the term that this replica believes it leads, or 0. */
    public long getLeaderTerm() {
        return process.isRunning() && status != null && status.role() == RaftRole.LEADER ? status.term() : 0;
    }

    /** Returns whether the disk is old, empty or corrupt and the replica has not recovered from that. */
    public boolean hasBadDisk() {
        updateDiskCondition();
        return pendingRecovery != null;
    }

    /** Returns whether injected corruption remains at most in unused blocks of the log and in scratch files. */
    boolean isRepaired() {
        return !hasBadDisk()
                || (isHealthy()
                        && disk.listAllFiles().stream()
                                .filter(this::isCorruptFile)
                                .allMatch(name -> name.startsWith("log/0") || name.startsWith(MemoryDirectory.SCRATCH))
                        && isLogIntact());
    }

    /** The scrub reads the open history segment and its index only after a checkpoint has sealed them. */
    boolean hasCorruptUnsealedFile() {
        return disk.listFiles(MemoryDirectory.SCRATCH).stream()
                .filter(name -> name.startsWith("scratch/history") || name.startsWith("scratch/index"))
                .anyMatch(this::isCorruptFile);
    }

    /** A corrupt last batch looks like a torn write, so only the missing entries reveal it. */
    private boolean isLogIntact() {
        LogReader log = new LogReader(disk.copyImage());
        return log.getCorruption() == null && log.getLastIndex() >= appliedIndex;
    }

    /** Starts a process, unless one is running. */
    public void start() {
        if (!process.isRunning() && !isRetired) {
            startProcess();
        }
    }

    void retire() {
        isRetired = true;
        kill();
    }

    /** Tells the running process whether its heap is nearly full. */
    public void setMemoryLow(boolean isLow) {
        if (replica != null) {
            replica.setMemoryLow(isLow);
        }
    }

    /** Limits the growth of the rows in the running process. */
    public void setHeapBudget(HeapBudget budget) {
        if (replica != null) {
            cluster.getLogChecker().recordHeapLimit();
            replica.setHeapBudget(budget);
        }
    }

    /** Kills the process. Its unsynced writes stay in the page cache. */
    public void kill() {
        process.close();
    }

    public void restart() {
        kill();
        start();
    }

    /** Restarts as a release that supports state machine versions up to {@code version}. */
    public void restartWithVersion(int version) {
        maxStateMachineVersion = version;
        restart();
    }

    /** Stops the machine without closing its connections, and drops or tears its unsynced writes. */
    public void losePower() {
        process.losePower();
        resumeMemory = createResumeMemory();
        if (disk.losePower()) {
            trace.countEvent(Counter.UNSYNCED_WRITE_TORN);
        }
    }

    /** Kills the process and installs a copy of {@code backup}, which comes from {@link MemoryDirectory#copyImage}. */
    public void restoreDisk(MemoryDirectory backup) {
        replaceDisk(backup.copyImage(), Counter.REJOINED_WITH_OLD_DISK);
    }

    /** Kills the process and installs an empty disk. */
    public void eraseDisk() {
        replaceDisk(new MemoryDirectory(cluster.getRandom().nextLong()), Counter.REJOINED_WITH_EMPTY_DISK);
    }

    /** Lets the current process go back to an earlier checkpoint once, which otherwise fails the simulation. */
    public void allowReload() {
        allowedReloadCount++;
    }

    public void flipBit(String fileName, long bitIndex) {
        trace.printEvent(() -> "flipping bit " + bitIndex + " of " + fileName + " on " + getHost());
        disk.flipBit(fileName, bitIndex);
        recordCorruption(fileName, bitIndex / Byte.SIZE / DataFile.BLOCK_BYTES);
    }

    public boolean isBlockCorrupt(String fileName, int blockIndex) {
        return corruptBlocks.stream()
                .anyMatch(block ->
                        block.offset() == (long) blockIndex * DataFile.BLOCK_BYTES && block.isPresent(disk, fileName));
    }

    /** Does {@link MemoryDirectory#replaceBlock}. */
    public void replaceBlock(String fileName, int blockIndex, byte @Nullable [] contents) {
        trace.printEvent(() -> "replacing block " + blockIndex + " of " + fileName + " on " + getHost());
        disk.replaceBlock(fileName, blockIndex, contents);
        recordCorruption(fileName, blockIndex);
    }

    /** Kills the process and deletes one of its files. */
    public void deleteFile(String fileName) {
        trace.printEvent(() -> "deleting " + fileName + " on " + getHost());
        kill();
        disk.clearFailure();
        disk.deleteFile(fileName);
        expectRepair(fileName);
    }

    private void recordCorruption(String fileName, long blockIndex) {
        corruptBlocks.add(new CorruptBlock(disk.openFile(fileName), blockIndex * DataFile.BLOCK_BYTES));
        if (!fileName.startsWith("log/")) {
            allowReload();
        }
        expectRepair(fileName);
    }

    private boolean isCorruptFile(String name) {
        return corruptBlocks.stream().anyMatch(block -> block.isPresent(disk, name));
    }

    private void expectRepair(String fileName) {
        if (pendingRecovery == null) {
            pendingRecovery = fileName.startsWith("log/")
                    ? Counter.LOG_CORRUPTION_REPAIRED
                    : Counter.SEALED_FILE_CORRUPTION_REPAIRED;
            damageDetected = false;
        }
    }

    @Override
    public String toString() {
        return getHost() + (process.isRunning() ? " last reported " + status : " is down");
    }

    private ByteBuffer createResumeMemory() {
        return ResumeRecord.setLocation(ByteBuffer.allocate(ResumeRecord.SIZE_BYTES), new UUID(0, id));
    }

    private void startProcess() {
        trace.printEvent(() -> "starting " + getHost() + " with " + disk.listAllFiles());
        status = null;
        replica = null;
        appliedIndex = RaftNode.NO_INDEX;
        allowedReloadCount = corruptBlocks.stream()
                .filter(block -> disk.listFiles("log").stream().noneMatch(name -> block.isPresent(disk, name)))
                .count();
        process = new SimulatedProcess(cluster.getNetwork(), getHost(), this::onFatalError);
        try {
            replica = new Replica(
                    id,
                    cluster.createConfig(getHost()),
                    cluster.createSettings().withMaxStateMachineVersion(maxStateMachineVersion),
                    process,
                    disk,
                    resumeMemory,
                    cluster::getPrincipals,
                    new Observer());
        } catch (RuntimeException failure) {
            onFatalError(failure);
            process.close();
        }
    }

    private void replaceDisk(MemoryDirectory replacement, Counter recovery) {
        kill();
        disk = replacement;
        corruptBlocks.clear();
        pendingRecovery = recovery;
        damageDetected = true;
    }

    void updateDiskCondition() {
        if (pendingRecovery == null || !isHealthy()) {
            return;
        }
        corruptBlocks.removeIf(block -> !block.isPresent(disk));
        if (corruptBlocks.isEmpty()) {
            if (damageDetected) {
                trace.countEvent(pendingRecovery);
            }
            pendingRecovery = null;
        }
    }

    /** A replica may stop only for an injected I/O error, which can be the start of a power loss, or a corrupt log. */
    private void onFatalError(RuntimeException failure) {
        trace.printEvent(() -> getHost() + " halts: " + failure);
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CorruptFileException corrupt
                    && corrupt.getFileName().startsWith("log/")
                    && !corruptBlocks.isEmpty()) {
                trace.countEvent(Counter.HALTED_ON_CORRUPT_LOG);
                return;
            }
            if (String.valueOf(cause.getMessage()).contains("server.max_state_machine_version")
                    && maxStateMachineVersion < StateMachine.VERSION
                    && !cluster.getModel().isVersion1()) {
                versionRefusal = String.valueOf(cause.getMessage());
                return;
            }
            if (cause instanceof IOException
                    && String.valueOf(cause.getMessage()).endsWith("(injected)")) {
                trace.countEvent(Counter.HALTED_ON_IO_ERROR);
                if (cluster.getRandom().nextBoolean()) {
                    losePower();
                }
                return;
            }
        }
        throw new AssertionError("a replica crashed: " + failure, failure);
    }

    /** Watches one incarnation. */
    private final class Observer implements ReplicaListener {
        private final Set<Long> skippedPositions = new HashSet<>();

        @Override
        public void onCommandSkipped(long position) {
            skippedPositions.add(position);
        }

        @Override
        public void onEntryApplied(LogEntry entry, long position) {
            if (entry.index() != ++appliedIndex) {
                throw new AssertionError(getHost() + " applied index " + entry.index() + "; expected " + appliedIndex);
            }
            // Before its first status, a replica can only replay entries that it knows to be committed.
            if (isLearner() || status == null) {
                cluster.getLogChecker().checkLearnedEntry(entry);
            }
            cluster.getLogChecker()
                    .checkAppliedEntry(
                            id, status == null ? entry.term() : status.term(), entry, position, skippedPositions);
            skippedPositions.removeIf(skipped -> skipped <= position);
        }

        @Override
        public void onCheckpointLoaded(CheckpointMetadata checkpoint) {
            if (checkpoint.index() < appliedIndex && --allowedReloadCount < 0) {
                throw new AssertionError(getHost() + " went back from index " + appliedIndex + " to " + checkpoint);
            }
            if (checkpoint.index() > 0) {
                cluster.getLogChecker().checkCheckpoint(checkpoint);
                trace.countEvent(
                        appliedIndex == RaftNode.NO_INDEX
                                ? Counter.CHECKPOINT_LOADED_AT_START
                                : Counter.CHECKPOINT_LOADED_WHILE_RUNNING);
            }
            appliedIndex = checkpoint.index();
        }

        @Override
        public void onFileDamaged(String name) {
            boolean isDamaged = disk.hasFile(name)
                    ? isCorruptFile(name)
                    : pendingRecovery != null
                            || cluster.findArchive()
                                    .filter(SimulatedArchive::hasDamagedBlock)
                                    .isPresent();
            if (!isDamaged) {
                throw new AssertionError("the intact file " + name + " of " + getHost() + " is reported as damaged");
            }
            damageDetected = true;
            if (isActive()) {
                trace.countEvent(Counter.CORRUPTION_FOUND_WHILE_ACTIVE);
            }
        }

        @Override
        public void onStatusChanged(RaftStatus newStatus, String description) {
            boolean wasActive = isActive();

            status = newStatus;
            damageDetected |= newStatus.damaged();
            cluster.getLogChecker().checkStatus(newStatus);
            if (newStatus.role() == RaftRole.LEADER) {
                cluster.getRoster().onLeaderEvent(description);
            }
            if (newStatus.damaged() && pendingRecovery == null && cluster.isBootstrapped()) {
                throw new AssertionError("an intact disk is marked damaged: " + getHost() + ": " + description);
            }
            if (!wasActive && isActive() && pendingRecovery == null && cluster.isBootstrapped()) {
                trace.countEvent(Counter.REJOINED_WITH_INTACT_DISK);
            }
            COUNTERS_BY_PHRASE.forEach((phrase, counter) -> {
                if (description.contains(phrase)) {
                    trace.countEvent(counter);
                }
            });
            updateDiskCondition();
        }
    }
}
