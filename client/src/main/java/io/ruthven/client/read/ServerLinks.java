package io.ruthven.client.read;

import io.ruthven.client.transport.BulkConnector;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Internal: one connection to each server that reads have used, and which of those servers to avoid. */
public final class ServerLinks {
    private static final long AVOIDANCE_NS = 2_000_000_000;

    private static final class Link {
        @Nullable
        RequestConnection connection;

        int overdueCount;
        long avoidedUntilNs;

        Link(long nowNs) {
            avoidedUntilNs = nowNs;
        }
    }

    private final Clock clock;
    private final EventLoop loop;
    private final BulkConnector connector;
    private final Map<Integer, Link> links = new TreeMap<>();
    private boolean isClosed;

    /** Only {@code loop} may call the methods. */
    public ServerLinks(Clock clock, EventLoop loop, BulkConnector connector) {
        this.clock = clock;
        this.loop = loop;
        this.connector = connector;
    }

    /** Returns whether a request to the server is overdue, or has failed recently. */
    public boolean isAvoided(int serverId) {
        Link link = links.get(serverId);
        return link != null && (link.overdueCount > 0 || clock.getMonotonicNs() - link.avoidedUntilNs < 0);
    }

    /** Passes the whole answer or a failure to {@code consumer}, also after it has run {@code onTimeout}. */
    public void sendRead(
            int serverId, Request.Read read, long timeoutNs, Runnable onTimeout, Consumer<Response> consumer) {
        if (isClosed) {
            consumer.accept(new Response.Failure(ErrorCode.UNAVAILABLE, "the client is closed"));
            return;
        }
        Link link = links.computeIfAbsent(serverId, id -> new Link(clock.getMonotonicNs()));
        if (link.connection == null || link.connection.isClosed()) {
            link.connection = connector.connect(loop, serverId);
        }
        Call call = new Call(link, onTimeout, consumer);
        link.connection.send(read, call::onResponse);
        loop.schedule(timeoutNs, call::onTimeout);
    }

    void close() {
        isClosed = true;
        for (Link link : links.values()) {
            if (link.connection != null) {
                link.connection.close("the client is closed");
            }
        }
    }

    private final class Call {
        private final Link link;
        private final Runnable onTimeout;
        private final Consumer<Response> consumer;
        private @Nullable ByteWriter fragments;
        private boolean isDone;
        private boolean isOverdue;

        Call(Link link, Runnable onTimeout, Consumer<Response> consumer) {
            this.link = link;
            this.onTimeout = onTimeout;
            this.consumer = consumer;
        }

        void onResponse(Response response) {
            if (response instanceof Response.Answer answer && (!answer.isLast() || fragments != null)) {
                fragments = fragments == null ? new ByteWriter() : fragments;
                fragments.writeRaw(answer.fragment(), 0, answer.fragment().length);
                if (answer.isLast()) {
                    finishCall(new Response.Answer(answer.watermark(), true, fragments.toByteArray()));
                }
            } else {
                finishCall(response);
            }
        }

        void onTimeout() {
            if (!isDone) {
                isOverdue = true;
                link.overdueCount++;
                onTimeout.run();
            }
        }

        private void finishCall(Response received) {
            Response response =
                    received instanceof Response.Answer answer ? CheckedAnswers.verifyAnswer(answer) : received;
            isDone = true;
            fragments = null;
            link.overdueCount -= isOverdue ? 1 : 0;
            if (isOverdue || (response instanceof Response.Failure failure && failure.code() != ErrorCode.NOT_FOUND)) {
                link.avoidedUntilNs = clock.getMonotonicNs() + AVOIDANCE_NS;
            }
            consumer.accept(response);
        }
    }
}
