package io.ruthven.loadgen.verify;

import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.traffic.AckRing;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.runtime.Agent;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Replays acknowledged fills into the model in log order, and checks each observation when the model reaches it.
 *
 * <p>The model may advance only to a <i>settled</i> position, at or below which no fill is still unacknowledged. To find
 * one, the verifier notes the highest position that it has seen and then sets a fence behind every fill submitted so
 * far. A later fill must get a higher position, so the noted one is settled when all gateways have passed the fence.
 *
 * <p>{@link #poll} belongs to one thread. The other methods are thread-safe.
 */
public final class Verifier implements Agent {
    /** Keeps the model from passing the position of a response that has not arrived yet. */
    public final class Hold implements AutoCloseable {
        private final long startEpochMs;
        private volatile long position;

        private Hold(long startEpochMs) {
            this.startEpochMs = startEpochMs;
        }

        /** Declares that no later observation of this holder is below {@code minPosition}. */
        public void advanceTo(long minPosition) {
            position = minPosition;
        }

        @Override
        public void close() {
            holds.remove(this);
        }
    }

    /** Completes when no observation at or below {@code position} is unchecked. */
    private record Barrier(long position, CompletableFuture<Void> completion) {}

    /** Below this number of acknowledgements per poll, the verifier is keeping up and its thread may sleep. */
    private static final int BACKLOG_THRESHOLD = 2048;

    private final ReferenceModel model;
    private final ReorderBuffer buffer;
    private final Map<Integer, PositionLog> positionLogsBySource = new HashMap<>();
    private final Set<Integer> registeredSourceIds = new HashSet<>();
    private final List<AckChecker> checkers = new CopyOnWriteArrayList<>();
    private final List<Hold> holds = new CopyOnWriteArrayList<>();
    private final Queue<Observation> inbox = new ConcurrentLinkedQueue<>();
    private final Queue<Observation> observations =
            new PriorityQueue<>(Comparator.comparingLong(Observation::position));
    private final Queue<CompletableFuture<Void>> barrierRequests = new ConcurrentLinkedQueue<>();
    private final Queue<Barrier> barriers = new ArrayDeque<>();
    private final AtomicLong checkedObservationCount = new AtomicLong();
    private final AtomicLong checkedAckCount = new AtomicLong();
    private volatile long fillCount;
    private volatile FillObserver fillObserver = (position, scheduledNs, quantity) -> {};
    private long highestObservedPosition;
    private long fencedPosition;
    private long settledPosition;

    public Verifier(Book book) {
        model = new ReferenceModel(book);
        buffer = new ReorderBuffer(model);
    }

    /** Registers a gateway before it sends. A second gateway of one source must only replay fills of the first. */
    public void addGateway(FillSource source, AckRing ring, Timeline timeline) {
        addGateway(source, source, ring, timeline);
    }

    /** Registers a gateway that may also send copies of the fills of {@code copiedSource}. */
    public synchronized void addGateway(FillSource source, FillSource copiedSource, AckRing ring, Timeline timeline) {
        boolean isReplay = !registeredSourceIds.add(source.id());
        checkers.add(new AckChecker(
                source.id(), ring, timeline, getPositionLog(source), getPositionLog(copiedSource), isReplay));
    }

    private PositionLog getPositionLog(FillSource source) {
        return positionLogsBySource.computeIfAbsent(source.id(), id -> new PositionLog());
    }

    /** Stops the model. Call this before sending a request, and close the result after {@link #addObservation}. */
    public Hold acquireHold() {
        return acquireHold(Long.MIN_VALUE);
    }

    /** Stops the model from {@code startEpochMs} on, before which no process sends the request. */
    public Hold acquireHold(long startEpochMs) {
        Hold hold = new Hold(startEpochMs);
        holds.add(hold);
        return hold;
    }

    public void setFillObserver(FillObserver observer) {
        fillObserver = observer;
    }

    public void addObservation(Observation observation) {
        inbox.add(observation);
    }

    /** Returns a future that completes when all observations added so far are checked, even if more keep arriving. */
    public CompletableFuture<Void> requestBarrier() {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        barrierRequests.add(completion);
        return completion;
    }

    public long getCheckedObservationCount() {
        return checkedObservationCount.get();
    }

    /** Returns the number of distinct fills acknowledged so far. */
    public long getFillCount() {
        return fillCount;
    }

    public long getCheckedAckCount() {
        return checkedAckCount.get();
    }

    /**
     * {@inheritDoc}
     *
     * @throws VerificationException at the first wrong answer
     */
    @Override
    public boolean poll() {
        int ackCount = 0;
        for (AckChecker checker : checkers) {
            ackCount += checker.checkBatch(buffer, fillObserver);
        }
        checkedAckCount.addAndGet(ackCount);
        fillCount = buffer.getFillCount();
        if (checkers.stream().allMatch(AckChecker::hasPassedFence)) {
            settledPosition = fencedPosition;
            fencedPosition = Math.max(buffer.getHighestPosition(), highestObservedPosition);
            checkers.forEach(AckChecker::setFence);
        }
        advanceModel();
        return ackCount >= BACKLOG_THRESHOLD;
    }

    private void advanceModel() {
        // Holds are read before the inbox: a holder adds its observation before it releases the hold.
        long limit = settledPosition;
        long nowMs = System.currentTimeMillis();
        for (Hold hold : holds) {
            limit = nowMs < hold.startEpochMs ? limit : Math.min(limit, hold.position);
        }
        // A barrier request is read before the inbox too, so the observations that precede it are received below.
        CompletableFuture<Void> barrierRequest = barrierRequests.poll();
        for (Observation received = inbox.poll(); received != null; received = inbox.poll()) {
            highestObservedPosition = Math.max(highestObservedPosition, received.position());
            observations.add(received);
        }
        if (barrierRequest != null) {
            barriers.add(new Barrier(highestObservedPosition, barrierRequest));
        }
        while (!observations.isEmpty() && observations.element().position() <= limit) {
            checkObservation(observations.remove());
        }
        buffer.applyThrough(limit);
        completeBarriers();
    }

    private void completeBarriers() {
        long firstUncheckedPosition =
                observations.isEmpty() ? Long.MAX_VALUE : observations.element().position();
        while (!barriers.isEmpty() && barriers.element().position() < firstUncheckedPosition) {
            barriers.remove().completion().complete(null);
        }
    }

    private void checkObservation(Observation observation) {
        try {
            if (observation.position() < buffer.getAppliedPosition()) {
                throw new VerificationException(
                        "stale response; position " + buffer.getAppliedPosition() + " was visible before the request");
            }
            buffer.applyThrough(observation.position());
            observation.check().accept(model);
            checkedObservationCount.incrementAndGet();
        } catch (VerificationException e) {
            throw new VerificationException(
                    observation.kind() + " at position " + observation.position() + ": " + e.getMessage(), e);
        }
    }
}
