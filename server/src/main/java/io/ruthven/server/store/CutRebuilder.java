package io.ruthven.server.store;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowOverlay;
import io.ruthven.runtime.Platform;
import io.ruthven.state.ReplayPipeline;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Recomputes old cuts and marks from a checkpoint and the history after it: one at a time from the disk, and beside that
 * one from the archive, which may be slow. Only the changed rows are in a table; see {@link RowOverlay}.
 */
final class CutRebuilder {
    /** Each reader has one disk read in flight, and a log sync may queue behind all of them. */
    private static final int MAX_READER_COUNT = 3;

    private static final int MAX_SHARD_COUNT = 6;

    private static final long POSITIONS_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

    private final StoreEnvironment environment;
    private final CheckpointFiles checkpointFiles;
    private final Consumer<String> corruptionListener;
    private final RebuildMemory memory;
    private final RebuildQueue localQueue;
    private final RebuildQueue archiveQueue;

    /** The first of the {@code requests}, which belong to the thread of {@code executor}, is in progress. */
    private record RebuildQueue(Executor executor, ReplayPipeline pipeline, Queue<Request<?>> requests) {
        static RebuildQueue startThreads(Platform platform, String name, int readerCount) {
            Executor readers = platform.startLowPriorityPool(name + "-reader", readerCount);
            Executor executor = platform.startLowPriorityPool(name, 1);
            return new RebuildQueue(executor, new ReplayPipeline(readers, executor), new ArrayDeque<>());
        }
    }

    private record Request<T>(
            CheckpointCatalog checkpoints,
            long position,
            CompletableFuture<Long> rowCount,
            Function<Rebuild, CompletableFuture<T>> replay,
            CompletableFuture<T> result) {}

    /** One request in progress, from the state of the checkpoint at {@code basePosition}. */
    private record Rebuild(
            RebuildQueue queue,
            RebuildMemory.Reservation reservation,
            RowOverlay overlay,
            StateMachine base,
            long basePosition) {}

    CutRebuilder(StoreEnvironment environment, CheckpointFiles checkpointFiles, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
        PositionSettings live = environment.positionSettings();
        // Updating a row takes four times as long as computing its delta.
        int shardCount = Math.min(2 * live.shardCount(), MAX_SHARD_COUNT);
        PositionSettings settings = new PositionSettings(shardCount, live.queueCapacity(), live.batchSize());
        // Separate shard workers, so that a replay does not delay the live shards.
        Executor shardWorkers = platform.startLowPriorityPool("replay-shard", shardCount);
        int readerCount = Math.min(live.shardCount(), MAX_READER_COUNT);
        this.environment = environment;
        this.checkpointFiles = checkpointFiles;
        this.corruptionListener = corruptionListener;
        this.memory = new RebuildMemory(() -> new PositionStore(settings, shardWorkers));
        this.localQueue = RebuildQueue.startThreads(platform, "replay", readerCount);
        this.archiveQueue = environment.directory().getArchive() == null
                ? localQueue
                : RebuildQueue.startThreads(platform, "replay-archive", readerCount);
    }

    void setHeapCheck(LongPredicate check) {
        memory.setHeapCheck(check);
    }

    /** Returns whether rebuilding {@code position} may read the archive. */
    boolean needsArchive(LoadedState state, long position) {
        return environment.directory().getArchive() != null
                && position < state.history().getClosedPosition();
    }

    /** Called on the sequencer, once the checkpoints of {@code state} are on disk. */
    CompletableFuture<CutSource> rebuildCut(LoadedState state, long position) {
        CutCatalog cuts = state.stateMachine().getCuts();
        return enqueueRequest(
                state,
                position,
                rebuild -> (cuts.usesFillTime(position)
                                ? rebuild.queue.pipeline.replayToCutWithFillTime(
                                        rebuild.base, state.history(), position)
                                : rebuild.queue.pipeline.replayToCut(rebuild.base, state.history(), position))
                        .thenComposeAsync(changed -> addBaseRows(rebuild, changed), rebuild.queue.executor));
    }

    CompletableFuture<List<RestoreMarks>> rebuildMarks(LoadedState state, long position, String name) {
        return enqueueRequest(
                state,
                position,
                rebuild -> rebuild.queue.pipeline.replayToMarks(rebuild.base, state.history(), position, name));
    }

