package io.ruthven.server.feed;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.runtime.Clock;
import io.ruthven.server.feed.ScanScheduler.Outcome;
import io.ruthven.server.feed.ScanScheduler.Scan;
import io.ruthven.server.settings.FeedLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each writable subscriber the chunks at its offset, and extracts those that are missing. Subscribers at one offset
 * therefore share an extraction, and one that does not read causes none. The package-private methods are thread-safe.
 */
final class FeedDispatcher {
    /** A closed connection also ends this way, because its responder reports nothing. */
    private static final long STALL_TIMEOUT_NS = 10_000_000_000L;

    private final FeedLimits limits;
    private final Clock clock;
    private final Executor thread;
    private final ChunkCache cache;
    private final ScanScheduler scans;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final AtomicInteger subscriberCount = new AtomicInteger();
    private @Nullable FeedSource source;

    /** {@code thread} runs its tasks in order, and may wait for the disk. */
    FeedDispatcher(FeedLimits limits, Clock clock, Executor thread, Executor scanThreads, Runnable yieldCore) {
        this.limits = limits;
        this.clock = clock;
        this.thread = thread;
        cache = new ChunkCache(limits);
        scans = new ScanScheduler(limits, thread, scanThreads, yieldCore, outcome -> {
            acceptOutcome(outcome);
            serveSubscribers();
        });
    }

    int getSubscriberCount() {
        return subscriberCount.get();
    }

    void addSubscriber(Subscriber subscriber, FeedSource current) {
        subscriberCount.incrementAndGet();
        thread.execute(() -> subscribers.add(subscriber));
        publishSource(current);
    }

    void publishSource(FeedSource current) {
        thread.execute(() -> {
            source = current;
            serveSubscribers();
        });
    }

    void sendHeartbeats() {
        thread.execute(() -> {
            long nowNs = clock.getMonotonicNs();
            removeSubscribers(
                    subscriber -> subscriber.measureStallNs(nowNs) >= STALL_TIMEOUT_NS,
                    new Failure(ErrorCode.OVERLOADED, "the subscriber has not read its feed for 10 s"));
            subscribers.forEach(Subscriber::requestHeartbeat);
            serveSubscribers();
        });
    }

    void failSubscribers(Failure failure) {
        thread.execute(() -> {
            removeSubscribers(subscriber -> true, failure);
            serveSubscribers();
        });
    }

    private void serveSubscribers() {
        if (source != null) {
            FeedSource current = source;
            List.copyOf(subscribers).forEach(subscriber -> serveSubscriber(subscriber, current));
        }
        if (subscribers.isEmpty()) {
            source = null;
            scans.cancelWaitingScans();
        }
        scans.startScans();
        cache.evictChunks(
                subscribers.stream().map(Subscriber::getOffset).sorted().toList());
    }

    private void serveSubscriber(Subscriber subscriber, FeedSource current) {
        FeedOffset offset = subscriber.getOffset();
        if (!subscriber.isWritable()) {
            return;
        }
        if (offset.position() <= current.position()
                && !isLate(subscriber, current)
                && cache.findChunk(offset) == null) {
            acceptOutcome(
                    scans.runScanNow(new Scan(current.history(), offset, cache.limitScan(offset, current.position()))));
        }
        if (subscriber.isWritable()) {
            subscriber.sendPage(
                    cache,
                    limits.getPageBytes(),
                    current,
                    clock.getMonotonicNs(),
                    () -> thread.execute(() -> resumeSubscriber(subscriber)));
        }
        if (isLate(subscriber, current)) {
            requestScans(subscriber.getOffset(), current);
        }
    }

    /** At the tail nothing is due before the next source, and that is by far the most frequent call. */
    private void resumeSubscriber(Subscriber subscriber) {
        if (source != null && subscribers.contains(subscriber)) {
            subscriber.markAsWritable();
            if (subscriber.getOffset().position() <= source.position()) {
                serveSubscribers();
            }
        }
    }

    private boolean isLate(Subscriber subscriber, FeedSource current) {
        return current.position() - subscriber.getOffset().position() >= limits.tailPositionCount();
    }

    /** Reads ahead on the threads that other groups of late subscribers leave idle. */
    private void requestScans(FeedOffset firstOffset, FeedSource current) {
        long groupCount = subscribers.stream()
                .filter(subscriber -> isLate(subscriber, current))
                .mapToLong(subscriber -> subscriber.getOffset().position() / limits.getSharingDistance())
                .distinct()
                .count();
        long readAheadCount = limits.scanThreadCount() / Math.max(1, groupCount);
        long lastPosition =
                Math.min(current.position(), getScanEnd(firstOffset) + readAheadCount * limits.scanPositionCount());
        for (FeedOffset offset = firstOffset; offset.position() <= lastPosition; ) {
            FeedChunk chunk = cache.findChunk(offset);
            Scan scan = chunk == null ? scans.findScan(offset) : null;
            if (chunk != null) {
                offset = chunk.end();
            } else if (scan != null) {
                offset = FeedOffset.after(scan.lastPosition());
            } else {
                long scanEnd = cache.limitScan(offset, Math.min(lastPosition, getScanEnd(offset)));
                scans.addScan(new Scan(current.history(), offset, scanEnd));
            }
        }
    }

    private long getScanEnd(FeedOffset offset) {
        return ((offset.position() - 1) / limits.scanPositionCount() + 1) * limits.scanPositionCount();
    }

    private void acceptOutcome(Outcome outcome) {
        cache.addChunks(outcome.chunks());
        if (outcome.failure() != null) {
            removeSubscribers(
                    subscriber -> subscriber.getOffset().equals(outcome.scan().start()), outcome.failure());
        }
    }

    private void removeSubscribers(Predicate<Subscriber> filter, Failure failure) {
        for (Subscriber subscriber : subscribers.stream().filter(filter).toList()) {
            subscribers.remove(subscriber);
            subscriberCount.decrementAndGet();
            subscriber.fail(failure);
        }
    }
}
