package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.EventLoop;
import io.ruthven.storage.file.DataDirectory;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start of a shard server: it reads the slice map, binds the data directory to the cluster, and logs its incarnation.
 * Each step is repeated until the cluster answers. A refusal is fatal. Runs on the client's loop.
 */
final class Registration {
    private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
    private static final long RETRY_DELAY_NS = 100_000_000;

    private final RuthvenClient client;
    private final EventLoop loop;
    private final RegisterShard identity;
    private final DataDirectory directory;
    private final BiConsumer<RegisterShard, SliceMap> onRegistered;
    private volatile @Nullable UUID clusterId;

    /** Blocks while it reads {@code directory}. It ignores the position in {@code identity}. */
    Registration(
            RuthvenClient client,
            RegisterShard identity,
            DataDirectory directory,
            BiConsumer<RegisterShard, SliceMap> onRegistered) {
        this.client = client;
        this.loop = client.getLoop();
        this.identity = identity;
        this.directory = directory;
        this.onRegistered = onRegistered;
        ShardIdentity stored = ShardIdentity.readFile(directory, identity.shardId());
        clusterId = stored == null ? null : stored.clusterId();
    }

    /** Returns the cluster of the data directory, or null while it has none. Thread-safe. */
    @Nullable
    UUID getClusterId() {
        return clusterId;
    }

    void requestSliceMap() {
        // A new task, because a future would swallow the exception that stops the server.
        var unused = client.getSliceMap()
                .whenComplete((map, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        bindDirectory(
                                new RegisterShard(
                                        identity.shardId(),
                                        identity.failureDomain(),
                                        identity.incarnation(),
                                        map.position()),
                                map.value());
                    } else {
                        retryMapRequest(RequestFailedException.fromCause(failure));
                    }
                }));
    }

    private void retryMapRequest(RequestFailedException failure) {
        if (!failure.getCode().isRetryable()) {
            throw failure;
        }
        LOG.warn("Waiting for the slice map: {}", failure.getMessage());
        loop.schedule(RETRY_DELAY_NS, this::requestSliceMap);
    }

    private void bindDirectory(RegisterShard command, SliceMap map) {
        UUID actualId = Objects.requireNonNull(client.getClusterId());
        if (clusterId != null && !clusterId.equals(actualId)) {
            throw new ConfigException("the data directory belongs to cluster " + clusterId
                    + ", but the configured replicas to cluster " + actualId);
        }
        if (map.listSlices(command.shardId()).isEmpty()) {
            throw new ConfigException("cluster " + actualId + " assigns no slice to shard server " + command.shardId()
                    + ": shard servers must be in the configuration before `bootstrap`, and cannot be added later");
        }
        if (clusterId != null) {
            submitCommand(command, map);
            return;
        }
        Executor fileWriter = client.getPlatform().startWorkerPool("identity-writer", 1);
        fileWriter.execute(() -> {
            new ShardIdentity(actualId, command.shardId()).writeFile(directory);
            clusterId = actualId;
            loop.execute(() -> submitCommand(command, map));
        });
    }

    private void submitCommand(RegisterShard command, SliceMap map) {
        var unused = client.submit(command)
                .thenAccept(result -> loop.execute(() -> {
                    if (result.isSuccess()) {
                        onRegistered.accept(command, map);
                    } else if (result.status() == Status.UNKNOWN) {
                        loop.schedule(RETRY_DELAY_NS, () -> submitCommand(command, map));
                    } else if (result.reason() == Reason.STALE_INCARNATION) {
                        // Another process has registered since the map was read, and it may be dead.
                        loop.schedule(RETRY_DELAY_NS, this::requestSliceMap);
                    } else {
                        throw new IllegalStateException("the cluster refused the registration of shard server "
                                + command.shardId() + ": " + result.reason().getLabel());
                    }
                }));
    }
}
