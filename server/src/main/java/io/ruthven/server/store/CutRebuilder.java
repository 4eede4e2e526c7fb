package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.ReplayPipeline;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Recomputes old cuts, one at a time, from a checkpoint and the history after it. Thread-safe. */
final class CutRebuilder {
    /** Each reader has one disk read in flight, and a log sync may queue behind all of them. */
    private static final int MAX_READER_COUNT = 3;

    private static final int MAX_SHARD_COUNT = 6;

    private final CheckpointFiles checkpointFiles;
    private final Executor executor;
    private final ReplayPipeline pipeline;
    private final Consumer<String> corruptionListener;

    /** The first element is in progress. Belongs to the thread of {@link #executor}. */
    private final Queue<Request> requests = new ArrayDeque<>();

    private record Request(
            FillHistory history, long basePosition, long cutPosition, CompletableFuture<CutSource> result) {}

    CutRebuilder(StoreEnvironment environment, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
        PositionSettings live = environment.positionSettings();
        // Updating a row takes four times as long as computing its delta.
        int shardCount = Math.min(2 * live.shardCount(), MAX_SHARD_COUNT);
        PositionSettings settings = new PositionSettings(shardCount, live.queueCapacity(), live.batchSize());
        // Separate shard workers, so that a replay does not delay the live shards.
        Executor shardWorkers = platform.startLowPriorityPool("replay-shard", shardCount);
        Executor readers =
                platform.startLowPriorityPool("replay-reader", Math.min(live.shardCount(), MAX_READER_COUNT));
        this.checkpointFiles =
                new CheckpointFiles(environment.directory(), settings, shardWorkers, environment.requiredReportCount());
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
        CompletableFuture<CutSource> cut = CompletableFuture.supplyAsync(
                        () -> checkpointFiles.readState(request.basePosition, new InMemoryFillHistory()), executor)
                .thenCompose(base -> pipeline.replayToCut(base, request.history, request.cutPosition));
        var unused = cut.whenComplete((source, failure) -> executor.execute(() -> finishRebuild(cut)));
    }

    private void finishRebuild(CompletableFuture<CutSource> cut) {
        Request request = requests.remove();
        if (!requests.isEmpty()) {
            startRebuild(requests.element());
        }
        try {
            request.result.complete(cut.join());
        } catch (CompletionException e) {
            Throwable cause = e.getCause();
            if (cause instanceof CorruptFileException corruption) {
                corruptionListener.accept(corruption.getFileName());
            } else if (!(cause instanceof HistoryDeletedException)) {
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
