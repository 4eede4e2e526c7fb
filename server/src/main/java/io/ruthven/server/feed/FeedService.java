package io.ruthven.server.feed;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.PartCursor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer's part of the feed: it admits subscriptions and publishes the applied position. While it has subscribers
 * it obtains read indexes, and ends all subscriptions if it cannot, so none stays with a source that is isolated or behind.
 */
public final class FeedService {
    /** Publishing wakes another thread, whatever the number of commands. A marker does not wait for this. */
    private static final long PUBLISH_INTERVAL_NS = 2_000_000;

    private static final long HEARTBEAT_INTERVAL_NS = 50_000_000;
    private static final int MAX_SUBSCRIBER_COUNT = 1024;

    private final FeedLimits limits;
    private final Platform platform;
    private final EventLoop loop;
    private final ReplicatedLog raft;
    private final Applier applier;
    private final ReadBarriers barriers;

    /**
     * By {@link SubscribeToFeed#receivesPlans}, because the two kinds of subscribers cannot share chunks. Each is created for
     * its first subscription, so that a cluster without any has no threads for it.
     */
    private final Map<Boolean, FeedDispatcher> dispatchers = new TreeMap<>();

    /** The state of the subscribers, or null if there are none. */
    private @Nullable StateMachine publishedState;

    private long publishedPosition;
    private boolean isPaused;
    private boolean isHeartbeatPending;
    private boolean areDelayedPagesScheduled;
    private long cutPosition;

    public FeedService(
            FeedLimits limits,
            Platform platform,
            EventLoop loop,
            ReplicatedLog raft,
            Applier applier,
            ReadBarriers barriers) {
        this.limits = limits;
        this.platform = platform;
        this.loop = loop;
        this.raft = raft;
        this.applier = applier;
        this.barriers = barriers;
    }

    /** Thread-safe. The pages are assembled on {@code connectionLoop}. */
    public void addSubscription(SubscribeToFeed request, Executor connectionLoop, Responder responder) {
        loop.execute(() -> barriers.runAfter(
                new ReadBarrier(request.after(), true),
                ErrorCode.HISTORY_CONFLICT,
                () -> admitSubscription(request, connectionLoop, responder),
                responder::respond));
    }

    /** Called once per poll of the sequencer, after it has applied entries. */
    public void publishPosition() {
        if (!checkPublishedState()) {
            return;
        }
        StateMachine state = applier.getState();
        if (state.getPosition() > publishedPosition
                && (!isPaused || state.getLastMarkerPosition() > publishedPosition)) {
            publishSources();
            scheduleDelayedPages();
            if (!isPaused) {
                isPaused = true;
                loop.schedule(PUBLISH_INTERVAL_NS, () -> isPaused = false);
            }
        }
    }

    /** The last commands before a pause reach live books without a further publication. */
    private void scheduleDelayedPages() {
        if (areDelayedPagesScheduled) {
            return;
        }
        areDelayedPagesScheduled = true;
        long position = publishedPosition;
        loop.schedule(Subscriber.LIVE_BOOK_INTERVAL_NS, () -> {
            areDelayedPagesScheduled = false;
            dispatchers.values().forEach(FeedDispatcher::sendDelayedPages);
            if (publishedPosition != position) {
                scheduleDelayedPages();
            }
        });
    }

    /** Returns whether there are subscribers. Ends them if the replica has stopped serving, or replaced its state. */
    private boolean checkPublishedState() {
        if (publishedState != null && !(raft.isServing() && publishedState.equals(applier.getState()))) {
            failSubscribers(new Failure(ErrorCode.UNAVAILABLE, "the replica has stopped serving"));
        }
        return publishedState != null;
    }

    private void admitSubscription(SubscribeToFeed request, Executor connectionLoop, Responder responder) {
        Failure refusal = findRefusal(request);
        if (refusal != null) {
            responder.respond(refusal);
            return;
        }
        checkPublishedState();
        publishedState = applier.getState();
        publishSources();
        dispatchers
                .computeIfAbsent(request.receivesPlans(), unused -> createDispatcher())
                .addSubscriber(
                        new Subscriber(request, limits, connectionLoop, responder),
                        createSource(request.receivesPlans()));
        scheduleHeartbeat();
    }

