package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the feed from position 0 and then follows it. It hands pages to the row threads and markers to {@link
 * ShardCuts}, and pauses the feed while either is full.
 */
final class FeedApplier implements FeedListener {
    private static final Logger LOG = LoggerFactory.getLogger(FeedApplier.class);

    /** The changes that may wait for the row threads: about a million. */
    private static final long MAX_QUEUED_BYTES = 24 << 20;

    /** What a page counts against that limit, beyond its changes. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    /** Each holds snapshots, and so a copy of every page of rows that has changed since. */
    private static final int MAX_RENDERING_CUT_COUNT = 3;

    /** A server that trails its source by more positions asks whether a cut is still needed. */
    private static final long MAX_LIVE_LAG = 1_000_000;

    private record Marker(FeedPage page, CutPhases phases) {}

    private final Clock clock;
    private final RegisterShard registration;
    private final SliceCopies copies;
    private final ShardCuts cuts;
    private final CutSelector selector;
    private final Runnable onApplied;
    private final FeedSubscription subscription;
    private final long startNs;

    /** A marker that waits for the selector's answer or for an earlier cut. */
    private @Nullable Marker heldMarker;

    private boolean isRefreshing;
    private boolean isPaused;
    private long queuedBytes;
    private int renderingCutCount;
    private long registrationPosition = Long.MAX_VALUE;
    private Watermark applied = Watermark.NONE;

    /** Must be called on the client's loop, which also runs {@code onApplied} after each page. */
    FeedApplier(
            RuthvenClient client,
            RegisterShard registration,
            SliceAssignment assignment,
            SliceCopies copies,
            ShardCuts cuts,
            Runnable onApplied) {
        this.clock = client.getPlatform().getClock();
        this.registration = registration;
        this.copies = copies;
        this.cuts = cuts;
        this.onApplied = onApplied;
        selector = new CutSelector(client);
        startNs = clock.getMonotonicNs();
        SubscribeToFeed request = new SubscribeToFeed(
                Watermark.NONE,
                assignment.sliceCount(),
                assignment.slices().stream().sorted().toList());
        subscription = FeedSubscription.start(client, client.getLoop(), request, registration.shardId(), this);
    }

    /** Returns the position that all row threads have reached. Each cut up to it is kept, or has been dropped. */
    Watermark getAppliedWatermark() {
        return applied;
    }

    /** Returns whether the server has yet to reach the position at which it registered. */
    boolean isReplaying() {
        return applied.position() < registrationPosition;
    }

    /** Returns why the feed has no source, or an empty string. */
    String getFailureText() {
        return subscription.getSourceId() == 0 ? subscription.getLastFailureText() : "";
    }

    long getSourcePosition() {
        return subscription.getSourcePosition();
    }

    @Override
    public boolean onPage(FeedPage page) {
        FeedEvent event = page.event();
        if (event != null
                && event.command() instanceof RegisterShard other
                && other.shardId() == registration.shardId()) {
            checkIncarnation(other, page.position());
        }
        if (event != null && event.isMarker()) {
            admitMarker(new Marker(page, new CutPhases(clock)));
        } else {
            queuePage(page, null);
        }
        isPaused = !canAcceptPage();
        return !isPaused;
    }

    @Override
    public void onFailure(Failure failure) {
        throw new RequestFailedException(failure.code(), "the replicas refused the feed: " + failure.message());
    }

    private void checkIncarnation(RegisterShard logged, long position) {
        if (logged.equals(registration)) {
            registrationPosition = Math.min(registrationPosition, position);
        } else if (position > registrationPosition) {
            throw new SupersededException(registration.shardId());
        }
    }

    private void admitMarker(Marker marker) {
        long position = marker.page.position();
        heldMarker = marker;
        boolean isBehind = position < registrationPosition
                || subscription.getSourcePosition() - position > MAX_LIVE_LAG
                || renderingCutCount == MAX_RENDERING_CUT_COUNT;
        if (isBehind && !selector.canSkipCut(position) && !selector.isCurrent(position)) {
            isRefreshing = true;
            selector.refreshCuts(() -> {
                isRefreshing = false;
                continueFeed();
            });
        } else {
            releaseMarker();
        }
    }

    private void releaseMarker() {
        Marker marker = heldMarker;
        if (marker == null || isRefreshing) {
            return;
        }
        if (selector.canSkipCut(marker.page.position())) {
            heldMarker = null;
            queuePage(marker.page, null);
        } else if (renderingCutCount < MAX_RENDERING_CUT_COUNT) {
            heldMarker = null;
            renderingCutCount++;
            queuePage(marker.page, marker.phases);
        }
    }

    /** {@code cutPhases} is null unless the page ends with a cut to render. */
    private void queuePage(FeedPage page, @Nullable CutPhases cutPhases) {
        long byteCount = PAGE_OVERHEAD_BYTES
                + page.sections().stream().mapToLong(FeedPage.Section::length).sum();
        queuedBytes += byteCount;
        copies.applyPage(page, cutPhases != null, snapshots -> {
            queuedBytes -= byteCount;
            applied = new Watermark(page.position(), page.term());
            if (cutPhases != null) {
                cuts.renderCut(applied, snapshots, cutPhases, () -> {
                    renderingCutCount--;
                    continueFeed();
                });
            }
            if (page.position() == registrationPosition) {
                LOG.info(
                        "Replayed the feed to position {} in {} ms",
                        page.position(),
                        (clock.getMonotonicNs() - startNs) / 1_000_000);
            }
            onApplied.run();
            continueFeed();
        });
    }

    private void continueFeed() {
        releaseMarker();
        if (isPaused && canAcceptPage()) {
            isPaused = false;
            subscription.resume();
        }
    }

    private boolean canAcceptPage() {
        return heldMarker == null && queuedBytes < MAX_QUEUED_BYTES;
    }
}
