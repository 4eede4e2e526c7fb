package io.ruthven.server.sequencer.query;

import io.ruthven.server.sequencer.apply.Applier;
import java.util.ArrayDeque;
import java.util.Queue;

/** Holds the reads of change streams that have reached the applied position, until it advances or they time out. */
final class TailWaiters {
    /** Shorter than the time after which a client tries another replica. */
    private static final long TIMEOUT_NS = 100_000_000;

    private record Waiter(long appliedPosition, long startNs, Runnable action) {}

    /** Ordered by both position and time. */
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private long lastTickNs;

    void addWaiter(long appliedPosition, Runnable action) {
        waiters.add(new Waiter(appliedPosition, lastTickNs, action));
    }

    void releaseWaiters(Applier applier) {
        while (!waiters.isEmpty()
                && waiters.element().appliedPosition != applier.getWatermark().position()) {
            waiters.remove().action.run();
        }
    }

    void handleTimeouts(long nowNs) {
        lastTickNs = nowNs;
        while (!waiters.isEmpty() && nowNs - waiters.element().startNs >= TIMEOUT_NS) {
            waiters.remove().action.run();
        }
    }
}
