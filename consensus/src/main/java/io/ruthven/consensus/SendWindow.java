package io.ruthven.consensus;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the entries on their way to one follower. Those that are not durable there have a fixed limit. Those that have
 * not arrived are limited to what the link has recently delivered in one election timeout, so a heartbeat, a vote or a
 * transfer waits about that long behind entries, however slow the link is.
 */
final class SendWindow {
    private static final int MAX_MESSAGES = 1024;
    private static final int MIN_TRANSIT_BYTES = 128 << 10;

    /** A new leader begins with its clients' backlog, and has measured no link yet. */
    private static final int INITIAL_TRANSIT_BYTES = 1 << 20;

    private record SentMessage(long lastIndex, int byteCount) {}

    private final RaftSettings settings;
    private final Queue<SentMessage> inTransit = new ArrayDeque<>();
    private final Queue<SentMessage> received = new ArrayDeque<>();
    private long transitBytes;
    private long undurableBytes;
    private long periodStartNs;
    private long periodBytes = INITIAL_TRANSIT_BYTES;
    private long previousPeriodBytes;

    SendWindow(RaftSettings settings) {
        this.settings = settings;
    }

    /** Returns the payload bytes that may be sent now; not positive if the window is full. */
    long getFreeBytes() {
        if (inTransit.size() + received.size() >= MAX_MESSAGES) {
            return 0;
        }
        long maxTransitBytes = Math.max(MIN_TRANSIT_BYTES, Math.max(periodBytes, previousPeriodBytes));
        return Math.min(maxTransitBytes - transitBytes, settings.maxInFlightBytes() - undurableBytes);
    }

    void onSent(long lastIndex, int byteCount) {
        inTransit.add(new SentMessage(lastIndex, byteCount));
        transitBytes += byteCount;
        undurableBytes += byteCount;
    }

    void onAccepted(long matchIndex, long durableIndex, long nowNs) {
        if (nowNs - periodStartNs >= settings.electionTimeoutNs()) {
            periodStartNs = nowNs;
            previousPeriodBytes = periodBytes;
            periodBytes = 0;
        }
        while (!inTransit.isEmpty() && inTransit.element().lastIndex() <= matchIndex) {
            SentMessage message = inTransit.remove();
            transitBytes -= message.byteCount();
            periodBytes += message.byteCount();
            received.add(message);
        }
        while (!received.isEmpty() && received.element().lastIndex() <= durableIndex) {
            undurableBytes -= received.remove().byteCount();
        }
    }

    void clear() {
        inTransit.clear();
        received.clear();
        transitBytes = 0;
        undurableBytes = 0;
    }
}
