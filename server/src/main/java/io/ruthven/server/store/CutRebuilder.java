package io.ruthven.server.store;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.ReplayPipeline;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionSnapshot;
import io.ruthven.state.position.PositionStore;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recomputes old cuts and marks, one at a time, from a checkpoint and the history after it. */
final class CutRebuilder {
    /** Each reader has one disk read in flight, and a log sync may queue behind all of them. */
    private static final int MAX_READER_COUNT = 3;

    private static final int MAX_SHARD_COUNT = 6;
    private static final int MAX_REACHED_ROW_COUNTS = 32;

    private static final long POSITIONS_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

    // The upper ends of the ranges in docs/sizing.md.
    private static final int TABLE_BYTES_PER_ROW = 66;
    private static final int CUT_BYTES_PER_ROW = 12;

    private final StoreEnvironment environment;
    private final CheckpointFiles checkpointFiles;
    private final Supplier<PositionStore> positionsFactory;
    private final Executor executor;
    private final ReplayPipeline pipeline;
    private final Consumer<String> corruptionListener;

    /** The first element is in progress. Belongs to the thread of {@link #executor}. */
    private final Queue<Request<?>> requests = new ArrayDeque<>();

    /** Kept for the next rebuild, because the page faults of a new table would delay every thread that allocates. */
    private @Nullable PositionStore positions;

    /** The row counts that the latest rebuilds reached beyond their estimates, by position, so that a repeat is refused at once. */
    private final Map<Long, Long> reachedRowCounts = new LinkedHashMap<>();

    private long startedCount;

    private long allocatedRowCount;
    private volatile LongPredicate hasFreeBytes = byteCount -> true;

    private record Request<T>(
            CheckpointCatalog checkpoints,
            long position,
            CompletableFuture<Long> rowCount,
            Function<StateMachine, CompletableFuture<T>> replay,
            CompletableFuture<T> result) {}

    CutRebuilder(StoreEnvironment environment, CheckpointFiles checkpointFiles, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
        PositionSettings live = environment.positionSettings();
        // Updating a row takes four times as long as computing its delta.
        int shardCount = Math.min(2 * live.shardCount(), MAX_SHARD_COUNT);
        PositionSettings settings = new PositionSettings(shardCount, live.queueCapacity(), live.batchSize());
        // Separate shard workers, so that a replay does not delay the live shards.
        Executor shardWorkers = platform.startLowPriorityPool("replay-shard", shardCount);
        Executor readers =
                platform.startLowPriorityPool("replay-reader", Math.min(live.shardCount(), MAX_READER_COUNT));
        this.environment = environment;
        this.checkpointFiles = checkpointFiles;
        this.positionsFactory = () -> new PositionStore(settings, shardWorkers);
        this.executor = platform.startLowPriorityPool("replay", 1);
        this.pipeline = new ReplayPipeline(readers, executor);
        this.corruptionListener = corruptionListener;
    }

    void setHeapCheck(LongPredicate check) {
        hasFreeBytes = check;
    }

    /** Called on the sequencer, once the checkpoints of {@code state} are on disk. */
    CompletableFuture<CutSource> rebuildCut(LoadedState state, long position) {
        CutCatalog cuts = state.stateMachine().getCuts();
        return enqueueRequest(
                state,
                position,
                base -> cuts.usesFillTime(position)
                        ? pipeline.replayToCutWithFillTime(base, state.history(), position)
                        : pipeline.replayToCut(base, state.history(), position));
    }

    CompletableFuture<List<RestoreMarks>> rebuildMarks(LoadedState state, long position, String name) {
        return enqueueRequest(state, position, base -> pipeline.replayToMarks(base, state.history(), position, name));
    }

    private <T> CompletableFuture<T> enqueueRequest(
            LoadedState state, long position, Function<StateMachine, CompletableFuture<T>> replay) {
        StateMachine live = state.stateMachine();
        CutCatalog cuts = live.getCuts();
        CompletableFuture<Long> rowCount = live.getPositions()
                .takeSnapshot()
                .thenApplyAsync(snapshot -> estimateRowCount(snapshot, cuts, position), executor);
        Request<T> request =
                new Request<>(live.getCheckpoints(), position, rowCount, replay, new CompletableFuture<>());
        executor.execute(() -> {
            requests.add(request);
            if (requests.size() == 1) {
                startRebuild(request);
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

    private <T> void startRebuild(Request<T> request) {
        startedCount++;
        CompletableFuture<T> rebuild = request.rowCount
                .thenAcceptAsync(
                        rowCount -> reserveHeap(
                                request.position,
                                Math.max(rowCount, reachedRowCounts.getOrDefault(request.position, 0L))),
                        executor)
                .thenApply(
                        unused -> readBase(request.checkpoints.getBaseCheckpoint(request.position), request.position))
                .thenCompose(request.replay);
        var unused = rebuild.whenComplete((result, failure) -> executor.execute(() -> finishRebuild(request, rebuild)));
    }

    private void reserveHeap(long position, long rowCount) {
        long reusedRowCount = positions == null ? 0 : allocatedRowCount;
        long byteCount = Math.max(0, rowCount - reusedRowCount) * TABLE_BYTES_PER_ROW + rowCount * CUT_BYTES_PER_ROW;
        if (!hasFreeBytes.test(byteCount)) {
            positions = null;
            throw new RequestFailedException(
                    ErrorCode.MEMORY_FULL,
                    "rebuilding position " + position + " needs " + (byteCount >> 20)
                            + " MiB of free heap; restart a replica with a larger heap");
        }
        allocatedRowCount = Math.max(rowCount, reusedRowCount);
    }

    /** A retirement removes rows, so a past state may have any number more than the estimate. */
    private void reserveGrowth(long position, long rowCount) {
        if (rowCount > allocatedRowCount) {
            long nextRowCount = rowCount + rowCount / 4;
            reachedRowCounts.put(position, nextRowCount);
            if (reachedRowCounts.size() > MAX_REACHED_ROW_COUNTS) {
                reachedRowCounts.remove(reachedRowCounts.keySet().iterator().next());
            }
            reserveHeap(position, nextRowCount);
        }
    }

    private StateMachine readBase(long position, long targetPosition) {
        PositionStore reused = Objects.requireNonNullElseGet(positions, positionsFactory);
        positions = reused;
        reused.removeAllRows();
        reused.setGrowthCheck(rowCount -> reserveGrowth(targetPosition, rowCount));
        try {
            return checkpointFiles.readState(position, new InMemoryFillHistory(), reused, () -> {});
        } catch (CorruptFileException e) {
            // A report from a later task could follow the repair of the file. The history reports its own files.
            corruptionListener.accept(e.getFileName());
            throw e;
        }
    }

    private void scheduleReleaseOfPositions() {
        long expectedCount = startedCount;
        environment.scheduleTask(POSITIONS_RETENTION_NS, executor, () -> {
            if (startedCount == expectedCount) {
                positions = null;
            }
        });
    }

    private <T> void finishRebuild(Request<T> request, CompletableFuture<T> rebuild) {
        requests.remove();
        if (!requests.isEmpty()) {
            startRebuild(requests.element());
        } else {
            scheduleReleaseOfPositions();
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
