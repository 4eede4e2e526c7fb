package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.shard.SliceCopies.Copy;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.file.SliceFileName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one subscription of the feed to a set of copies, from the lowest of their positions. It hands pages to the row
 * threads, cuts to {@link ShardCuts} and checkpoints to a {@link CheckpointWriter}. While a cut renders, later pages
 * wait, because a change to a snapshot's rows would copy 7 KiB; see journal/design/shard-server.md.
 */
final class FeedApplier implements FeedListener {
    /** The owner of an applier. */
    interface Host {
        /** Runs when the page of {@code event} is dispatched. */
        List<EventTask> startEvent(FeedApplier applier, Watermark watermark, FeedEvent event);

        /** Returns whether the next page must wait until another {@link #dispatchPages}. */
        boolean isHeld(FeedApplier applier);

        void onApplied(FeedApplier applier);

        void onFailure(FeedApplier applier, Failure failure);

        /** Returns the slices of the server in the order of rendering. */
        List<Integer> listRankedSlices();
    }

    /** What the appliers of one server share. */
    record Context(ClusterLink link, SliceCopies threads, ShardCuts cuts, Supplier<CheckpointWriter> writerFactory) {}

    /** What a page counts against the limit of the queue, beyond its changes. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    /** A server that trails its source by more positions, or by more cuts, asks whether a cut is still needed. */
    private static final long MAX_LIVE_LAG = 1_000_000;

    private static final int MAX_LIVE_CUT_COUNT = 3;

    /** {@code cutPhases} is null unless the page ends with a cut. */
    private record QueuedPage(
            FeedPage page, long changeBytes, @Nullable CutPhases cutPhases) {}

    private final Context context;
    private final Host host;
    private final RuthvenClient client;
    private final CutSelector selector;
    private final CheckpointWriter checkpoints;
    private final long maxQueuedBytes;

    /** The end of the log when this applier started. */
    private final long livePosition;

    private final Queue<QueuedPage> waitingPages = new ArrayDeque<>();
    private int waitingCutCount;

    /** Includes the pages that the row threads have not finished. */
    private long queuedBytes;

    /** Whether the pages wait for a render or for the selector's answer. */
    private boolean isBlocked;

    private boolean isPaused;
    private long refreshedCutPosition;
    private Map<Integer, Copy> copies = Map.of();
    private FeedSubscription subscription;
    private Watermark dispatched;
    private Watermark applied;

    /** Must be called on the client's loop. {@code maxQueuedBytes} limits the changes that wait for the row threads. */
    FeedApplier(Context context, Host host, Watermark start, Collection<Copy> initialCopies, long maxQueuedBytes) {
        this.context = context;
        this.host = host;
        this.maxQueuedBytes = maxQueuedBytes;
        client = context.link.getClient();
        selector = new CutSelector(client);
        checkpoints = context.writerFactory.get();
        livePosition = context.link.getStatus().watermark().position();
        dispatched = start;
        applied = start;
        setCopies(initialCopies.stream());
        subscription = startSubscription();
    }

    static boolean isCut(FeedPage page) {
        FeedEvent event = page.event();
        return event != null && (event.command() instanceof CreateCut || event.command() instanceof PinEndOfDay);
    }

    /** Returns the position that all row threads have reached. Each cut up to it is kept, or has been dropped. */
    boolean isComputingFile(SliceFileName name) {
        return checkpoints.isComputingFile(name);
    }

    Watermark getAppliedWatermark() {
        return applied;
    }

    /** Returns the end of the last page that the row threads have received. */
    Watermark getDispatchedWatermark() {
        return dispatched;
    }

    /** Returns whether it has yet to reach the position at which the log ended when it started. */
    boolean isReplaying() {
        return isReplayingAt(applied.position());
    }

    boolean isReplayingAt(long position) {
        return position < livePosition;
    }

    /** Returns why the feed has no source, or an empty string. */
    String getFailureText() {
        return subscription.getSourceId() == 0 ? subscription.getLastFailureText() : "";
    }

    long getSourcePosition() {
        return subscription.getSourcePosition();
    }

    /** Returns an immutable map by slice. */
    Map<Integer, Copy> getCopies() {
        return copies;
    }

    /** Requires copies that are at the dispatched position, or at a later base. */
    void addCopies(Collection<Copy> added) {
        added.forEach(copy -> copy.basePosition = Math.max(copy.basePosition, dispatched.position()));
        setCopies(Stream.concat(copies.values().stream(), added.stream()));
        close();
        subscription = startSubscription();
    }

    /** The changes of the slice still arrive until the next {@link #addCopies}. */
    void removeCopy(int slice) {
        setCopies(copies.values().stream().filter(copy -> copy.slice != slice));
    }

