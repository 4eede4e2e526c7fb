package io.ruthven.server.feed;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.runtime.Clock;
import io.ruthven.server.feed.ChunkCache.Window;
import io.ruthven.server.feed.ScanScheduler.Outcome;
import io.ruthven.server.feed.ScanScheduler.Scan;
import io.ruthven.server.settings.FeedLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    FeedDispatcher(
            FeedLimits limits,
            ChunkCache cache,
            Clock clock,
            Executor thread,
            Executor scanThreads,
            Runnable yieldCore) {
        this.limits = limits;
        this.clock = clock;
        this.thread = thread;
        this.cache = cache;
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

    /** Sends the pages that live books have been waiting for since the last source. */
    void sendDelayedPages() {
        thread.execute(this::serveSubscribers);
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
        evictChunks();
    }

    private void evictChunks() {
        cache.evictChunks(subscribers.stream()
                .map(subscriber -> new Window(
                        subscriber.getOffset(), subscriber.getDensity().getSharingDistance()))
                .sorted(Comparator.comparing(Window::start))
                .toList());
    }

    private void serveSubscriber(Subscriber subscriber, FeedSource current) {
        long nowNs = clock.getMonotonicNs();
        if (!subscriber.isPageDue(current, nowNs)) {
            return;
        }
        if (!isLate(subscriber, current) && subscriber.getOffset().position() <= subscriber.getLastPosition()) {
            extractTail(subscriber, current);
        }
        Function<FeedOffset, @Nullable FeedChunk> chunks = selectChunks(subscriber, current);
        if (subscriber.isWritable()) {
            subscriber.sendPage(
                    chunks,
                    limits.getPageBytes(),
                    current,
                    nowNs,
                    () -> thread.execute(() -> resumeSubscriber(subscriber)));
        }
        if (isLate(subscriber, current) && subscriber.getOffset().position() <= subscriber.getLastPosition()) {
            requestScans(subscriber, current);
        }
    }

    /** A subscription that ends within the cached chunk at its offset gets a shorter one, which is not shared. */
    private Function<FeedOffset, @Nullable FeedChunk> selectChunks(Subscriber subscriber, FeedSource current) {
        FeedOffset offset = subscriber.getOffset();
        FeedChunk cached = cache.findChunk(offset);
        if (cached == null || !subscriber.isExceededBy(cached) || offset.position() > subscriber.getLastPosition()) {
            return cache::findChunk;
        }
        Outcome outcome = scans.runScanNow(new Scan(current.history(), offset, subscriber.getLastPosition()));
        if (outcome.failure() != null) {
            acceptOutcome(outcome);
        }
        return outcome.chunks().stream().collect(Collectors.toMap(FeedChunk::start, chunk -> chunk))::get;
    }

    private void extractTail(Subscriber subscriber, FeedSource current) {
        // A live book's page spans the chunks of several extractions, the last of which may be missing.
        FeedOffset offset = subscriber.isLiveBook() ? cache.skipChunks(subscriber.getOffset()) : subscriber.getOffset();
        if (offset.position() <= current.position() && cache.findChunk(offset) == null) {
            acceptOutcome(
                    scans.runScanNow(new Scan(current.history(), offset, cache.limitScan(offset, current.position()))));
        }
    }

    /** Follows every page, and each event ends one, so it visits no other subscriber. */
    private void resumeSubscriber(Subscriber subscriber) {
        if (source != null && subscribers.contains(subscriber)) {
            subscriber.markAsWritable();
            if (subscriber.getOffset().position() <= source.position()) {
                serveSubscriber(subscriber, source);
                scans.startScans();
            }
        }
    }

    /** Expanding a large staged plan takes seconds, during which this thread must go on sending heartbeats. */
    private static boolean isLate(Subscriber subscriber, FeedSource current) {
        return subscriber.getOffset().position() <= current.largePlanPosition()
                || current.position() - subscriber.getOffset().position()
                        >= subscriber.getDensity().getTailPositionCount();
    }

    /**
     * Reads ahead on the threads that other groups of late subscribers leave idle. That walks the cached chunks, of which
     * each event ends one, so it happens only at a missing chunk and once per scan length.
     */
    private void requestScans(Subscriber requester, FeedSource current) {
        long scanLength = requester.getDensity().getScanPositionCount();
        FeedOffset next = requester.getOffset();
        boolean isMissing = cache.findChunk(next) == null && scans.findScan(next) == null;
        if (!requester.enterScan(getScanEnd(next, scanLength)) && !isMissing) {
            return;
        }
        long groupCount = subscribers.stream()
                .filter(subscriber -> isLate(subscriber, current))
                .mapToLong(subscriber -> subscriber.getOffset().position()
                        / requester.getDensity().getSharingDistance())
                .distinct()
                .count();
        long readAheadCount = limits.scanThreadCount() / Math.max(1, groupCount);
        long lastPosition = Math.min(
                current.position(), getScanEnd(requester.getOffset(), scanLength) + readAheadCount * scanLength);
        for (FeedOffset offset = cache.skipChunks(requester.getOffset());
                offset.position() <= lastPosition;
                offset = cache.skipChunks(offset)) {
            Scan scan = scans.findScan(offset);
            if (scan != null) {
                offset = FeedOffset.after(scan.lastPosition());
            } else {
                long scanEnd = cache.limitScan(offset, Math.min(lastPosition, getScanEnd(offset, scanLength)));
                scans.addScan(
                        new Scan(current.history(), offset, scanEnd),
                        current.position() - requester.getOffset().position() <= scanLength);
            }
        }
    }

    private static long getScanEnd(FeedOffset offset, long scanLength) {
        return ((offset.position() - 1) / scanLength + 1) * scanLength;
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
