package io.ruthven.state.prepare;

import io.ruthven.state.history.FillHistory;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The third stage of the pipeline. It answers the fills that have the bytes of an applied, unamended fill of an open
 * date. Admission discards an answer that an earlier command of its client may change. It also reads the originals of
 * amendments from disk. Whatever it misses is left to the sequencer. One thread uses an instance at a time.
 */
public final class RetryFinder {
    /** More lookups than these would delay the caller's other connections, so a reader does them even in memory. */
    private static final int MAX_INLINE_LOOKUP_COUNT = 16;

    private final FillHistory history;
    private final LongSupplier completedPosition;
    private final Supplier<BookingPlanner> plannerFactory;
    private final RetryMatcher inlineMatcher;
    /** Shared by the reader threads, under its lock. */
    private final ArrayDeque<RetryMatcher> idleMatchers = new ArrayDeque<>();
    /** In the order of their last use, so the first is the most likely to be idle. */
    private final ArrayDeque<ReadTask> tasks = new ArrayDeque<>();

    private final int[] deferredCommands = new int[PreparedBatch.MAX_COMMAND_COUNT];
    private boolean[] mayBeNew = new boolean[PreparedBatch.MAX_COMMAND_COUNT];

    /** {@code completedPosition} is thread-safe, and returns a position up to which the history has every record. */
    public RetryFinder(FillHistory history, LongSupplier completedPosition, Supplier<BookingPlanner> plannerFactory) {
        this.plannerFactory = plannerFactory;
        this.history = history;
        this.completedPosition = completedPosition;
        this.inlineMatcher = new RetryMatcher(history, completedPosition);
    }

    /**
     * Gives the retries in a resolved batch their early results. Returns true if it has finished. Otherwise the batch
     * belongs to a reader thread until that runs {@code onDone}.
     */
    public boolean answerRetries(PreparedBatch batch, Runnable onDone) {
        int deferredCount = answerFromMemory(batch);
        BookingList bookings = batch.getResolution().bookings;
        boolean needsReader = deferredCount > 0 || (bookings != null && bookings.hasUnreadOriginals());
        if (needsReader) {
            ReadTask task =
                    tasks.isEmpty() || tasks.getFirst().isRunning ? new ReadTask(batch, onDone) : tasks.removeFirst();
            tasks.addLast(task);
            task.start(batch, deferredCount, onDone);
        }
        return !needsReader;
    }

    /** Returns a log position whose state every later lookup includes. */
    public long getCompletedPosition() {
        return completedPosition.getAsLong();
    }

    /** Returns the number of {@link #deferredCommands}. */
    private int answerFromMemory(PreparedBatch batch) {
        FillList fills = batch.getFills();
        if (mayBeNew.length < fills.getCount()) {
            mayBeNew = new boolean[fills.getHashes().length];
        }
        inlineMatcher.prober.probeNewKeys(fills.getHashes(), fills.getCount(), mayBeNew);
        int lookupCount = 0;
        int deferredCount = 0;
        for (int command = 0; command < batch.getCommandCount(); command++) {
            int index = batch.getFirstFill(command);
            if (!batch.isSingleFill(command)
                    || !(mayBeNew[index] || fills.mayBeOld(index))
                    || batch.hasEarlyResult(command)) {
                continue;
            }
            batch.markForSingleApply(command);
            if (++lookupCount > MAX_INLINE_LOOKUP_COUNT || inlineMatcher.prober.needsRead(fills.getHash(index))) {
                deferredCommands[deferredCount++] = command;
            } else {
                inlineMatcher.answerRetry(batch, command, 0);
            }
        }
        batch.getResolution().areRepeatsMarked = true;
        return deferredCount;
    }

    private RetryMatcher takeMatcher() {
        synchronized (idleMatchers) {
            return idleMatchers.isEmpty() ? new RetryMatcher(history, completedPosition) : idleMatchers.pop();
        }
    }

    private void returnMatcher(RetryMatcher matcher) {
        synchronized (idleMatchers) {
            idleMatchers.push(matcher);
        }
    }

    /** The deferred lookups of one batch. Reusable. */
    private final class ReadTask implements Runnable {
        private final int[] commands = new int[PreparedBatch.MAX_COMMAND_COUNT];
        private int commandCount;
        private PreparedBatch batch;
        private Runnable onDone;
        volatile boolean isRunning;

        ReadTask(PreparedBatch batch, Runnable onDone) {
            this.batch = batch;
            this.onDone = onDone;
        }

        void start(PreparedBatch newBatch, int deferredCount, Runnable newOnDone) {
            System.arraycopy(deferredCommands, 0, commands, 0, deferredCount);
            commandCount = deferredCount;
            batch = newBatch;
            onDone = newOnDone;
            isRunning = true;
            history.getReadExecutor().execute(this);
        }

        @Override
        public void run() {
            RetryMatcher matcher = takeMatcher();
            if (commandCount > MAX_INLINE_LOOKUP_COUNT) {
                matcher.prober.planReads(
                        batch.getFills().getHashes(), batch.getFills().getCount());
            }
            for (int i = 0; i < commandCount; i++) {
                matcher.answerRetry(batch, commands[i], commandCount - i);
            }
            BookingList bookings = batch.getResolution().bookings;
            if (bookings != null && bookings.hasUnreadOriginals()) {
                bookings.readOriginals(matcher.prober, completedPosition.getAsLong(), plannerFactory.get());
            }
            returnMatcher(matcher);
            Runnable callback = onDone;
            isRunning = false;
            callback.run();
        }
    }
}
