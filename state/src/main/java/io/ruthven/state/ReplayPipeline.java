package io.ruthven.state;

import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.prepare.RecordedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds old cuts, one at a time. Several threads read, parse and resolve consecutive ranges of the history, and one
 * replays them in order. The buffers are kept for the next cut.
 */
public final class ReplayPipeline {
    /** The number of ranges that are being read or await their replay. */
    private static final int RANGE_BUFFER_COUNT = 6;

    /** Exceeds what a range of stored records fills. */
    private static final int MAX_BATCH_COUNT = 512;

    private final Executor readers;
    private final Executor replayer;
    private final List<RangeBuffer> buffers =
            Stream.generate(RangeBuffer::new).limit(RANGE_BUFFER_COUNT).toList();

    /** {@code replayer} has one thread. */
    public ReplayPipeline(Executor readers, Executor replayer) {
        this.readers = readers;
        this.replayer = replayer;
    }

    /**
     * Advances {@code base}, which is unusable afterwards, to a cut. It blocks for a few reads. The future
     * fails only once no task runs.
     *
     * @param base the cut's restored {@linkplain StateMachine#getBaseCheckpoint base checkpoint}
     * @param history holds the records after {@code base}, up to and including {@code cutPosition}
     */
    public CompletableFuture<CutSource> replayToCut(StateMachine base, FillHistory history, long cutPosition) {
        return replayToPosition(base, history, cutPosition, replay -> replay.finishAtCut(cutPosition));
    }

    /** Like {@link #replayToCut}, but a past cut at a fill gets the time of that fill. */
    public CompletableFuture<CutSource> replayToCutWithFillTime(
            StateMachine base, FillHistory history, long cutPosition) {
        return replayToPosition(base, history, cutPosition, replay -> {
            replay.seekLastFill();
            return replay.finishAtCut(cutPosition);
        });
    }

    /** Like {@link #replayToCut}, but returns the commands that load the marks version {@code name} again. */
    public CompletableFuture<List<RestoreMarks>> replayToMarks(
            StateMachine base, FillHistory history, long commitPosition, String name) {
        return replayToPosition(
                base, history, commitPosition, replay -> base.getMarks().createRestoreCommands(name));
    }

    private <T> CompletableFuture<T> replayToPosition(
            StateMachine base, FillHistory history, long position, Function<HistoryReplay, T> finisher) {
        HistoryReplay replay = base.startReplay();
        CompletableFuture<Void> replayed = CompletableFuture.allOf();
        buffers.forEach(buffer -> buffer.released = CompletableFuture.allOf());
        int rangeIndex = 0;
        for (HistoryCursor range : history.openParallelCursors(base.getPosition() + 1, position)) {
            RangeBuffer buffer = buffers.get(rangeIndex++ % RANGE_BUFFER_COUNT);
            replayed = buffer.released
                    .thenRunAsync(() -> buffer.readBatches(range, replay), readers)
                    .runAfterBothAsync(
                            replayed,
                            () -> {
                                buffer.replayBatches(replay);
                                base.getPositions().checkGrowth();
                            },
                            replayer);
            buffer.released = replayed;
        }
        return replayed.thenApplyAsync(unused -> finisher.apply(replay), replayer);
    }

    private static final class RangeBuffer {
        private final List<RecordedBatch> batches = new ArrayList<>();
        private int batchCount;

        /** The rest of a range that has exceeded the batches, because it has the continuations of a staged plan. */
        private @Nullable HistoryCursor remainder;

        CompletableFuture<Void> released = CompletableFuture.allOf();

        void readBatches(HistoryCursor range, HistoryReplay replay) {
            batchCount = 0;
            remainder = null;
            do {
                if (batchCount == MAX_BATCH_COUNT) {
                    remainder = range;
                    return;
                }
                if (batchCount == batches.size()) {
                    batches.add(new RecordedBatch());
                }
            } while (replay.prepareBatch(range, batches.get(batchCount++)));
        }

        void replayBatches(HistoryReplay replay) {
            batches.subList(0, batchCount).forEach(replay::replayBatch);
            while (remainder != null) {
                readBatches(remainder, replay);
                batches.subList(0, batchCount).forEach(replay::replayBatch);
            }
        }
    }
}
