package io.ruthven.client.transport;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The history that one client has seen on any of its connections: a cluster ID and a watermark. Thread-safe. */
public final class HistoryTracker {
    private final @Nullable Failure configurationConflict;
    private volatile @Nullable UUID clusterId;
    private long position;
    private long term;

    /** {@code tokenClusterId} and {@code watermark} come from a history token. */
    public HistoryTracker(@Nullable UUID configuredClusterId, @Nullable UUID tokenClusterId, Watermark watermark) {
        clusterId = tokenClusterId == null ? configuredClusterId : tokenClusterId;
        configurationConflict = configuredClusterId == null || configuredClusterId.equals(clusterId)
                ? null
                : new Failure(
                        ErrorCode.HISTORY_CONFLICT,
                        "the history token belongs to cluster " + tokenClusterId + ", not " + configuredClusterId
                                + ", which is the configured cluster_id");
        position = watermark.position();
        term = watermark.term();
    }

    public @Nullable UUID getClusterId() {
        return clusterId;
    }

    public synchronized Watermark getWatermark() {
        return new Watermark(position, term);
    }

    /** Requires that {@code observed} answers a request which presented this client's watermark. */
    public synchronized void advanceWatermark(Watermark observed) {
        if (observed.position() > position) {
            position = observed.position();
            term = observed.term();
        }
    }

    /** Returns a failure if no cluster can match both the history token and the configuration. */
    public @Nullable Failure getConfigurationConflict() {
        return configurationConflict;
    }

    /** Pins the first cluster ID. Returns null if {@code observed} is the pinned one, and the configured one. */
    public synchronized @Nullable Failure checkClusterId(UUID observed) {
        clusterId = Objects.requireNonNullElse(clusterId, observed);
        return observed.equals(clusterId)
                ? configurationConflict
                : new Failure(
                        ErrorCode.HISTORY_CONFLICT,
                        "the replica belongs to cluster " + observed + ", not " + clusterId);
    }

    /**
     * Checks that the replica has this client's history, and extends that history by everything that the replica has
     * applied. A replica process serves one history only, so this covers each earlier response of {@code connection}.
     * Must be called on the connection's loop.
     */
    public void verifyConnection(
            RequestConnection connection, Runnable onVerified, Consumer<? super Failure> onFailure) {
        connection.send(new Request.Read(new ReadBarrier(getWatermark(), false), new Query.Empty()), response -> {
            Failure failure = acceptResponse(connection, response);
            if (failure == null) {
                onVerified.run();
            } else {
                onFailure.accept(failure);
            }
        });
    }

    private @Nullable Failure acceptResponse(RequestConnection connection, Response response) {
        if (response instanceof Failure failure) {
            return failure;
        }
        UUID observed = connection.getClusterId();
        if (observed == null || !(response instanceof Response.Answer answer)) {
            // The replica had an empty disk at the handshake. The next handshake names its cluster.
            String reason = "the replica has not identified its history";
            connection.close(reason);
            return new Failure(ErrorCode.UNAVAILABLE, reason);
        }
        Failure failure = checkClusterId(observed);
        if (failure == null) {
            advanceWatermark(answer.watermark());
        }
        return failure;
    }
}
