package io.ruthven.http;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.sequencer.query.SharedClients;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The Java client through which HTTP reaches what this replica does not hold. It has the replica's credential, so a caller
 * checks the principal's role first. Thread-safe.
 */
final class ClusterRelay implements AutoCloseable {
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(10));

    private final ClusterConfig config;
    private @Nullable RuthvenClient client;
    private boolean isClosed;
    private volatile boolean isSharded;

    ClusterRelay(ClusterConfig config) {
        this.config = config;
    }

    /** Returns whether a request has found the rows on shard servers. A migration never moves them back. */
    boolean isSharded() {
        return isSharded;
    }

    boolean hasShardServers() {
        return !config.getShards().isEmpty();
    }

    void setSharded() {
        isSharded = true;
    }

    /** Starts {@code operation} on a client that has seen {@code watermark}, which this replica has applied. */
    <T> CompletableFuture<T> startCall(Watermark watermark, Function<RuthvenClient, CompletableFuture<T>> operation) {
        return SharedClients.startCall(openClient(), watermark, operation);
    }

    @Override
    public void close() {
        RuthvenClient current;
        synchronized (this) {
            isClosed = true;
            current = client;
        }
        if (current != null) {
            current.close();
        }
    }

    private synchronized RuthvenClient openClient() {
        if (isClosed) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the replica is stopping");
        }
        if (client == null || client.isClosed()) {
            client = RuthvenClient.connect(config, SETTINGS);
        }
        return client;
    }
}
