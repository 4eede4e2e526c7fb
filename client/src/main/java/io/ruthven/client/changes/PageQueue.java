package io.ruthven.client.changes;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hands the pages of one subscription to an executor, in order. The feed pauses while too many wait. Thread-safe. */
final class PageQueue implements FeedListener, AutoCloseable {
    private static final long MAX_QUEUED_BYTES = 8 << 20;

    /** What a page counts against that limit, beyond its changes. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    private final Executor executor;
    private final Consumer<FeedPage> pageHandler;
    private final Consumer<Response.Failure> failureHandler;
    private final Queue<FeedPage> pages = new ConcurrentLinkedQueue<>();

    /** Includes the page that is being applied, so a task runs exactly while this is positive. */
    private final AtomicLong queuedBytes = new AtomicLong();

    private @Nullable FeedSubscription subscription;

    /** Both handlers run on {@code executor}, and may still be called after {@link #close}. */
    PageQueue(Executor executor, Consumer<FeedPage> pageHandler, Consumer<Response.Failure> failureHandler) {
        this.executor = executor;
        this.pageHandler = pageHandler;
        this.failureHandler = failureHandler;
    }

    synchronized void subscribe(RuthvenClient client, Watermark after, int sliceCount, SliceRange slices) {
        Request.SubscribeToFeed request = new Request.SubscribeToFeed(
                after,
                sliceCount,
                IntStream.rangeClosed(slices.first(), slices.last()).boxed().toList(),
                // With all changes in one book, a backlog of 20 ms would delay its snapshots.
                sliceCount > 1);
        subscription = FeedSubscription.start(
                client, client.getBulkConnector().getLoops(1).get(0), request, slices.first(), this);
    }

    @Override
    public boolean onPage(FeedPage page) {
        pages.add(page);
        long byteCount = countBytes(page);
        long previousBytes = queuedBytes.getAndAdd(byteCount);
        if (previousBytes == 0) {
            executor.execute(this::drainPages);
        }
        return previousBytes + byteCount < MAX_QUEUED_BYTES;
    }

    @Override
    public void onFailure(Response.Failure failure) {
        executor.execute(() -> failureHandler.accept(failure));
    }

    @Override
    public void close() {
        getSubscription().close();
    }

    private void drainPages() {
        long remainingBytes;
        do {
            FeedPage page = pages.remove();
            pageHandler.accept(page);
            long byteCount = countBytes(page);
            remainingBytes = queuedBytes.addAndGet(-byteCount);
            if (remainingBytes < MAX_QUEUED_BYTES && remainingBytes + byteCount >= MAX_QUEUED_BYTES) {
                getSubscription().resume();
            }
        } while (remainingBytes > 0);
    }

    private synchronized FeedSubscription getSubscription() {
        return Objects.requireNonNull(subscription);
    }

    private static long countBytes(FeedPage page) {
        long byteCount = PAGE_OVERHEAD_BYTES;
        for (FeedPage.Section section : page.sections()) {
            byteCount += section.length();
        }
        return byteCount;
    }
}
