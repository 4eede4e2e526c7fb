package io.ruthven.client.read;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to each server that reads have used, and which of those servers to avoid. */
final class ServerLinks {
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

    private final ReadContext context;
    private final Map<Integer, Link> links = new TreeMap<>();
    private boolean isClosed;

    ServerLinks(ReadContext context) {
        this.context = context;
    }

    /** Returns whether a request to the server is overdue, or has failed recently. */
    boolean isAvoided(int serverId) {
        Link link = links.get(serverId);
        return link != null && (link.overdueCount > 0 || context.getNowNs() - link.avoidedUntilNs < 0);
    }

    /** Passes the whole answer or a failure to {@code consumer}, also after it has run {@code onTimeout}. */
    void sendRead(int serverId, Request.Read read, long timeoutNs, Runnable onTimeout, Consumer<Response> consumer) {
        if (isClosed) {
            consumer.accept(new Response.Failure(ErrorCode.UNAVAILABLE, "the client is closed"));
            return;
        }
        Link link = links.computeIfAbsent(serverId, id -> new Link(context.getNowNs()));
        if (link.connection == null || link.connection.isClosed()) {
            link.connection = context.connector().connect(context.loop(), serverId);
        }
        Call call = new Call(link, onTimeout, consumer);
        link.connection.send(read, call::onResponse);
        context.loop().schedule(timeoutNs, call::onTimeout);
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
                link.avoidedUntilNs = context.getNowNs() + AVOIDANCE_NS;
            }
            consumer.accept(response);
        }
    }
}
