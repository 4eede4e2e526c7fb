package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.traffic.PoissonSchedule;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.verify.Observation;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.RowMatcher;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.verify.Verifier;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Reads Zipf-distributed positions open loop, on its own event loop, and passes every answer to the verifier. */
public final class PositionReader {
    /** What one read returns. */
    public enum Scope {
        ROW,
        ACCOUNT
    }

    private static final int MAX_IN_FLIGHT = 4096;

    /** {@code minPosition} is the highest position that the client had seen when it sent the read. */
    private record Read(long scheduledNs, int firstRow, int endRow, long minPosition) {}

    private record InFlightRead(Read read, CompletableFuture<Observation> answer) {}

    private final Scope scope;
    private final Book book;
    private final Verifier verifier;
    private final Verifier.Hold hold;
    private final RuthvenClient client;
    private final SplittableRandom random;
    private final PoissonSchedule schedule;
    private final boolean isPolling;
    private final Queue<InFlightRead> inFlight = new ArrayDeque<>();
    private final Timeline timeline = new Timeline();
    private final AtomicLong responseCount = new AtomicLong();
    private long returnedRowCount;
    private volatile long scheduleEndNs = Long.MAX_VALUE;
    private volatile boolean isDrained;

    /** Starts reading. */
    public PositionReader(MainJob job, RuthvenTarget target, Scope scope, double readsPerSecond) {
        this.scope = scope;
        book = job.getGenerator().getBook();
        verifier = job.getGenerator().getVerifier();
        hold = verifier.acquireHold();
        random = new SplittableRandom(job.getSettings().seed() + scope.name().hashCode());
        schedule = new PoissonSchedule(random, System.nanoTime(), readsPerSecond, Traffic.STEADY);
        isPolling = job.getSettings().pollingLoopCount() > 0;
        EventLoop loop = job.getGenerator().startEventLoop("reader-" + scope);
        client = target.openClient(job.getGenerator().getPlatform(), loop);
        loop.execute(() -> loop.addAgent(this::pollReads));
    }

    private boolean pollReads() {
        if (isDrained) {
            return false;
        }
        while (!inFlight.isEmpty() && inFlight.element().answer().isDone()) {
            InFlightRead oldest = inFlight.remove();
            verifier.addObservation(oldest.answer().join());
            hold.advanceTo(oldest.read().minPosition());
            responseCount.incrementAndGet();
        }
        long dueNs = Math.min(System.nanoTime(), scheduleEndNs);
        for (; schedule.getArrivalNs() <= dueNs && inFlight.size() < MAX_IN_FLIGHT; schedule.advanceArrival()) {
            sendRead(schedule.getArrivalNs());
        }
        if (inFlight.isEmpty() && schedule.getArrivalNs() > scheduleEndNs) {
            hold.close();
            isDrained = true;
        }
        return isPolling;
    }

    private void sendRead(long scheduledNs) {
        int row = book.sampleRow(random.nextLong());
        int accountIndex = book.getAccountIndex(row);
        long minPosition = client.getHighestPosition();
        Read read = scope == Scope.ROW
                ? new Read(scheduledNs, row, row + 1, minPosition)
                : new Read(
                        scheduledNs, book.getFirstRow(accountIndex), book.getFirstRow(accountIndex + 1), minPosition);
        int instrumentId = scope == Scope.ROW ? book.getInstrumentId(book.getInstrumentIndex(row)) : 0;
        inFlight.add(new InFlightRead(
                read,
                client.readPositions(book.getAccountId(accountIndex), instrumentId, 0)
                        .thenApply(answer -> onAnswer(read, answer))));
    }

    private Observation onAnswer(Read read, Versioned<List<PositionRow>> answer) {
        timeline.recordResponse(read.scheduledNs(), System.nanoTime(), 0);
        returnedRowCount += answer.value().size();
        return new Observation("read", answer.position(), model -> checkAnswer(read, answer, model));
    }

    private static void checkAnswer(Read read, Versioned<List<PositionRow>> answer, ReferenceModel model) {
        if (answer.position() < read.minPosition()) {
            throw new VerificationException("the client had already seen position " + read.minPosition());
        }
        RowMatcher matcher = new RowMatcher(model, read.firstRow(), read.endRow());
        for (PositionRow row : answer.value()) {
            matcher.matchRow(
                    row.accountId(),
                    row.instrumentId(),
                    RowMatcher.toUnscaled(row.quantity(), 0),
                    RowMatcher.toUnscaled(row.cash(), Book.PRICE_SCALE));
        }
        matcher.matchEnd();
    }

    public void endSchedule() {
        scheduleEndNs = System.nanoTime();
    }

    public boolean isDrained() {
        return isDrained;
    }

    public long getResponseCount() {
        return responseCount.get();
    }

    /** Returns the mean number of rows in an answer, which may be read once this reader is drained. */
    public double getMeanRowsPerRead() {
        return (double) returnedRowCount / Math.max(1, getResponseCount());
    }

    /** Returns the latencies, which may be read once this reader is drained. */
    public Timeline getTimeline() {
        return timeline;
    }
}
