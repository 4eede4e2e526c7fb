package io.ruthven.client.read;

import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.transport.BulkConnector;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.Query;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Internal: what reads need from their client.
 *
 * @param shardsGetter returns the shard servers whose address is known
 * @param submitter does not block
 */
public record ReadContext(
        Platform platform,
        EventLoop loop,
        BulkConnector connector,
        long timeoutNs,
        Supplier<List<ShardAddress>> shardsGetter,
        ReplicaQueries replicas,
        Function<Command, CompletableFuture<Result>> submitter) {
    /** Sends a query to any replica, and retries until the client's timeout. */
    @FunctionalInterface
    public interface ReplicaQueries {
        CompletableFuture<ReadAnswer> startQuery(Query query, long minPosition);
    }

    boolean hasShards() {
        return !shardsGetter.get().isEmpty();
    }

    long getNowNs() {
        return platform.getClock().getMonotonicNs();
    }

    long getSeenPosition() {
        return connector.getHistory().getWatermark().position();
    }
}
