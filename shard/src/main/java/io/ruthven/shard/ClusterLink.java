package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.runtime.EventLoop;
import java.util.function.Consumer;

/** The commands of one registered process, and its newest {@link SliceStatus}. Runs on the client's loop. */
final class ClusterLink {
    private static final long RETRY_DELAY_NS = 100_000_000;
    private static final long MIN_POLL_INTERVAL_NS = 20_000_000;
    private static final long MAX_POLL_INTERVAL_NS = 2_000_000_000;

    private final RuthvenClient client;
    private final EventLoop loop;
    private final RegisterShard registration;
    private final Runnable onStatus;
    private SliceStatus status;
    private long pollIntervalNs = MIN_POLL_INTERVAL_NS;
    private long pollCount;
    private boolean isPolling;
    private long dropPosition = Long.MAX_VALUE;

    /** {@code status} is from after the registration, so no earlier change of the map has an effect on this process. */
    ClusterLink(RuthvenClient client, RegisterShard registration, SliceStatus status, Runnable onStatus) {
        this.client = client;
        this.registration = registration;
        this.status = status;
        this.onStatus = onStatus;
        loop = client.getLoop();
    }

    RuthvenClient getClient() {
        return client;
    }

    RegisterShard getRegistration() {
        return registration;
    }

    SliceStatus getStatus() {
        return status;
    }

    /** Returns whether the shard servers render the cut at {@code position}, which a feed has reached. */
    boolean isShardedAt(long position) {
        return position >= Math.min(dropPosition, status.origin().firstShardedPosition());
    }

    /** Records the end of a migration, which the feed may show before the status does. */
    void recordDrop(long position) {
        dropPosition = position;
    }

    /** Reads the status now, and then at growing intervals. */
    void refreshStatus() {
        pollIntervalNs = MIN_POLL_INTERVAL_NS;
        if (!isPolling) {
            pollStatus();
        }
    }

    /** Repeats {@code command} until the log has decided it. */
    void submitCommand(Command command, Consumer<Result> onDecided) {
        var unused = client.submit(command)
                .thenAccept(result -> loop.execute(() -> {
                    if (result.reason() == Reason.STALE_INCARNATION) {
                        throw new SupersededException(registration.shardId());
                    } else if (result.status() == Status.UNKNOWN) {
                        loop.schedule(RETRY_DELAY_NS, () -> submitCommand(command, onDecided));
                    } else {
                        onDecided.accept(result);
                    }
                }));
    }

    private void pollStatus() {
        isPolling = true;
        long pollNumber = ++pollCount;
        var unused = client.getSliceStatus(registration.shardId(), 0)
                .whenComplete((next, failure) -> loop.execute(() -> {
                    isPolling = false;
                    loop.schedule(pollIntervalNs, () -> {
                        if (pollCount == pollNumber) {
                            pollStatus();
                        }
                    });
                    pollIntervalNs = Math.min(MAX_POLL_INTERVAL_NS, pollIntervalNs * 3 / 2);
                    if (failure == null) {
                        acceptStatus(next);
                    } else if (RequestFailedException.fromCause(failure).getCode() == ErrorCode.HISTORY_CONFLICT) {
                        throw new RolledBackException(registration.shardId(), status.watermark());
                    } else if (RequestFailedException.fromCause(failure).getCode() == ErrorCode.FAILED_PRECONDITION) {
                        throw new MigrationAbandonedException(registration.shardId());
                    }
                }));
    }

    private void acceptStatus(SliceStatus next) {
        if (!next.incarnation().equals(registration.incarnation())) {
            throw new SupersededException(registration.shardId());
        }
        status = next;
        onStatus.run();
    }
}
