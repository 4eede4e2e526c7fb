package io.ruthven.server.sequencer.admission;

import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayDeque;
import java.util.Queue;

/** Bounds the prepared commands of one session loop. Each takes about 100 bytes, however short it is in its frame. */
final class PreparationBudget {
    static final int BYTES_PER_COMMAND = 100;
    private static final int BYTES_PER_BATCH = 3000;

    private final long maxCommandCount;
    private final Queue<Runnable> waiters = new ArrayDeque<>();
    private long reservedCount;

    PreparationBudget(long maxBytes) {
        maxCommandCount = maxBytes / BYTES_PER_COMMAND;
    }

    /** Returns the reservation for one submission, in which each boundary command may add a batch. */
    static int countReservedCommands(int commandCount, int boundaryCommandCount) {
        return Math.max(
                commandCount + boundaryCommandCount * (BYTES_PER_BATCH / BYTES_PER_COMMAND),
                PreparedBatch.MAX_COMMAND_COUNT);
    }

    boolean isExhausted() {
        return reservedCount >= maxCommandCount;
    }

    void reserveCommands(int commandCount) {
        reservedCount += commandCount;
    }

    /** Runs {@code waiter} once, after the earlier ones, when the budget is no longer exhausted. */
    void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void releaseCommands(int commandCount) {
        reservedCount -= commandCount;
        while (!isExhausted() && !waiters.isEmpty()) {
            waiters.remove().run();
        }
    }
}
