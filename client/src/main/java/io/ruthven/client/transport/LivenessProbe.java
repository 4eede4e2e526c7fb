package io.ruthven.client.transport;

import io.ruthven.protocol.wire.Request;
import io.ruthven.runtime.EventLoop;

/** Keeps a quiet connection in the tables of firewalls, and closes one that has stopped answering. */
public final class LivenessProbe {
    private static final long INTERVAL_NS = 1_000_000_000;
    private static final int MAX_SILENT_INTERVALS = 2;

    /** A probe may queue behind other requests, the slowest of which rebuilds an old cut. */
    private static final int MAX_SILENT_INTERVALS_WHEN_BUSY = 8;

    private final EventLoop loop;
    private final RequestConnection connection;
    private long observedMark;

    /** Positive while a probe is unanswered. */
    private int remainingIntervalCount;

    private LivenessProbe(EventLoop loop, RequestConnection connection) {
        this.loop = loop;
        this.connection = connection;
    }

    /** Watches {@code connection} until it closes. Must be called on its {@code loop}. */
    public static void watchConnection(EventLoop loop, RequestConnection connection) {
        loop.schedule(INTERVAL_NS, new LivenessProbe(loop, connection)::checkConnection);
    }

    private void checkConnection() {
        if (connection.isClosed()) {
            return;
        }
        if (connection.getReceiveMark() != observedMark) {
            observedMark = connection.getReceiveMark();
            remainingIntervalCount = 0;
        } else if (remainingIntervalCount == 0) {
            boolean isBusy = connection.hasPendingRequests() || connection.getReceivedFrameCount() == 0;
            remainingIntervalCount = isBusy ? MAX_SILENT_INTERVALS_WHEN_BUSY : MAX_SILENT_INTERVALS;
            connection.send(new Request.Ping(), response -> {});
        } else if (--remainingIntervalCount == 0) {
            connection.close("no response to a liveness probe");
        }
        loop.schedule(INTERVAL_NS, this::checkConnection);
    }
}
