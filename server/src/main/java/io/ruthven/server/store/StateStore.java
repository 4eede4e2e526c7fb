package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.history.DiskFillHistory;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A replica's state on disk. Methods and their callbacks run on the sequencer, unless a method states otherwise. */
public final class StateStore {
    private static final long DISK_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long LOG_END_RECORD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A follower that is further behind downloads a checkpoint, instead of writing each one that the log asks for. */
    private static final int MAX_REPLAYED_CHECKPOINT_COUNT = 8;

    private final StoreEnvironment environment;
    private final SegmentedLog log;
    private final StoreHost host;
    private final CheckpointFiles checkpointFiles;
    private final FileCatalog catalog;
    private final FileRecovery recovery;
    private final FileServer fileServer;
    private final Scrubber scrubber;
    private final CutRebuilder cutRebuilder;
    private final Executor checkpointWriter;
    private @Nullable LoadedState current;
    private List<HistorySegment> retainedSegments = List.of();
    /** The log indexes of the last checkpoints. Each header has them, so they are the same on every replica. */
    private List<Long> recentIndexes = List.of();

    /** Completes once every checkpoint of the current state is on disk, or that state is discarded. */
    private CompletableFuture<Void> checkpointsWritten = CompletableFuture.completedFuture(null);

    private int unwrittenCheckpointCount;
    private int checkpointCount;
    private long checkpointBytes;

    /** The checkpoints up to this number are written without pauses. */
    private volatile int lastExpeditedNumber;

    private volatile long freeBytes;

    /** Blocks briefly to discard the scratch files of the previous process. */
    public StateStore(StoreEnvironment environment, SegmentedLog log, List<FileSource> peers, StoreHost host) {
        VerifiedDirectory directory = environment.directory();
        this.environment = environment;
        this.log = log;
        this.host = host;
        Consumer<String> damageListener = host::onFileDamaged;
        checkpointFiles = new CheckpointFiles(directory, environment.requiredReportCount());
        catalog = new FileCatalog(environment, damageListener);
        catalog.deleteScratchFiles("");
        recovery = new FileRecovery(environment, host, catalog, checkpointFiles, peers, damageListener);
        fileServer = new FileServer(
                directory,
                catalog,
                environment.platform().startWorkerPool("store-server", 2),
                environment.platform().startWorkerPool("store-archive-server", 1),
                recovery::reportCorruption);
        cutRebuilder = new CutRebuilder(environment, checkpointFiles, recovery::reportCorruption);
        checkpointWriter = environment.platform().startWorkerPool("checkpoint-writer", 1);
        scrubber = new Scrubber(environment, log, catalog, host, recovery::reportCorruption);
        scrubber.scheduleSlice();
        checkDisk();
        scheduleLogEndRecord(environment.platform().startWorkerPool("log-end-recorder", 1));
    }

    /** Blocks to read the Raft metadata of each checkpoint on {@code disk} that has a readable header. */
    public static Stream<CheckpointMetadata> readCheckpointMetadata(DataDirectory disk) {
        return disk.listFiles(SealedFileNames.CHECKPOINTS).stream().flatMap(name -> {
            try {
                return Stream.of(new CheckpointFiles(disk, 1)
                        .readHeader(SealedFileNames.parseNumber(name))
                        .metadata());
            } catch (CorruptFileException e) {
                return Stream.empty();
            }
        });
    }

    /**
     * Discards the current state and loads the newest checkpoint whose index is at least {@code minIndex}. Files that
     * are missing, corrupt or too old come from peers; the load retries until they do.
     */
    public void load(long minIndex, Consumer<LoadedState> callback) {
        if (current != null) {
            current.history().close();
            current = null;
        }
        checkpointsWritten.complete(null);
        unwrittenCheckpointCount = 0;
        recovery.requestLoad(Math.max(minIndex, log.getBaseIndex()), log.getBaseIndex(), checkpointWriter, state -> {
            current = state;
            retainedSegments = state.stateMachine().getCheckpoints().getRecentSegments();
            recentIndexes = state.recentIndexes();
            checkpointBytes = state.checkpointBytes();
            callback.accept(state);
            if (state.equals(current)) {
                limitReplay(state.recentIndexes());
            }
        });
    }

    /** Makes later loads wait for a checkpoint at {@code minIndex} or above, on which the peers agree. */
    public void requirePeerCheckpoint(long minIndex, String reason) {
        recovery.requirePeerCheckpoint(new PeerCheckpointNeed(minIndex, reason));
    }

