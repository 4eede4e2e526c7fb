package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardExtension;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the feed from position 0 and then follows it. It hands pages to the row threads and markers to {@link
 * ShardCuts}. While a cut renders, later pages wait, because a change to a snapshot's rows would copy 7 KiB; see
 * journal/design/shard-server.md.
 */
final class FeedApplier implements FeedListener {
    private static final Logger LOG = LoggerFactory.getLogger(FeedApplier.class);

    /** The changes that may wait for the row threads: about a million. */
    private static final long MAX_QUEUED_BYTES = 24 << 20;

    /** What a page counts against that limit, beyond its changes. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    /** A server that trails its source by more positions, or by more cuts, asks whether a cut is still needed. */
    private static final long MAX_LIVE_LAG = 1_000_000;

    private static final int MAX_LIVE_CUT_COUNT = 3;

    /** {@code cutPhases} is null unless the page ends with a marker. */
    private record QueuedPage(
            FeedPage page, long byteCount, @Nullable CutPhases cutPhases) {}

    private final Clock clock;
    private final RegisterShard registration;
    private final SliceCopies copies;
    private final ShardCuts cuts;
    private final CutSelector selector;
    private final List<ShardExtension> extensions;
    private final Runnable onApplied;
    private final FeedSubscription subscription;
    private final long startNs;

    private final Queue<QueuedPage> waitingPages = new ArrayDeque<>();
    private int waitingCutCount;

    /** Includes the pages that the row threads have not finished. */
    private long queuedBytes;

    /** Whether the pages wait for a render or for the selector's answer. */
    private boolean isBlocked;

    private boolean isPaused;
    private long refreshedCutPosition;
    private long registrationPosition = Long.MAX_VALUE;
    private Watermark applied = Watermark.NONE;

    /** Must be called on the client's loop, which also runs {@code onApplied} after each page. */
    FeedApplier(
            RuthvenClient client,
            RegisterShard registration,
            SliceAssignment assignment,
            SliceCopies copies,
            ShardCuts cuts,
            List<ShardExtension> extensions,
            Runnable onApplied) {
        this.extensions = extensions;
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
        boolean isMarker = event != null && isCut(event);
        long byteCount = PAGE_OVERHEAD_BYTES
                + page.sections().stream().mapToLong(FeedPage.Section::length).sum();
        waitingPages.add(new QueuedPage(page, byteCount, isMarker ? new CutPhases(clock) : null));
        waitingCutCount += isMarker ? 1 : 0;
        queuedBytes += byteCount;
        dispatchPages();
        isPaused = queuedBytes >= MAX_QUEUED_BYTES;
        return !isPaused;
    }

    @Override
    public void onFailure(Failure failure) {
        throw new RequestFailedException(failure.code(), "the replicas refused the feed: " + failure.message());
    }

    private static boolean isCut(FeedEvent event) {
        return event.command() instanceof CreateCut || event.command() instanceof PinEndOfDay;
    }

    private List<EventTask> startEvent(FeedPage page) {
        FeedEvent event = page.event();
        if (event == null) {
            return List.of();
        }
        Watermark watermark = new Watermark(page.position(), page.term());
        return extensions.stream()
                .map(extension -> extension.startEvent(watermark, event))
                .filter(Objects::nonNull)
                .toList();
    }

    private void checkIncarnation(RegisterShard logged, long position) {
        if (logged.equals(registration)) {
            registrationPosition = Math.min(registrationPosition, position);
        } else if (position > registrationPosition) {
            throw new SupersededException(registration.shardId());
        }
    }

    private void dispatchPages() {
        while (!isBlocked && !waitingPages.isEmpty()) {
            QueuedPage next = waitingPages.element();
            long position = next.page.position();
            if (next.cutPhases != null && needsCutList(position)) {
                refreshedCutPosition = position;
                isBlocked = true;
                selector.refreshCuts(this::unblockPages);
                return;
            }
            waitingPages.remove();
            waitingCutCount -= next.cutPhases != null ? 1 : 0;
            CutPhases phases = selector.canSkipCut(position) ? null : next.cutPhases;
            isBlocked = phases != null;
            List<EventTask> tasks = startEvent(next.page);
            copies.applyPage(next.page, phases != null, tasks, snapshots -> {
                applied = new Watermark(position, next.page.term());
                if (phases != null) {
                    cuts.renderCut(applied, snapshots, phases, this::unblockPages);
                }
                tasks.forEach(EventTask::finishEvent);
                finishPage(next);
            });
        }
    }

    private boolean needsCutList(long cutPosition) {
        boolean isBehind = cutPosition < registrationPosition
                || subscription.getSourcePosition() - cutPosition > MAX_LIVE_LAG
                || waitingCutCount > MAX_LIVE_CUT_COUNT;
        return isBehind
                && cutPosition != refreshedCutPosition
                && !selector.canSkipCut(cutPosition)
                && !selector.isCurrent(cutPosition);
    }

    private void unblockPages() {
        isBlocked = false;
        dispatchPages();
    }

    private void finishPage(QueuedPage queued) {
        queuedBytes -= queued.byteCount;
        if (isPaused && queuedBytes < MAX_QUEUED_BYTES) {
            isPaused = false;
            subscription.resume();
        }
        if (queued.page.position() == registrationPosition) {
            LOG.info(
                    "Replayed the feed to position {} in {} ms",
                    registrationPosition,
                    (clock.getMonotonicNs() - startNs) / 1_000_000);
        }
        onApplied.run();
    }
}
