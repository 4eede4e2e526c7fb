package io.ruthven.loadgen.traffic;

import static java.util.Objects.requireNonNull;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.runtime.EventLoop;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the fills of one source through one session. One other thread controls it through the package methods. */
public final class Gateway implements FillSession.Listener {
    /** Bounds one poll, so that a gateway with a backlog does not delay the others on its loop. */
    private static final int MAX_FILLS_PER_POLL = 512;

    /**
     * The options shared by all gateways.
     *
     * @param isPolling whether a sending gateway keeps its loop from blocking; otherwise a timer must wake the loop
     * @param sendIntervalNs the minimum time between two batches; the wait counts as latency
     */
    public record Settings(long seed, boolean isPolling, long sendIntervalNs, Traffic traffic) {}

    private record Copies(CopyQueue outgoing, CopyQueue incoming, FillCursor cursor) {}

    private final EventLoop loop;
    private final Settings settings;
    private final FillCursor cursor;
    private final AckRing ring;
    private final SplittableRandom random;
    private final FillSession session;

    private volatile boolean isSending;
    private boolean isStarted;
    private @Nullable PoissonSchedule schedule;
    private long scheduleEndNs;
    private long endSequence;
    private int maxInFlightCount;
    private volatile @Nullable Copies copies;
    private long nextSequence;

    /** The index in {@link #ring}, which also counts copies. */
    private long nextSlot;

    private long nextBatchNs = System.nanoTime();

    /** Must be called on the loop of {@code poller}. */
    public Gateway(
            GatewayPoller poller,
            Settings settings,
            FillSource source,
            AckRing ring,
            Function<FillSession.Listener, FillSession> sessionFactory) {
        this.loop = poller.getLoop();
        this.settings = settings;
        this.ring = ring;
        cursor = new FillCursor(source);
        random = new SplittableRandom((settings.seed() << 16) + source.id());
        poller.addGateway(this);
        session = sessionFactory.apply(this);
    }

    public FillSource getSource() {
        return cursor.getSource();
    }

    public AckRing getRing() {
        return ring;
    }

    /** Makes this gateway feed {@code outgoing}, and send the copies of {@code incoming}. Precedes the first start. */
    public void linkCopies(CopyQueue outgoing, CopyQueue incoming) {
        copies = new Copies(outgoing, incoming, FillCursor.ofCopies(incoming.getSource()));
    }

    void startOpenLoop(double fillsPerSecond) {
        startSending(fillsPerSecond, Long.MAX_VALUE / 2, Integer.MAX_VALUE);
    }

    void startClosedLoop(long fillCount, int maxInFlightCount) {
        startSending(0, fillCount, maxInFlightCount);
    }

    private void startSending(double fillsPerSecond, long fillCount, int inFlightLimit) {
        isSending = true;
        loop.execute(() -> {
            schedule = fillsPerSecond > 0
                    ? new PoissonSchedule(random, System.nanoTime(), fillsPerSecond, settings.traffic())
                    : null;
            scheduleEndNs = Long.MAX_VALUE;
            endSequence = nextSequence + fillCount;
            maxInFlightCount = inFlightLimit;
            isStarted = true;
        });
    }

    void scheduleBurst(Interval interval, double factor) {
        loop.execute(() -> requireNonNull(schedule).setBurst(interval, factor));
    }

    /** Sends no fill that is scheduled at or after {@code endNs}. Earlier fills are sent however late they are. */
    void endScheduleAt(long endNs) {
        loop.execute(() -> scheduleEndNs = endNs);
    }

    /** Returns true once the schedule has ended and the verifier has checked every acknowledgement. */
    boolean isDrained() {
        return !isSending && ring.getVerifiedCount() == ring.getSubmittedCount();
    }

    /** Returns whether the loop must not block. */
    boolean poll() {
        if (!isStarted && ring.getAcknowledgedCount() == nextSlot && !hasCopies()) {
            return false;
        }
        long nowNs = System.nanoTime();
        ring.publishResults(nowNs);
        long sentCount = nowNs >= nextBatchNs ? sendDueFills(nowNs) : 0;
        boolean hasBacklog = sentCount == MAX_FILLS_PER_POLL;
        if (sentCount > 0 && !hasBacklog) {
            nextBatchNs = nowNs + settings.sendIntervalNs();
        }
        return settings.isPolling() || hasBacklog;
    }

    private boolean hasCopies() {
        return copies != null && !copies.incoming.isEmpty();
    }

    private long sendDueFills(long nowNs) {
        long firstSlot = nextSlot;
        long capacityLimit = Math.min(ring.getSequenceLimit(), ring.getAcknowledgedCount() + maxInFlightCount);
        long limit = Math.min(capacityLimit, firstSlot + MAX_FILLS_PER_POLL);
        boolean hasSent = true;
        while (hasSent) {
            long fillDueNs = findFillDueNs(nowNs);
            // A session learns its source from its first fill, so no copy precedes that.
            long copyDueNs = copies == null || (isStarted && nextSequence == 0)
                    ? Long.MAX_VALUE
                    : copies.incoming.getFirstDueNs();
            hasSent = nextSlot < limit
                    && Math.min(fillDueNs, copyDueNs) <= nowNs
                    && ((copies != null && copyDueNs < fillDueNs) ? sendCopy(copies, copyDueNs) : sendFill(fillDueNs));
        }
        return nextSlot - firstSlot;
    }

    /** Returns {@link Long#MAX_VALUE} if no fill can be sent, and notes the end of the schedule. */
    private long findFillDueNs(long nowNs) {
        long scheduledNs = schedule == null ? nowNs : schedule.getArrivalNs();
        if (isStarted && (scheduledNs >= scheduleEndNs || nextSequence == endSequence)) {
            isStarted = false;
            isSending = false;
        }
        return isStarted && (copies == null || !copies.outgoing.isFull()) ? scheduledNs : Long.MAX_VALUE;
    }

    private boolean sendFill(long scheduledNs) {
        cursor.moveTo(nextSequence);
        if (!submitFill(cursor, scheduledNs)) {
            return false;
        }
        if (copies != null) {
            copies.outgoing.onFillSent(nextSequence, scheduledNs);
        }
        nextSequence++;
        if (schedule != null) {
            schedule.advanceArrival();
        }
        return true;
    }

    private boolean sendCopy(Copies link, long dueNs) {
        link.cursor.moveTo(link.incoming.getFirstSequence());
        boolean isSent = submitFill(link.cursor, dueNs);
        if (isSent) {
            link.incoming.removeFirst();
        }
        return isSent;
    }

    private boolean submitFill(FillCursor fill, long scheduledNs) {
        ring.beginSubmission(nextSlot, scheduledNs, fill);
        if (!session.offerFill(nextSlot, fill)) {
            ring.cancelSubmission(nextSlot);
            return false;
        }
        nextSlot++;
        return true;
    }

    @Override
    public void onAcknowledged(long sequence, boolean isDuplicate, long position) {
        ring.setResult(sequence, isDuplicate, position);
    }

    @Override
    public void onFailed(long sequence, String description) {
        ring.setFailure(sequence, description);
    }
}
