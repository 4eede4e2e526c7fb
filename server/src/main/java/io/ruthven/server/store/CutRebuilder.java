package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.ReplayPipeline;
import io.ruthven.state.StateMachine;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recomputes old cuts, one at a time, from a checkpoint and the history after it. Thread-safe. */
final class CutRebuilder {
    /** Each reader has one disk read in flight, and a log sync may queue behind all of them. */
    private static final int MAX_READER_COUNT = 3;

    private static final int MAX_SHARD_COUNT = 6;

    private static final long POSITIONS_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

    private final StoreEnvironment environment;
    private final CheckpointFiles checkpointFiles;
    private final Supplier<PositionStore> positionsFactory;
    private final Executor executor;
    private final ReplayPipeline pipeline;
    private final Consumer<String> corruptionListener;

    /** The first element is in progress. Belongs to the thread of {@link #executor}. */
    private final Queue<Request> requests = new ArrayDeque<>();

    /** Kept for the next rebuild, because the page faults of a new table would delay every thread that allocates. */
    private @Nullable PositionStore positions;

    private long startedCount;

    private record Request(
            FillHistory history, long basePosition, long cutPosition, CompletableFuture<CutSource> result) {}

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

    /** The checkpoint at {@code basePosition} must be on disk. */
    CompletableFuture<CutSource> rebuildCut(FillHistory history, long basePosition, long cutPosition) {
        Request request = new Request(history, basePosition, cutPosition, new CompletableFuture<>());
        executor.execute(() -> {
            requests.add(request);
            if (requests.size() == 1) {
                startRebuild(request);
            }
        });
        return request.result;
    }

    private void startRebuild(Request request) {
        startedCount++;
        CompletableFuture<CutSource> cut = CompletableFuture.supplyAsync(() -> readBase(request.basePosition), executor)
                .thenCompose(base -> pipeline.replayToCut(base, request.history, request.cutPosition));
        var unused = cut.whenComplete((source, failure) -> executor.execute(() -> finishRebuild(cut)));
    }

    private StateMachine readBase(long position) {
        PositionStore reused = Objects.requireNonNullElseGet(positions, positionsFactory);
        positions = reused;
        reused.removeAllRows();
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

    private void finishRebuild(CompletableFuture<CutSource> cut) {
        Request request = requests.remove();
        if (!requests.isEmpty()) {
            startRebuild(requests.element());
        } else {
            scheduleReleaseOfPositions();
        }
        try {
            request.result.complete(cut.join());
        } catch (CompletionException e) {
            Throwable cause = e.getCause();
            if (!(cause instanceof CorruptFileException || cause instanceof HistoryDeletedException)) {
                throw e;
            }
            request.result.completeExceptionally(
                    describeUnavailableCut(request.cutPosition, String.valueOf(cause.getMessage())));
        }
    }

    static RequestFailedException describeUnavailableCut(long cutPosition, String cause) {
        return new RequestFailedException(
                ErrorCode.UNAVAILABLE, "cut " + cutPosition + " cannot be rebuilt now: " + cause);
    }
}
