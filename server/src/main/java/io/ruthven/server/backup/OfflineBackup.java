package io.ruthven.server.backup;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.LoadedState;
import io.ruthven.server.store.StateStore;
import io.ruthven.server.store.StoreEnvironment;
import io.ruthven.server.store.StoreHost;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceStatuses;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a backup from the disk of one stopped replica: it copies the newest complete checkpoint, applies every later
 * entry of the log, committed or not, and writes a checkpoint. It does not modify that disk. Runs on the sequencer of a
 * platform of its own, which the caller closes afterwards.
 */
public final class OfflineBackup {
    /** Supplies the rows of a sharded cluster, which no voter's disk has. */
    @FunctionalInterface
    public interface SliceSource {
        /** Refuses a sharded cluster that has any slice file. */
        SliceSource NONE = (retained, onOmitted) -> {
            if (retained.checkpoints().stream()
                    .anyMatch(checkpoint -> !checkpoint.files().isEmpty())) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION, "the backup of a sharded cluster also needs its slice files");
            }
        };

        /**
         * Blocks to copy the {@code retained} files into the backup, or throws {@link RequestFailedException}.
         *
         * @param onOmitted receives the position and the slice of each file that is left to the restored cluster
         */
        void copyFiles(RetainedSlices retained, BiConsumer<Long, Integer> onOmitted);
    }

    /**
     * A stopped replica's disk, the log on that disk, and the archive of its cold files.
     *
     * @param omitsMissingHistory whether the backup deletes its closed history through the last cold file that is unreadable
     * @param unitChangeResults as in {@link StoreSettings}
     */
    public record Source(
            DataDirectory disk,
            LogReader log,
            @Nullable Archive archive,
            boolean omitsMissingHistory,
            Map<Integer, Status> unitChangeResults,
            SliceSource slices) {
        public Source(
                DataDirectory disk,
                LogReader log,
                @Nullable Archive archive,
                boolean omitsMissingHistory,
                Map<Integer, Status> unitChangeResults) {
            this(disk, log, archive, omitsMissingHistory, unitChangeResults, SliceSource.NONE);
        }

        public Source(DataDirectory disk, LogReader log, @Nullable Archive archive) {
            this(disk, log, archive, false, Map.of());
        }
    }

    /** Small, for the heap of a command-line tool. */
    private static final HistorySettings HISTORY_SETTINGS = new HistorySettings(16 << 20, 1 << 20, 1 << 20);

    private final Platform platform;
    private final EventLoop loop;
    private final DataDirectory target;
    private final LogReader log;

    /** Runs between the replay and the last checkpoint. */
    private final Consumer<StateMachine> finalStep;

    private final CompletableFuture<Long> result = new CompletableFuture<>();

    private OfflineBackup(Platform platform, LogReader log, DataDirectory target, Consumer<StateMachine> finalStep) {
        this.platform = platform;
        this.finalStep = finalStep;
        this.log = log;
        this.target = target;
        loop = platform.startEventLoop("sequencer", 0);
    }

    /**
     * Blocks to copy the files, and returns the future position of the backup's checkpoint.
     *
     * @throws CorruptFileException if a file is damaged and the log cannot regenerate it
     */
    public static CompletableFuture<Long> startBackup(
            Platform platform, Source source, DataDirectory target, Consumer<String> progressListener) {
        LogReader log = source.log;
        HardState hardState = log.getHardState();
        if (hardState == null) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION, "the data directory has no readable log/hard-state");
        }
        Consumer<StateMachine> deletion = state -> {};
        try {
            copyNewestCheckpoint(source, target, progressListener);
        } catch (CorruptFileException failure) {
            deletion = copyWithoutMissingHistory(source, target, progressListener, failure);
        }
        progressListener.accept("replaying the log up to index " + log.getLastIndex());
        OfflineBackup backup =
                new OfflineBackup(platform, log, target, deletion.andThen(state -> copySlices(state, source.slices)));
        backup.loop.execute(() -> backup.loadState(hardState.voterIds().size() == 1 ? 1 : 2, source.unitChangeResults));
        return backup.result;
    }

    private static void copySlices(StateMachine state, SliceSource slices) {
        ShardCatalog shards = state.findShardCatalog();
        if (shards != null) {
            slices.copyFiles(
                    SliceStatuses.listRetainedSlices(shards, state.getLog()), shards.getDurability()::forgetFile);
        }
    }

    private static void copyNewestCheckpoint(Source source, DataDirectory target, Consumer<String> progressListener) {
        LogReader log = source.log;
        List<CorruptFileException> failures = new ArrayList<>();
        for (long position : listCheckpoints(source)) {
            try {
                Backup checkpoint = new Backup(source.disk, position, progressListener);
                if (checkpoint.readMetadata().index() < log.getBaseIndex()) {
                    break;
                }
                Backup.deleteFilesExcept(target, Set.of());
                checkpoint.copyFiles(target, source.archive);
                return;
            } catch (CorruptFileException e) {
                failures.add(e);
                if (!isReachedByLog(source, position)) {
                    throw e;
                }
            }
        }
        if (log.getBaseIndex() > 0 || (log.getLastIndex() == 0 && !failures.isEmpty())) {
            throw failures.isEmpty()
                    ? new CorruptFileException(
                            SealedFileNames.CHECKPOINTS,
                            "has no checkpoint at or above log index " + log.getBaseIndex())
                    : failures.get(0);
        }
        Backup.deleteFilesExcept(target, Set.of());
    }

    /** Copies the newest checkpoint with the cold files that are readable. Returns the step that deletes the rest. */
    private static Consumer<StateMachine> copyWithoutMissingHistory(
            Source source, DataDirectory target, Consumer<String> progressListener, CorruptFileException firstFailure) {
        long position = listCheckpoints(source).stream().findFirst().orElseThrow(() -> firstFailure);
        Backup checkpoint = new Backup(source.disk, position, progressListener);
        if (checkpoint.readMetadata().index() < source.log.getBaseIndex()) {
            throw firstFailure;
        }
        List<CorruptFileException> failures = new ArrayList<>();
        Backup.deleteFilesExcept(target, Set.of());
        checkpoint.copyFiles(target, source.archive, failures::add);
        MissingHistory missing = new MissingHistory(checkpoint.listFiles(), failures);
        return state -> {
            if (!missing.isRetainedBy(state)) {
                return;
            }
            if (!source.omitsMissingHistory) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        failures.get(0).getMessage()
                                + ". It holds closed history: check --archive-directory, copy the file from an earlier backup,"
                                + " or, if that history was deleted or is lost, pass --omit-missing-history");
            }
            missing.listCuts(state).forEach(cut -> progressListener.accept("omitting the end-of-day cut " + cut));
            missing.deleteHistory(state);
            progressListener.accept(
                    "omitting closed history and intraday cuts before position " + state.getOldestPosition());
        };
    }

    /** Returns whether a replay from an earlier checkpoint can reach the one at {@code position}. */
    private static boolean isReachedByLog(Source source, long position) {
        try {
            return source.log.continuesFrom(new Backup(source.disk, position, step -> {}).readMetadata());
        } catch (CorruptFileException unreadableHeader) {
            return source.log.getCorruption() == null;
        }
    }

    /** Returns their positions in descending order. */
    private static List<Long> listCheckpoints(Source source) {
        return source.disk.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .map(SealedFileNames::parseNumber)
                .filter(position -> position > 0)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private void loadState(int requiredReportCount, Map<Integer, Status> unitChangeResults) {
        Executor inline = Runnable::run;
        // The store compacts its log, so it gets an empty one.
        SegmentedLog emptyLog = SegmentedLog.open(
                new MemoryDirectory(0),
                LogSettings.TINY,
                new LogExecutors(inline, inline, inline, inline),
                IoPacer.UNPACED);
        StoreEnvironment environment = new StoreEnvironment(
                platform,
                loop,
                Backup.createVerifiedView(target),
                StoreSettings.DEFAULT
                        .withScrubIntervalNs(TimeUnit.DAYS.toNanos(365))
                        .withUnitChangeResults(unitChangeResults),
                HISTORY_SETTINGS,
                PositionSettings.createDefault(1),
                platform.startWorkerPool("shard", 1),
                requiredReportCount);
        StateStore store = new StateStore(environment, emptyLog, List.of(), new Host());
        store.load(0, state -> new Replay(store, state).applyEntries());
    }

    /** Applies the log to one loaded state. */
    private final class Replay implements StateListener {
        private static final long BACKLOG_POLL_INTERVAL_NS = 1_000_000;

        private final StateStore store;
        private final LoadedState state;
        private final long lastIndex;
        private CheckpointMetadata applied;
        private long finalPosition;

        Replay(StateStore store, LoadedState state) {
            this.store = store;
            this.state = state;
            applied = state.metadata();
            // Otherwise the replica stopped after it had installed a checkpoint and before it had reset its log.
            lastIndex = log.continuesFrom(applied) ? log.getLastIndex() : applied.index();
            state.stateMachine().setListener(this);
        }

        void applyEntries() {
            if (state.history().isBacklogged() || store.getUnwrittenCheckpointCount() > 0) {
                loop.schedule(BACKLOG_POLL_INTERVAL_NS, this::applyEntries);
            } else if (applied.index() < lastIndex) {
                log.readEntries(applied.index() + 1).forEach(this::applyEntry);
                loop.execute(this::applyEntries);
            } else if (state.stateMachine().getClusterId() == null) {
                result.completeExceptionally(new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION, "the data directory holds no data of a cluster"));
            } else {
                try {
                    applyFinalCommands();
                } catch (RequestFailedException e) {
                    result.completeExceptionally(e);
                }
            }
        }

        private void applyFinalCommands() {
            finalStep.accept(state.stateMachine());
            finalPosition = state.stateMachine().getPosition() + 1;
            applyEntry(new LogEntry(
                    lastIndex + 1, applied.term(), EntryType.COMMAND, EntryPayload.encodeInternal(new Checkpoint())));
        }

        @Override
        public void onUndecodableCommand(long position) {
            throw new UnsupportedOperationException("the command at position " + position + " needs a newer release");
        }

        @Override
        public void onCheckpoint(StateSnapshot snapshot) {
            long position = snapshot.getPosition();
            store.writeCheckpoint(snapshot, applied, checksum -> {
                if (position == finalPosition) {
                    result.complete(position);
                }
            });
        }

        private void applyEntry(LogEntry entry) {
            applied = applied.advanceTo(entry);
            if (entry.type() == EntryType.COMMAND) {
                EntryPayload.beginEntry(state.stateMachine(), entry);
                EntryPayload.readSections(
                        entry.payload(),
                        (buffer, offset, length, principal) -> state.stateMachine()
                                .apply(buffer, offset, length, principal, (status, position, reason) -> {}));
            }
        }
    }

    /** Nothing can repair the copy, so damage to it fails the backup. */
    private final class Host implements StoreHost {
        @Override
        public void onFileDamaged(String name) {
            reloadState();
        }

        @Override
        public void reloadState() {
            result.completeExceptionally(new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION, "a file in the output directory fails its checksum"));
        }

        @Override
        public void requestCheckpoint() {}

        @Override
        public boolean isBusy() {
            return false;
        }
    }
}
