package io.ruthven.server.session;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Detects a connection whose client has neither sent nor received anything for a minute. It counts timer intervals
 * instead of reading the clock, so a pause of the replica expires no connection.
 */
final class IdleTimeout {
    private static final long INTERVAL_NS = 5_000_000_000L;
    private static final int MAX_IDLE_INTERVALS = 12;

    private final EventLoop loop;
    private final Connection connection;
    private final BooleanSupplier hasUnansweredRequest;
    private final Runnable onExpired;
    private int idleIntervalCount;

    IdleTimeout(EventLoop loop, Connection connection, BooleanSupplier hasUnansweredRequest, Runnable onExpired) {
        this.loop = loop;
        this.connection = connection;
        this.hasUnansweredRequest = hasUnansweredRequest;
        this.onExpired = onExpired;
        loop.schedule(INTERVAL_NS, this::checkActivity);
    }

    void recordActivity() {
        idleIntervalCount = 0;
    }

    private void checkActivity() {
        if (connection.isClosed()) {
            return;
        }
        if (hasUnansweredRequest.getAsBoolean() && connection.getUnsentBytes() == 0) {
            recordActivity(); // The client is waiting for the replica.
        }
        if (++idleIntervalCount > MAX_IDLE_INTERVALS) {
            onExpired.run();
        } else {
            loop.schedule(INTERVAL_NS, this::checkActivity);
        }
    }
}
