package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Delays an action until the applied state satisfies a {@link ReadBarrier}.
 *
 * <p>A position normally arrives by replication within a moment. If it does not, a read index settles whether it
 * exists at all.
 */
public final class ReadBarriers {
    private static final long POSITION_TIMEOUT_NS = 20_000_000;
    private static final long INDEX_TIMEOUT_NS = 500_000_000;

    private record Read(Watermark minimum, ErrorCode ifBeyondLog, Runnable action, Consumer<Failure> onFailure) {}

    private record Waiter(long target, long deadlineNs, Read read) {}

    private final ReplicatedLog raft;
    private final Applier applier;
    private final Clock clock;
    private final PriorityQueue<Waiter> byPosition = new PriorityQueue<>(Comparator.comparingLong(Waiter::target));
    private final PriorityQueue<Waiter> byIndex = new PriorityQueue<>(Comparator.comparingLong(Waiter::target));

    public ReadBarriers(ReplicatedLog raft, Applier applier, Clock clock) {
        this.raft = raft;
        this.applier = applier;
        this.clock = clock;
    }

    /** Returns false until a new or restored cluster has applied its first genesis. */
    public boolean hasOwnGenesis() {
        return Objects.equals(applier.getState().getClusterId(), raft.getClusterId());
    }

    /** Requires {@link ReplicatedLog#isServing}. */
    public boolean hasApplied(Watermark watermark) {
        return watermark.position() <= applier.getWatermark().position()
                && (watermark.term() == 0 || applier.getState().getTermAt(watermark.position()) == watermark.term());
    }

    /**
     * Calls either {@code action}, while the replica is serving, or {@code onFailure}, within a bounded time.
     *
     * @param ifBeyondLog the error for a minimum position without a term that the log has not reached
     */
    public void runAfter(ReadBarrier barrier, ErrorCode ifBeyondLog, Runnable action, Consumer<Failure> onFailure) {
        Read read = new Read(barrier.minimum(), ifBeyondLog, action, onFailure);
        if (!raft.isServing()) {
            failAsNotServing(read);
        } else if (barrier.needsReadIndex()) {
            awaitReadIndex(read);
        } else if (read.minimum.position() > applier.getWatermark().position()) {
            byPosition.add(new Waiter(read.minimum.position(), clock.getMonotonicNs() + POSITION_TIMEOUT_NS, read));
        } else {
            completeRead(read);
        }
    }

    public void runAfterReadIndex(Runnable action, Consumer<Failure> onFailure) {
        runAfter(new ReadBarrier(Watermark.NONE, true), ErrorCode.UNAVAILABLE, action, onFailure);
    }

    public void releaseAppliedReads() {
        while (!byPosition.isEmpty()
                && byPosition.element().target <= applier.getWatermark().position()) {
            completeRead(byPosition.remove().read);
        }
        while (!byIndex.isEmpty() && byIndex.element().target <= raft.getAppliedIndex()) {
            completeRead(byIndex.remove().read);
        }
    }

    public void handleTimeouts(long nowNs) {
        // A load can take long, and the client has other replicas.
        while (!raft.isServing() && !(byPosition.isEmpty() && byIndex.isEmpty())) {
            failAsNotServing((byPosition.isEmpty() ? byIndex : byPosition).remove().read);
        }
        removeExpired(byPosition, nowNs).forEach(this::awaitReadIndex);
        for (Read read : removeExpired(byIndex, nowNs)) {
            read.onFailure.accept(new Failure(ErrorCode.UNAVAILABLE, "the replica is behind the leader"));
        }
    }

    private static List<Read> removeExpired(PriorityQueue<Waiter> waiters, long nowNs) {
        List<Read> expired = new ArrayList<>();
        waiters.removeIf(waiter -> nowNs - waiter.deadlineNs >= 0 && expired.add(waiter.read));
        return expired;
    }

    private void awaitReadIndex(Read read) {
        raft.requestReadIndex(index -> {
            if (index == RaftNode.NO_INDEX) {
                read.onFailure.accept(new Failure(ErrorCode.UNAVAILABLE, "no leader with a majority is reachable"));
            } else {
                byIndex.add(new Waiter(index, clock.getMonotonicNs() + INDEX_TIMEOUT_NS, read));
            }
        });
    }

    private void completeRead(Read read) {
        Watermark minimum = read.minimum;
        if (!raft.isServing()) {
            failAsNotServing(read);
        } else if (hasApplied(minimum)) {
            read.action.run();
        } else if (minimum.term() == 0) {
            read.onFailure.accept(new Failure(
                    read.ifBeyondLog,
                    "position " + minimum.position() + " is beyond the last log position "
                            + applier.getWatermark().position()));
        } else {
            read.onFailure.accept(new Failure(
                    ErrorCode.HISTORY_CONFLICT,
                    "the client has seen position " + minimum.position() + " of term " + minimum.term()
                            + ", which this cluster's log does not contain; acknowledged commands were lost"));
        }
    }

    private void failAsNotServing(Read read) {
        read.onFailure.accept(new Failure(
                ErrorCode.UNAVAILABLE,
                "the replica waits for " + raft.getStatus().waitingFor()));
    }
}
