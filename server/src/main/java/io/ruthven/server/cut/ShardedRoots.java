package io.ruthven.server.cut;

import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The requests that wait for the root of a sharded cut. It comes from the log, and needs no render. Sequencer only. */
final class ShardedRoots {
    private static final long TIMEOUT_SECONDS = 10;

    private record PendingRoot(long position, long startNs, CompletableFuture<CutRoot> root) {}

    private final Map<Long, PendingRoot> pendingRoots = new TreeMap<>();
    private final CutHost host;
    private final Clock clock;
    private final Executor sequencer;

    ShardedRoots(CutHost host, Clock clock, Executor sequencer) {
        this.host = host;
        this.clock = clock;
        this.sequencer = sequencer;
    }

    /** Completes once the cut at {@code position} is confirmed, or fails within a bounded time. */
    CompletionStage<CutRoot> awaitRoot(long position) {
        PendingRoot pending = pendingRoots.get(position);
        if (pending == null) {
            pending = new PendingRoot(position, clock.getMonotonicNs(), new CompletableFuture<>());
            pendingRoots.put(position, pending);
            pollRoot(pending);
        }
        return pending.root;
    }

    void onCutConfirmed(CutRoot root) {
        PendingRoot pending = pendingRoots.remove(root.position());
        if (pending != null) {
            pending.root.complete(root);
        }
    }

    /** Covers a confirmation that arrived in a checkpoint, a release, and slices without two running copies. */
    void sweepRequests() {
        for (PendingRoot pending : List.copyOf(pendingRoots.values())) {
            if (clock.getMonotonicNs() - pending.startNs < TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
                pollRoot(pending);
            } else {
                failRequests(
                        pending,
                        new RequestFailedException(
                                ErrorCode.UNAVAILABLE,
                                "cut " + pending.position + " is unconfirmed after " + TIMEOUT_SECONDS
                                        + " s; each slice needs equal reports from two shard servers"));
            }
        }
    }

    private void pollRoot(PendingRoot pending) {
        host.findRoot(pending.position)
                .whenComplete((root, failure) -> sequencer.execute(() -> {
                    if (failure == null) {
                        root.ifPresent(this::onCutConfirmed);
                    } else {
                        failRequests(pending, RequestFailedException.fromCause(failure));
                    }
                }));
    }

    private void failRequests(PendingRoot pending, RequestFailedException cause) {
        pendingRoots.remove(pending.position, pending);
        pending.root.completeExceptionally(cause);
    }
}