    /** Drops the waiting pages. The dispatched ones are still applied. */
    void close() {
        subscription.close();
        waitingPages.forEach(queued -> queuedBytes -= queued.changeBytes + PAGE_OVERHEAD_BYTES);
        waitingPages.clear();
        waitingCutCount = 0;
        isPaused = false;
    }

    @Override
    public boolean onPage(FeedPage page) {
        if (page.event() != null && page.event().command() instanceof DropLocalRows) {
            context.link.recordDrop(page.position());
        }
        boolean isCut = isCut(page) && context.link.isShardedAt(page.position());
        long changeBytes =
                page.sections().stream().mapToLong(FeedPage.Section::length).sum();
        waitingPages.add(new QueuedPage(
                page, changeBytes, isCut ? new CutPhases(client.getPlatform().getClock()) : null));
        waitingCutCount += isCut ? 1 : 0;
        queuedBytes += changeBytes + PAGE_OVERHEAD_BYTES;
        dispatchPages();
        isPaused = queuedBytes >= maxQueuedBytes;
        return !isPaused;
    }

    @Override
    public void onFailure(Failure failure) {
        host.onFailure(this, failure);
    }

    void dispatchPages() {
        while (!isBlocked && !waitingPages.isEmpty() && !host.isHeld(this)) {
            QueuedPage next = waitingPages.element();
            long position = next.page.position();
            if (next.cutPhases != null && needsCutList(position)) {
                refreshedCutPosition = position;
                isBlocked = true;
                selector.refreshCuts(this::unblockPages);
                return;
            }
            if (!checkpoints.tryAdmitPage(next.page, next.changeBytes)) {
                return;
            }
            waitingPages.remove();
            waitingCutCount -= next.cutPhases != null ? 1 : 0;
            dispatchPage(next);
        }
    }

    private void dispatchPage(QueuedPage queued) {
        FeedPage page = queued.page;
        Watermark watermark = new Watermark(page.position(), page.term());
        dispatched = watermark;
        List<EventTask> tasks = new ArrayList<>();
        FeedEvent event = page.event();
        if (event != null) {
            tasks.addAll(host.startEvent(this, watermark, event));
            if (event.isSliceCheckpoint()) {
                tasks.add(checkpoints.startCheckpoint(watermark, copies.values(), this::dispatchPages));
            }
            if (queued.cutPhases != null && !selector.canSkipCut(page.position())) {
                isBlocked = true;
                tasks.add(createCutTask(watermark, queued.cutPhases));
            }
        }
        context.threads.applyPage(copies, page, tasks, () -> {
            applied = watermark;
            tasks.forEach(EventTask::finishEvent);
            queuedBytes -= queued.changeBytes + PAGE_OVERHEAD_BYTES;
            if (isPaused && queuedBytes < maxQueuedBytes) {
                isPaused = false;
                subscription.resume();
            }
            host.onApplied(this);
        });
    }

    private EventTask createCutTask(Watermark cut, CutPhases phases) {
        Map<Integer, Copy> visitedCopies = copies;
        Map<Integer, SliceSnapshot> snapshots = new ConcurrentSkipListMap<>();
        return new EventTask() {
            @Override
            public void visitCopy(int slice, Slice copy) {
                snapshots.put(slice, copy.takeSnapshot());
            }

            @Override
            public void finishEvent() {
                Map<Integer, SliceSnapshot> ranked = new LinkedHashMap<>();
                for (int slice : host.listRankedSlices()) {
                    if (snapshots.containsKey(slice) && Objects.equals(copies.get(slice), visitedCopies.get(slice))) {
                        ranked.put(slice, snapshots.remove(slice));
                    }
                }
                snapshots.values().forEach(SliceSnapshot::close);
                context.cuts.renderCut(cut, ranked, phases, FeedApplier.this::unblockPages);
            }
        };
    }

    private void setCopies(Stream<Copy> next) {
        Map<Integer, Copy> bySlice = new TreeMap<>();
        next.forEach(copy -> bySlice.put(copy.slice, copy));
        copies = Collections.unmodifiableMap(bySlice);
    }

    private FeedSubscription startSubscription() {
        SubscribeToFeed request =
                SubscribeToFeed.withPlans(dispatched, context.threads.getSliceCount(), List.copyOf(copies.keySet()));
        return FeedSubscription.start(
                client,
                client.getLoop(),
                request,
                context.link.getRegistration().shardId(),
                this);
    }

    private boolean needsCutList(long cutPosition) {
        boolean isBehind = cutPosition < livePosition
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
}