    /** Lets the load in progress accept an older checkpoint. A download that has started continues. */
    public void lowerMinIndex(long minIndex) {
        recovery.setMinLoadIndex(minIndex);
    }

    /**
     * Seals the history at {@code snapshot}, writes the checkpoint and then frees what it supersedes. Takes ownership
     * of {@code snapshot}. {@code callback} receives the checksum, unless a load intervenes.
     */
    public void writeCheckpoint(StateSnapshot snapshot, CheckpointMetadata metadata, Consumer<String> callback) {
        LoadedState state = Objects.requireNonNull(current);
        CompletableFuture<Void> written = new CompletableFuture<>();
        // The history is durable first, so that a checkpoint's file proves that the files it refers to existed.
        CompletableFuture<Void> ready = CompletableFuture.allOf(
                checkpointsWritten, state.history().seal(snapshot.getPosition()), snapshot.whenReady());
        // A load completes only the newest of these futures, which must release the waiters of the earlier ones.
        CompletableFuture<Void> previous = checkpointsWritten;
        var unusedRelease = written.thenRun(() -> previous.complete(null));
        checkpointsWritten = written;
        unwrittenCheckpointCount++;
        expediteCheckpoints();
        int checkpointNumber = ++checkpointCount;
        int version = state.stateMachine().getVersion();
        List<Long> indexes = version > 1 ? addRecentIndex(metadata.index()) : List.of();
        CompletableFuture<Void> catalogWritten = ready.thenCompose(ignored -> new CatalogFiles(
                        environment, recovery::reportCorruption)
                .writeNewCatalog(snapshot, checkpointWriter, createCheckpointPacer(checkpointNumber), written::isDone));
        var unused = catalogWritten.thenRun(() -> checkpointWriter.execute(() -> {
            if (written.isDone()) {
                snapshot.close();
                return;
            }
            CheckpointHeader header =
                    CheckpointHeader.describeSnapshot(metadata, snapshot, version, indexes, environment.directory());
            SealedFileInfo file =
                    checkpointFiles.writeCheckpoint(header, snapshot, createCheckpointPacer(checkpointNumber));
            snapshot.close();
            environment.sequencer().execute(() -> {
                if (state.equals(current)) {
                    releaseSupersededFiles(
                            state.history(),
                            new ColdFileSet(
                                    header,
                                    snapshot.getCheckpoints(),
                                    state.stateMachine().getCuts().getEndOfDayCuts()));
                    unwrittenCheckpointCount--;
                    checkpointBytes = file.size();
                    callback.accept(file.formatChecksum());
                    written.complete(null);
                }
            });
        }));
    }

    /** Reports that the log has confirmed this replica's checksum of the checkpoint at {@code position}. */
    public void confirmCheckpoint(long position) {
        recovery.confirmCheckpoint(position);
    }

    /** Returns the number of snapshots that {@link #writeCheckpoint} still holds for the current state. */
    public int getUnwrittenCheckpointCount() {
        return unwrittenCheckpointCount;
    }

    /** Stops pacing the checkpoints that are unwritten now. */
    public void expediteCheckpoints() {
        lastExpeditedNumber = checkpointCount;
    }

    /** Returns the size of the checkpoint that was written or loaded last. */
    public long getCheckpointBytes() {
        return checkpointBytes;
    }

    /** Recomputes a retained cut. The future fails with a retryable error while a file that it needs is repaired. */
    public CompletableFuture<CutSource> rebuildCut(long position) {
        return rebuildAfterCheckpoints(position, state -> cutRebuilder.rebuildCut(state, position));
    }

    /** Returns whether {@link #rebuildCut} may read the archive, which may be slow. */
    public boolean needsArchive(long position) {
        return current != null && cutRebuilder.needsArchive(current, position);
    }

    /** Like {@link #rebuildCut}, for the commands that load the marks version committed at {@code position}. */
    public CompletableFuture<List<RestoreMarks>> rebuildMarks(long position, String name) {
        return rebuildAfterCheckpoints(position, state -> cutRebuilder.rebuildMarks(state, position, name));
    }

    /** Makes a rebuild fail unless {@code hasFreeBytes} accepts the heap that it needs. Thread-safe. */
    public void setHeapCheck(LongPredicate hasFreeBytes) {
        cutRebuilder.setHeapCheck(hasFreeBytes);
    }