    private @Nullable Failure findRefusal(SubscribeToFeed request) {
        if (!Slices.isValidCount(request.sliceCount())
                || request.slices().stream().anyMatch(slice -> slice >= request.sliceCount())) {
            return new Failure(
                    ErrorCode.MALFORMED_REQUEST,
                    "slice count " + request.sliceCount() + " must be a power of two up to " + Slices.BUCKET_COUNT
                            + ", and above each of the slices " + request.slices());
        }
        long afterPosition = request.after().position();
        long activationPosition = applier.getState().getLog().getVersion4Position();
        // A first genesis at version 4 follows no record.
        if (activationPosition == 0 || (afterPosition < activationPosition && activationPosition > 1)) {
            return new Failure(
                    ErrorCode.FAILED_PRECONDITION,
                    "a feed after position " + afterPosition + " needs state machine version 4, which "
                            + (activationPosition == 0 ? "is not active" : "starts at position " + activationPosition));
        }
        long oldestPosition = applier.getState().getOldestPosition();
        if (afterPosition < oldestPosition) {
            return new Failure(
                    ErrorCode.NOT_FOUND,
                    "a feed after position " + afterPosition + " needs the deleted history up to " + oldestPosition);
        }
        return countSubscribers() < MAX_SUBSCRIBER_COUNT
                ? null
                : new Failure(ErrorCode.OVERLOADED, "the limit of " + MAX_SUBSCRIBER_COUNT + " feeds is reached");
    }

    private void publishSources() {
        LogState log = applier.getState().getLog();
        if (applier.getState().getLastMarkerPosition() > publishedPosition) {
            cutPosition = applier.getState().getCuts().getUnconfirmedCuts().stream()
                    .mapToLong(CutInfo::position)
                    .max()
                    .orElse(0);
        }
        publishedPosition = log.getPosition();
        dispatchers.forEach((receivesPlans, dispatcher) -> {
            if (dispatcher.getSubscriberCount() > 0) {
                dispatcher.publishSource(createSource(receivesPlans));
            }
        });
    }

    private FeedSource createSource(boolean receivesPlans) {
        StateMachine state = applier.getState();
        FillHistory history = applier.getHistory();
        return new FeedSource(
                receivesPlans
                        ? (first, last) -> List.of(new PartCursor(history, first, last))
                        : history::openParallelCursors,
                publishedPosition,
                state.getLog()::getTermAt,
                cutPosition,
                receivesPlans ? 0 : state.getStaging().getLastLargePosition());
    }

    private int countSubscribers() {
        return dispatchers.values().stream()
                .mapToInt(FeedDispatcher::getSubscriberCount)
                .sum();
    }

    private void scheduleHeartbeat() {
        if (!isHeartbeatPending) {
            isHeartbeatPending = true;
            loop.schedule(HEARTBEAT_INTERVAL_NS, this::requestReadIndex);
        }
    }

    private void requestReadIndex() {
        if (countSubscribers() == 0) {
            publishedState = null;
            isHeartbeatPending = false;
            return;
        }
        barriers.runAfterReadIndex(
                () -> {
                    dispatchers.values().forEach(FeedDispatcher::sendHeartbeats);
                    isHeartbeatPending = false;
                    scheduleHeartbeat();
                },
                failure -> {
                    failSubscribers(failure);
                    isHeartbeatPending = false;
                });
    }

    private void failSubscribers(Failure failure) {
        publishedState = null;
        dispatchers.values().forEach(dispatcher -> dispatcher.failSubscribers(failure));
    }

    private FeedDispatcher createDispatcher() {
        return new FeedDispatcher(
                limits,
                new ChunkCache(limits),
                platform.getClock(),
                platform.startWorkerPool("feed", 1),
                platform.startLowPriorityPool("feed-scan", limits.scanThreadCount()),
                platform::yieldCore);
    }
}
