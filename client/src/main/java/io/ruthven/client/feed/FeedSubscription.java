package io.ruthven.client.feed;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed changes of some slices after a watermark: in order, without gap or repeat, through failover. It reads
 * from a follower or a learner, else from the leader, and retries without a timeout. Its methods are thread-safe.
 */
public final class FeedSubscription implements AutoCloseable {
    private static final long TICK_INTERVAL_NS = 50_000_000;

    /** A source that is current sends a heartbeat every 50 ms. Counting ticks excuses a pause of this process. */
    private static final int MAX_SILENT_TICKS = 14;

    /** After this many silent ticks, the subscription moves to another source that is ahead. */
    private static final int SUSPICION_TICKS = 2;

    /** The first page also waits for the handshake and a read index. */
    private static final int MAX_SILENT_TICKS_AT_START = 40;

    private final RuthvenClient client;
    private final EventLoop loop;
    private final SubscribeToFeed request;
    private final FeedListener listener;
    private final SourceRanking ranking;
    private final PageAssembler assembler;

    private @Nullable RequestConnection connection;
    private @Nullable RequestConnection probe;
    private long observedReceiveMark;
    private int remainingTickCount;
    private boolean isPaused;
    private volatile boolean isClosed;
    private int sourceId;
    private volatile int activeSourceId;
    private volatile long sourcePosition;
    private volatile String lastFailureText = "";

    private FeedSubscription(
            RuthvenClient client, EventLoop loop, SubscribeToFeed request, int subscriberIndex, FeedListener listener) {
        this.client = client;
        this.loop = loop;
        this.request = request;
        this.listener = listener;
        ranking = new SourceRanking(client, subscriberIndex);
        assembler = new PageAssembler(request.after());
    }

    /**
     * Subscribes with the credential of {@code client}, on a connection of {@code loop}. It ends when the client closes.
     *
     * @param subscriberIndex such as a shard ID; consecutive values prefer different followers
     */
    public static FeedSubscription start(
            RuthvenClient client, EventLoop loop, SubscribeToFeed request, int subscriberIndex, FeedListener listener) {
        FeedSubscription subscription = new FeedSubscription(client, loop, request, subscriberIndex, listener);
        loop.execute(subscription::tickPeriodically);
        return subscription;
    }

    /** Continues after {@link FeedListener#onPage} has returned false. It takes effect after the current call of that. */
    public void resume() {
        loop.execute(() -> {
            isPaused = false;
            if (connection != null) {
                connection.setReadEnabled(true);
            }
        });
    }

    /** Returns the end of the last page that the listener has received. */
    public Watermark getWatermark() {
        return assembler.getWatermark();
    }

    /** Returns the replica that has sent a page on the current connection, or 0. */
    public int getSourceId() {
        return activeSourceId;
    }

    /** Returns the position that the source had applied at its last page, or 0 before the first. */
    public long getSourcePosition() {
        return sourcePosition;
    }

    /** Returns why the subscription last left a source, or an empty string if it has received a page since. */
    public String getLastFailureText() {
        return lastFailureText;
    }

    /** If called on the subscription's loop, the listener receives no further call. */
    @Override
    public void close() {
        isClosed = true;
        loop.execute(this::disconnect);
    }

    private void tickPeriodically() {
        if (isClosed || client.isClosed()) {
            disconnect();
            return;
        }
        if (connection != null && !isPaused) {
            checkSource(connection);
        }
        connectIfDue();
        loop.schedule(TICK_INTERVAL_NS, this::tickPeriodically);
    }

    private void checkSource(RequestConnection current) {
        if (current.getReceiveMark() != observedReceiveMark && current.getReceivedFrameCount() > 0) {
            observedReceiveMark = current.getReceiveMark();
            remainingTickCount = MAX_SILENT_TICKS;
        } else if (--remainingTickCount == 0) {
            current.close("its feed is silent");
            return;
        }
        if (probe != null || activeSourceId == 0) {
            return;
        }
        if (prefersAnotherSource()) {
            probeSource(ranking.selectSource(getNowNs()));
        } else if (isSourceSuspected()) {
            probeSource(ranking.selectOtherSource(sourceId, getNowNs()));
        }
    }

    private boolean prefersAnotherSource() {
        return (sourceId == client.getLeaderId() || client.isSlow(sourceId))
                && ranking.selectSource(getNowNs()) != sourceId;
    }

