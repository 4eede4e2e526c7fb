package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches parts of the header and reference pieces from a follower, and shares each among the clients that ask for it. It
 * verifies nothing and never retries: clients check every piece, and then ask another server. Thread-safe.
 */
final class PartRelay {
    /** The workers of one run ask within this time. */
    private static final long LIFETIME_NS = 5_000_000_000L;

    private static final long REQUEST_TIMEOUT_NS = 5_000_000_000L;
    private static final long MAX_KEPT_BYTES = 64 << 20;

    private final RuthvenClient client;
    private final EventLoop loop;

    // Only the loop accesses these.
    private final Map<Request.GetPiecePart, CompletableFuture<Response.Data>> parts = new HashMap<>();
    private long keptBytes;
    private int sourceIndex;
    private @Nullable RequestConnection connection;

    PartRelay(RuthvenClient client, int shardId) {
        this.client = client;
        loop = client.getBulkConnector().getLoops(1).get(0);
        sourceIndex = shardId;
    }

    void relayPart(Request.GetPiecePart request, Responder responder) {
        loop.execute(() -> {
            var unused = fetchPart(request)
                    .whenComplete((part, failure) -> responder.respond(
                            failure == null
                                    ? part
                                    : RequestFailedException.fromCause(failure).toFailure()));
        });
    }

    private CompletableFuture<Response.Data> fetchPart(Request.GetPiecePart request) {
        CompletableFuture<Response.Data> known = parts.get(request);
        if (known != null) {
            return known;
        }
        RequestConnection source = getConnection();
        CompletableFuture<Response.Data> fetched = source.call(request, Response.Data.class, REQUEST_TIMEOUT_NS);
        parts.put(request, fetched);
        var unused = fetched.whenComplete((part, failure) -> {
            if (failure == null && keptBytes + part.length() <= MAX_KEPT_BYTES) {
                keptBytes += part.length();
                loop.schedule(LIFETIME_NS, () -> {
                    parts.remove(request);
                    keptBytes -= part.length();
                });
                return;
            }
            parts.remove(request);
            if (failure != null
                    && RequestFailedException.fromCause(failure).getCode().isRetryable()) {
                source.close("a request for a part has failed");
            }
        });
        return fetched;
    }

    private RequestConnection getConnection() {
        if (connection == null || connection.isClosed()) {
            List<Integer> sourceIds = new ArrayList<>(client.getConfig().getReplicaIds());
            if (sourceIds.size() > 1) {
                sourceIds.remove((Integer) client.getLeaderId());
            }
            connection = client.getBulkConnector()
                    .connect(loop, sourceIds.get(Math.floorMod(++sourceIndex, sourceIds.size())));
        }
        return connection;
    }
}
