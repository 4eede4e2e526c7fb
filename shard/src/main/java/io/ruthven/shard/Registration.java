package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.shard.file.ShardIdentity;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start of a shard server: it binds the data directory to the cluster, logs its incarnation, and checks that the log
 * has the position of its newest file. Each step is repeated until the cluster answers. A refusal is fatal. Runs on the
 * client's loop.
 */
final class Registration {
    /** {@code status} is from after {@code command}, and {@code fileNames} lists the slice files on the disk. */
    record Outcome(RegisterShard command, SliceStatus status, List<SliceFileName> fileNames) {}

    private static final Logger LOG = LoggerFactory.getLogger(Registration.class);
    private static final long RETRY_DELAY_NS = 100_000_000;
    private static final long MIGRATION_POLL_INTERVAL_NS = 250_000_000;

    private final RuthvenClient client;
    private final EventLoop loop;
    private final RegisterShard identity;
    private final DataDirectory directory;
    private final Consumer<Outcome> onRegistered;
    private final List<SliceFileName> fileNames;
    private volatile @Nullable UUID clusterId;
    private boolean isAwaitingMigration;

    /** Blocks while it reads {@code directory}. It ignores the position in {@code identity}. */
    Registration(
            RuthvenClient client, RegisterShard identity, DataDirectory directory, Consumer<Outcome> onRegistered) {
        this.client = client;
        this.loop = client.getLoop();
        this.identity = identity;
        this.directory = directory;
        this.onRegistered = onRegistered;
        ShardIdentity stored = ShardIdentity.readFile(directory, identity.shardId());
        clusterId = stored == null ? null : stored.clusterId();
        fileNames = SliceFileName.listNames(directory);
        if (stored == null && !fileNames.isEmpty()) {
            throw new ConfigException(
                    "the data directory has slice files, but lacks " + SealedFileNames.SHARD_IDENTITY);
        }
        directory.listFiles(DataDirectory.SCRATCH).forEach(directory::deleteFile);
    }

    /** Returns the cluster of the data directory, or null while it has none. Thread-safe. */
    @Nullable
    UUID getClusterId() {
        return clusterId;
    }

    String describeWait() {
        return isAwaitingMigration ? "the start of a migration" : "its registration with the leader";
    }

    void requestSliceMap() {
        // A new task, because a future would swallow the exception that stops the server.
        var unused = client.query(new Query.Migration())
                .whenComplete((answer, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        bindDirectory(
                                new RegisterShard(
                                        identity.shardId(),
                                        identity.failureDomain(),
                                        identity.incarnation(),
                                        answer.position()),
                                MigrationStatus.decode(new ByteReader(answer.value())));
                    } else {
                        retryRequest(failure, this::requestSliceMap);
                    }
                }));
    }

    private void retryRequest(Throwable cause, Runnable request) {
        RequestFailedException failure = RequestFailedException.fromCause(cause);
        if (failure.getCode() == ErrorCode.FAILED_PRECONDITION) {
            throw new MigrationAbandonedException(identity.shardId());
        }
        if (!failure.getCode().isRetryable()) {
            throw failure;
        }
        LOG.warn("Waiting for the slice map: {}", failure.getMessage());
        loop.schedule(RETRY_DELAY_NS, request);
    }

    private void bindDirectory(RegisterShard command, MigrationStatus migration) {
        UUID actualId = Objects.requireNonNull(client.getClusterId());
        if (clusterId != null && !clusterId.equals(actualId)) {
            throw new ConfigException("the data directory belongs to cluster " + clusterId
                    + ", but the configured replicas to cluster " + actualId);
        }
        if (migration.phase() == MigrationStatus.Phase.UNSHARDED) {
            if (!isAwaitingMigration) {
                LOG.info("Cluster {} is not sharded; waiting for `ruthven shard migrate`", actualId);
            }
            isAwaitingMigration = true;
            loop.schedule(MIGRATION_POLL_INTERVAL_NS, this::requestSliceMap);
            return;
        }
        isAwaitingMigration = false;
        if (clusterId != null) {
            submitCommand(command);
            return;
        }
        Executor fileWriter = client.getPlatform().startWorkerPool("identity-writer", 1);
        fileWriter.execute(() -> {
            new ShardIdentity(actualId, command.shardId()).writeFile(directory);
            clusterId = actualId;
            loop.execute(() -> submitCommand(command));
        });
    }

    private void requestStatus(RegisterShard command) {
        SliceFileName newest = fileNames.isEmpty() ? null : Collections.max(fileNames);
        var unused = client.getSliceStatus(command.shardId(), newest == null ? 0 : newest.position())
                .whenComplete((status, failure) -> loop.execute(() -> {
                    if (failure != null) {
                        retryRequest(failure, () -> requestStatus(command));
                        return;
                    }
                    if (newest != null && newest.isForeign(status)) {
                        throw new RolledBackException(
                                command.shardId(), new Watermark(newest.position(), newest.term()));
                    }
                    onRegistered.accept(new Outcome(command, status, fileNames));
                }));
    }

    private void submitCommand(RegisterShard command) {
        var unused = client.submit(command)
                .thenAccept(result -> loop.execute(() -> {
                    if (result.isSuccess()) {
                        requestStatus(command);
                    } else if (result.status() == Status.CONFLICT) {
                        throw new ConfigException("shard server " + command.shardId()
                                + " cannot move to failure domain " + command.failureDomain()
                                + " while it has copies; run `ruthven shard drain` first");
                    } else if (result.status() == Status.UNKNOWN) {
                        loop.schedule(RETRY_DELAY_NS, () -> submitCommand(command));
                    } else if (result.reason() == Reason.STALE_INCARNATION || result.reason() == Reason.NOT_SHARDED) {
                        // Another process has registered since the map was read, and it may be dead; or the migration
                        // was abandoned.
                        loop.schedule(RETRY_DELAY_NS, this::requestSliceMap);
                    } else {
                        throw new IllegalStateException("the cluster refused the registration of shard server "
                                + command.shardId() + ": " + result.reason().getLabel());
                    }
                }));
    }
}