    /** Another source would send an incomplete range again from its start. */
    private boolean isSourceSuspected() {
        return connection != null
                && connection.getReceiveMark() == observedReceiveMark
                && remainingTickCount <= MAX_SILENT_TICKS - SUSPICION_TICKS
                && !isPaused
                && !assembler.hasIncompleteRange();
    }

    /** A working feed is interrupted only for a source that has answered a subscription to no slices. */
    private void probeSource(int candidateId) {
        if (candidateId == sourceId) {
            return;
        }
        RequestConnection opened = client.getBulkConnector().connect(loop, candidateId);
        probe = opened;
        opened.send(new SubscribeToFeed(getWatermark(), request.sliceCount(), List.of()), response -> {
            if (!opened.equals(probe)) {
                return;
            }
            closeProbe();
            if (response instanceof Failure failure) {
                ranking.recordFailure(candidateId, failure, getNowNs());
            } else if (prefersAnotherSource()) {
                disconnect();
                connectIfDue();
            } else if (isSourceSuspected()
                    && response instanceof Response.Answer answer
                    && answer.watermark().position() > getWatermark().position()) {
                disconnect();
                connectToSource(candidateId);
            }
        });
    }

    private void closeProbe() {
        RequestConnection previous = probe;
        probe = null;
        if (previous != null) {
            previous.close("the probe has ended");
        }
    }

    private void connectIfDue() {
        if (connection != null || isPaused || isClosed) {
            return;
        }
        int selectedId = ranking.selectSource(getNowNs());
        if (ranking.canDial(selectedId, getNowNs())) {
            connectToSource(selectedId);
        }
    }

    private void connectToSource(int selectedId) {
        RequestConnection opened = client.getBulkConnector().connect(loop, selectedId);
        connection = opened;
        sourceId = selectedId;
        observedReceiveMark = opened.getReceiveMark();
        remainingTickCount = MAX_SILENT_TICKS_AT_START;
        Consumer<Response> handler = response -> onResponse(opened, response);
        Runnable sender = () -> opened.send(
                new SubscribeToFeed(
                        getWatermark(),
                        request.sliceCount(),
                        request.slices(),
                        request.isLiveBook(),
                        request.lastPosition(),
                        request.receivesPlans()),
                handler);
        if (getWatermark().position() > 0 && getWatermark().term() == 0) {
            // A cut does not name its term, so the client's watermark identifies the history instead.
            client.getBulkConnector().getHistory().verifyConnection(opened, sender, handler);
        } else {
            sender.run();
        }
    }

    private void disconnect() {
        RequestConnection previous = connection;
        connection = null;
        activeSourceId = 0;
        assembler.discardIncompleteRange();
        closeProbe();
        if (previous != null) {
            previous.close("the subscription has left this source");
        }
    }

    private void onResponse(RequestConnection source, Response response) {
        if (isClosed || !source.equals(connection)) {
            return;
        }
        UUID clusterId = source.getClusterId();
        if (response instanceof Failure failure) {
            leaveSource(failure);
        } else if (clusterId == null || !(response instanceof Response.Answer answer) || answer.isLast()) {
            source.close("expected a feed page of an identified cluster");
        } else {
            Failure conflict = client.getBulkConnector().getHistory().checkClusterId(clusterId);
            if (conflict == null) {
                deliverPage(source, answer);
            } else {
                leaveSource(conflict);
            }
        }
    }

    private void deliverPage(RequestConnection source, Response.Answer answer) {
        FeedPage page;
        try {
            page = assembler.acceptPage(FeedPage.decode(new ByteReader(answer.fragment())));
        } catch (MalformedDataException e) {
            source.close(ErrorCode.MALFORMED_REQUEST, String.valueOf(e.getMessage()));
            return;
        }
        ranking.recordSuccess(sourceId);
        activeSourceId = sourceId;
        sourcePosition = answer.watermark().position();
        lastFailureText = "";
        if (page != null && !listener.onPage(page)) {
            isPaused = true;
            source.setReadEnabled(false);
        }
    }

    private void leaveSource(Failure failure) {
        disconnect();
        lastFailureText = failure.message();
        ranking.recordFailure(sourceId, failure, getNowNs());
        if (!failure.code().isRetryable() && ranking.isRefusedByMajority()) {
            isClosed = true;
            listener.onFailure(failure);
        }
        connectIfDue();
    }

    private long getNowNs() {
        return client.getPlatform().getClock().getMonotonicNs();
    }
}
