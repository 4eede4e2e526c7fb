package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.storage.file.CorruptFileException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Recomputes old cuts, one at a time, from a checkpoint and the history after it. Thread-safe. */
final class CutRebuilder {
    /** The replay thread yields its core after each batch that it passes to the shards. */
    private static final int MAX_BATCH_SIZE = 256;

    private final CheckpointFiles checkpointFiles;
    private final Executor executor;
    private final Consumer<String> corruptionListener;

    CutRebuilder(StoreEnvironment environment, Consumer<String> corruptionListener) {
        Platform platform = environment.platform();
        PositionSettings live = environment.positionSettings();
        PositionSettings settings = new PositionSettings(
                live.shardCount(), live.queueCapacity(), Math.min(live.batchSize(), MAX_BATCH_SIZE));
        // Separate shard workers, so that a replay does not delay the live shards.
        Executor shardWorkers = platform.startWorkerPool("replay-shard", settings.shardCount());
        Executor yieldingSubmitter = task -> {
            shardWorkers.execute(task);
            platform.yieldCore();
        };
        this.checkpointFiles = new CheckpointFiles(
                environment.directory(), settings, yieldingSubmitter, environment.requiredReportCount());
        this.executor = platform.startWorkerPool("replay", 1);
        this.corruptionListener = corruptionListener;
    }

    /** The checkpoint at {@code basePosition} must be on disk. */
    CompletableFuture<CutSource> rebuildCut(FillHistory history, long basePosition, long cutPosition) {
        CompletableFuture<CutSource> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                StateMachine base = checkpointFiles.readState(basePosition, new InMemoryFillHistory());
                // Applying the records of one read leaves the disk idle before the next.
                result.complete(
                        base.replayToCut(history.openUnpacedCursor(basePosition + 1, cutPosition), cutPosition));
            } catch (CorruptFileException | HistoryDeletedException e) {
                if (e instanceof CorruptFileException corruption) {
                    corruptionListener.accept(corruption.getFileName());
                }
                result.completeExceptionally(describeUnavailableCut(cutPosition, String.valueOf(e.getMessage())));
            }
        });
        return result;
    }

    static RequestFailedException describeUnavailableCut(long cutPosition, String cause) {
        return new RequestFailedException(
                ErrorCode.UNAVAILABLE, "cut " + cutPosition + " cannot be rebuilt now: " + cause);
    }
}
