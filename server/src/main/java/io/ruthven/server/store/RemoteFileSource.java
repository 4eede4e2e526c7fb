package io.ruthven.server.store;

import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reaches a replica over bulk connections that are opened on demand and replaced after any failure. */
public final class RemoteFileSource implements FileSource {
    private static final long LIST_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long FETCH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Between machines, one TCP stream carries less than half of what four do. */
    private static final int CONNECTION_COUNT = 4;

    private final Dialer dialer;
    private final EventLoop loop;
    private final int replicaId;
    private final Supplier<@Nullable UUID> clusterIdSupplier;
    private final Map<Integer, RequestConnection> connections = new TreeMap<>();
    private int connectionIndex;

    public RemoteFileSource(Dialer dialer, EventLoop loop, int replicaId, Supplier<@Nullable UUID> clusterIdSupplier) {
        this.dialer = dialer;
        this.loop = loop;
        this.replicaId = replicaId;
        this.clusterIdSupplier = clusterIdSupplier;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(Request request) {
        long timeoutNs = request instanceof Request.ListFiles ? LIST_TIMEOUT_NS : FETCH_TIMEOUT_NS;
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (request instanceof Request.FetchFile) {
                connectionIndex = (connectionIndex + 1) % CONNECTION_COUNT;
            }
            RequestConnection used = getConnection();
            // The others are probably half-open if this one fails, and each would cost a timeout of its own.
            List<RequestConnection> openConnections = List.copyOf(connections.values());
            var unused = used.call(request, Response.Data.class, timeoutNs).whenComplete((data, error) -> {
                if (error == null) {
                    result.complete(data.array());
                } else {
                    if (!(error instanceof RequestFailedException refusal
                            && refusal.getCode() == ErrorCode.NOT_FOUND)) {
                        openConnections.forEach(connection -> connection.close("an earlier request failed"));
                    }
                    result.completeExceptionally(error);
                }
            });
        });
        return result;
    }

    private RequestConnection getConnection() {
        RequestConnection connection = connections.get(connectionIndex);
        if (connection == null || connection.isClosed()) {
            connection = new RequestConnection(dialer, loop, replicaId, Purpose.BULK, clusterIdSupplier.get());
            connections.put(connectionIndex, connection);
        }
        return connection;
    }
}
