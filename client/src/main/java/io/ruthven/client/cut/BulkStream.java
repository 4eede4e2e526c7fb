package io.ruthven.client.cut;

import io.ruthven.client.transport.BulkConnector;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A bulk connection that stays open between cuts and is replaced when it has closed or stopped answering. */
final class BulkStream implements CutStream {
    private final Clock clock;
    private final EventLoop loop;
    private final BulkConnector connector;
    private final int replicaId;
    private volatile @Nullable RequestConnection connection;
    private volatile long minLatencyNs;
    private boolean isClosed;

    BulkStream(Clock clock, EventLoop loop, BulkConnector connector, int replicaId) {
        this.clock = clock;
        this.loop = loop;
        this.connector = connector;
        this.replicaId = replicaId;
    }

    /** Starts the handshake unless the connection is open. */
    void connect() {
        runConnected(opened -> {});
    }

    /** The manifest or root determines every byte of a cut, so only that is checked against the client's history. */
    @Override
    public void sendRequest(Request request, Consumer<Response> callback) {
        runConnected(opened -> {
            if (request instanceof Request.GetCutManifest manifest) {
                requestManifest(opened, request, manifest.position(), callback);
            } else if (request instanceof Request.GetCutRoot root) {
                requestManifest(opened, request, root.position(), callback);
            } else {
                long sendNs = clock.getMonotonicNs();
                opened.send(request, response -> {
                    recordLatency(response, clock.getMonotonicNs() - sendNs);
                    callback.accept(response);
                });
            }
        });
    }

    @Override
    public long getMinLatencyNs() {
        return minLatencyNs;
    }

    /** A failure may come from this process. */
    private void recordLatency(Response response, long latencyNs) {
        if (!(response instanceof Response.Failure) && (minLatencyNs == 0 || latencyNs < minLatencyNs)) {
            minLatencyNs = Math.max(1, latencyNs);
        }
    }

    @Override
    public int getPartialByteCount() {
        RequestConnection current = connection;
        return current == null ? 0 : current.getPartialByteCount();
    }

    /** If the client's history already includes the cut, the replica's is checked during the render instead of after it. */
    private void requestManifest(
            RequestConnection source, Request request, long position, Consumer<Response> callback) {
        AtomicBoolean isVerified = new AtomicBoolean();
        if (connector.getHistory().getWatermark().position() >= position) {
            connector.getHistory().verifyConnection(source, () -> isVerified.set(true), failure -> {});
        }
        source.send(request, response -> {
            if (isVerified.get() && response instanceof Response.Data) {
                callback.accept(response);
            } else {
                verifyManifest(source, RequestConnection.detachResponse(response), callback);
            }
        });
    }

    /** That a cut does not exist may also be the answer of another history. */
    private void verifyManifest(RequestConnection source, Response response, Consumer<Response> callback) {
        if (response instanceof Response.Failure failure && failure.code().isRetryable()) {
            callback.accept(response);
        } else {
            connector.getHistory().verifyConnection(source, () -> callback.accept(response), callback);
        }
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
            if (connection == null || connection.isClosed()) {
                connection = connector.connect(loop, replicaId);
            }
            action.accept(connection);
        });
    }
}