    private <T> CompletableFuture<T> rebuildAfterCheckpoints(
            long position, Function<LoadedState, CompletableFuture<T>> rebuild) {
        LoadedState state = current;
        return checkpointsWritten.thenCompose(ignored -> state != null && state.equals(current)
                ? rebuild.apply(state)
                : CompletableFuture.failedFuture(
                        CutRebuilder.describeUnavailableCut(position, "the state is loading")));
    }

    /** Thread-safe. */
    public void listFiles(Request.ListFiles request, Responder responder) {
        environment.sequencer().execute(() -> fileServer.listFiles(request, host.isBusy(), responder));
    }

    /** Thread-safe. */
    public void fetchFile(Request.FetchFile request, Responder responder) {
        if (request.name().equals(SealedFileNames.MIGRATION_CHECKPOINT)) {
            environment.sequencer().execute(() -> fetchMigrationCheckpoint(request, responder));
        } else {
            fileServer.fetchFile(request, responder);
        }
    }

    private void fetchMigrationCheckpoint(Request.FetchFile request, Responder responder) {
        ShardCatalog shards = current == null ? null : current.stateMachine().findCopyCatalog();
        String name = CheckpointFiles.formatName(
                shards == null ? 0 : shards.getMigration().startPosition());
        fileServer.fetchFile(new Request.FetchFile(name, request.offset(), request.length()), responder);
    }

    /** Identifies the file of a retained checkpoint. The result is empty until that is written. Thread-safe. */
    public CompletableFuture<Optional<SealedFileInfo>> findCheckpointFile(long position) {
        return CompletableFuture.supplyAsync(
                () -> Optional.ofNullable(
                        environment.directory().findExpectedFile(CheckpointFiles.formatName(position))),
                fileServer.executor());
    }

    /** Returns the recently measured free space of the disk. Thread-safe. */
    public long getFreeBytes() {
        return freeBytes;
    }

    /** Thread-safe. */
    public StorageStatus getStorageStatus() {
        return new StorageStatus(
                recovery.getCorruptCount() + (log.hasCorruptSegment() ? 1 : 0),
                recovery.getMissingCount(),
                recovery.getRepairCount(),
                scrubber.getPassAgeSeconds());
    }

    /** Returns what a load or repair is doing or waiting for, or an empty string. Thread-safe. */
    public String getStatusText() {
        return recovery.getStatusText();
    }

    /** Stops pausing once the next checkpoint is due or waiting, because each waiting snapshot pins memory. */
    private IoPacer createCheckpointPacer(int checkpointNumber) {
        IoPacer pacer = environment.createPacer(environment.settings().writePercent());
        return step -> (checkpointNumber > lastExpeditedNumber ? pacer : IoPacer.UNPACED).runStep(step);
    }

    private List<Long> addRecentIndex(long index) {
        recentIndexes = Stream.concat(
                        recentIndexes.stream().skip(recentIndexes.size() > MAX_REPLAYED_CHECKPOINT_COUNT ? 1 : 0),
                        Stream.of(index))
                .toList();
        return recentIndexes;
    }

    private void limitReplay(List<Long> checkpointIndexes) {
        if (checkpointIndexes.size() > MAX_REPLAYED_CHECKPOINT_COUNT) {
            log.discardThrough(checkpointIndexes.get(0));
        }
    }

    private void releaseSupersededFiles(DiskFillHistory history, ColdFileSet coldFiles) {
        CheckpointHeader header = coldFiles.getHeader();
        history.setStoredSegments(coldFiles);
        Set<Long> releasedPositions = new TreeSet<>(List.of(header.position()));
        retainedSegments.forEach(segment -> releasedPositions.add(segment.endPosition()));
        retainedSegments = header.segments();
        retainedSegments.forEach(segment -> releasedPositions.remove(segment.endPosition()));
        releasedPositions.forEach(history::releaseSegment);
        history.setColdSegments(header.getColdBlockCounts().keySet());
        log.compact(header.metadata().index());
        limitReplay(header.listRecentIndexes());
        recovery.retainCheckpoint(coldFiles);
    }

    /** Stops the replica if its files were deleted, because it would go on to acknowledge writes that no start finds. */
    private void checkDisk() {
        log.requireFilesPresent();
        freeBytes = environment.directory().getFreeBytes();
        environment.scheduleTask(DISK_CHECK_INTERVAL_NS, fileServer.executor(), this::checkDisk);
    }

    private void scheduleLogEndRecord(Executor recorder) {
        environment.scheduleTask(LOG_END_RECORD_INTERVAL_NS, recorder, () -> {
            log.recordDurableEnd();
            scheduleLogEndRecord(recorder);
        });
    }
}