    private CompletableFuture<CutSource> addBaseRows(Rebuild rebuild, CutSource changed) {
        if (changed.isSharded()) {
            return CompletableFuture.completedFuture(changed);
        }
        changed.discard();
        return rebuild.base
                .getPositions()
                .takeSnapshot()
                .thenApplyAsync(
                        snapshot -> {
                            try (snapshot) {
                                return changed.withRows(readCheckpoint(() -> checkpointFiles.mergeRows(
                                        rebuild.basePosition,
                                        rebuild.overlay,
                                        snapshot,
                                        rebuild.reservation::reserveCut)));
                            }
                        },
                        rebuild.queue.executor);
    }

    private <T> CompletableFuture<T> enqueueRequest(
            LoadedState state, long position, Function<Rebuild, CompletableFuture<T>> replay) {
        RebuildQueue queue = needsArchive(state, position) ? archiveQueue : localQueue;
        StateMachine live = state.stateMachine();
        CutCatalog cuts = live.getCuts();
        // The row count of a sharded cut is that of the shard servers.
        CompletableFuture<Long> rowCount = live.isShardedAt(position)
                ? CompletableFuture.completedFuture(0L)
                : live.getPositions()
                        .takeSnapshot()
                        .thenApplyAsync(snapshot -> estimateRowCount(snapshot, cuts, position), queue.executor);
        Request<T> request =
                new Request<>(live.getCheckpoints(), position, rowCount, replay, new CompletableFuture<>());
        queue.executor.execute(() -> {
            queue.requests.add(request);
            if (queue.requests.size() == 1) {
                startRebuild(queue, request);
            }
        });
        return request.result;
    }

    private static long estimateRowCount(PositionSnapshot liveRows, CutCatalog cuts, long position) {
        try (liveRows) {
            CutInfo cut = cuts.findCut(position);
            return cut != null && cut.isConfirmed() ? cut.rowCount() : liveRows.getRowCount();
        }
    }

    private <T> void startRebuild(RebuildQueue queue, Request<T> request) {
        RebuildMemory.Reservation reservation = memory.createReservation(request.position);
        CompletableFuture<T> rebuild = request.rowCount
                .thenApplyAsync(rowCount -> readBase(queue, request, reservation, rowCount), queue.executor)
                .thenCompose(request.replay);
        var unused = rebuild.whenComplete((result, failure) -> queue.executor.execute(() -> {
            reservation.releaseHeap();
            environment.scheduleTask(POSITIONS_RETENTION_NS, localQueue.executor, reservation::discardTable);
            finishRebuild(queue, request, rebuild);
        }));
    }

    private Rebuild readBase(
            RebuildQueue queue, Request<?> request, RebuildMemory.Reservation reservation, long rowCount) {
        PositionStore table = reservation.allocateTable(rowCount);
        RowOverlay overlay = new RowOverlay(table);
        long position = request.checkpoints.getBaseCheckpoint(request.position);
        StateMachine base =
                readCheckpoint(() -> checkpointFiles.readState(position, new InMemoryFillHistory(), table, () -> {}));
        return new Rebuild(queue, reservation, overlay, base, position);
    }

    private <T> T readCheckpoint(Supplier<T> reader) {
        try {
            return reader.get();
        } catch (CorruptFileException e) {
            // A report from a later task could follow the repair of the file. The history reports its own files.
            corruptionListener.accept(e.getFileName());
            throw e;
        }
    }

    private <T> void finishRebuild(RebuildQueue queue, Request<T> request, CompletableFuture<T> rebuild) {
        queue.requests.remove();
        if (!queue.requests.isEmpty()) {
            startRebuild(queue, queue.requests.element());
        }
        try {
            request.result.complete(rebuild.join());
        } catch (CompletionException e) {
            Throwable cause = e.getCause();
            if (cause instanceof RequestFailedException) {
                request.result.completeExceptionally(cause);
                return;
            }
            if (!(cause instanceof CorruptFileException || cause instanceof HistoryDeletedException)) {
                throw e;
            }
            request.result.completeExceptionally(
                    describeUnavailableCut(request.position, String.valueOf(cause.getMessage())));
        }
    }

    static RequestFailedException describeUnavailableCut(long position, String cause) {
        return new RequestFailedException(
                ErrorCode.UNAVAILABLE, "position " + position + " cannot be rebuilt now: " + cause);
    }
}
