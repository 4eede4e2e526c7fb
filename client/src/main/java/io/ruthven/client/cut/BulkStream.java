package io.ruthven.client.cut;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bulk connection that stays open between cuts and is replaced when it has closed or stopped answering. */
final class BulkStream implements CutStream {
    /** Longer than the rebuild of an old cut. It detects a peer that vanished without closing the connection. */
    private static final long RESPONSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

    private final EventLoop loop;
    private final Clock clock;
    private final Supplier<RequestConnection> connector;
    private @Nullable RequestConnection connection;
    private int pendingCount;
    private long waitStartNs;
    private boolean isClosed;

    BulkStream(EventLoop loop, Clock clock, Supplier<RequestConnection> connector) {
        this.loop = loop;
        this.clock = clock;
        this.connector = connector;
    }

    /** Starts the handshake unless the connection is open. */
    void connect() {
        runConnected(opened -> {});
    }

    @Override
    public void sendRequest(Request request, Consumer<Response> callback) {
        runConnected(opened -> {
            if (pendingCount++ == 0) {
                waitStartNs = clock.getMonotonicNs();
            }
            opened.send(request, response -> {
                pendingCount--;
                waitStartNs = clock.getMonotonicNs();
                callback.accept(response);
            });
        });
    }

    void close() {
        loop.execute(() -> {
            isClosed = true;
            if (connection != null) {
                connection.close("the client is closed");
            }
        });
    }

    private void runConnected(Consumer<RequestConnection> action) {
        loop.execute(() -> {
            if (isClosed) {
                return;
            }
            if (connection != null && pendingCount > 0 && clock.getMonotonicNs() - waitStartNs > RESPONSE_TIMEOUT_NS) {
                connection.close("the request timed out");
            }
            if (connection == null || connection.isClosed()) {
                connection = connector.get();
            }
            action.accept(connection);
        });
    }
}
