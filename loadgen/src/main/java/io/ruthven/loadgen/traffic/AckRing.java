package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.workload.FillCursor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The fills of one gateway from submission to verification, indexed by sequence number. The gateway is the only
 * producer and the verifier the only consumer. Invariant: verified count <= acknowledged count <= submitted count.
 */
public final class AckRing {
    private static final int SCHEDULED_NS = 0;
    private static final int ACKNOWLEDGED_NS = 1;
    private static final int RESULT = 2;
    private static final int QUANTITY_AND_PRICE = 3;

    /** The row of a new fill, or the complement of: the original's sequence number, then one bit for a copy. */
    private static final int ROW = 4;

    /** Of the fill that an amendment replaces, or 0. */
    private static final int REMOVED_QUANTITY_AND_PRICE = 5;

    private static final int FIELD_COUNT = 6;

    private static final int HAS_RESULT_FLAG = 1;
    private static final int DUPLICATE_FLAG = 2;
    private static final int FLAG_BITS = 2;

    private final int capacity;
    private final long[] slots;
    private final AtomicLong submittedCount = new AtomicLong();
    private volatile long acknowledgedCount;
    private volatile long verifiedCount;
    private volatile @Nullable String failure;

    /** {@code capacity} is a power of two. */
    public AckRing(int capacity) {
        this.capacity = capacity;
        slots = new long[capacity * FIELD_COUNT];
    }

    private int getOffset(long sequence) {
        return ((int) sequence & (capacity - 1)) * FIELD_COUNT;
    }

    /** Returns the first sequence number whose slot the verifier has not released. */
    long getSequenceLimit() {
        return verifiedCount + capacity;
    }

    /** Publishes a fill before it is sent, so that the verifier never overlooks a fill that may be in the log. */
    void beginSubmission(long sequence, long scheduledNs, FillCursor fill) {
        int offset = getOffset(sequence);
        slots[offset + SCHEDULED_NS] = scheduledNs;
        slots[offset + RESULT] = 0;
        slots[offset + QUANTITY_AND_PRICE] = packAmounts(fill.getQuantity(), fill.getPrice());
        slots[offset + REMOVED_QUANTITY_AND_PRICE] = packAmounts(fill.getRemovedQuantity(), fill.getRemovedPrice());
        slots[offset + ROW] =
                fill.isRepeat() ? ~(fill.getOriginalSequence() << 1 | (fill.isCopy() ? 1 : 0)) : fill.getRow();
        submittedCount.setRelease(sequence + 1);
    }

    private static long packAmounts(long quantity, long price) {
        return (quantity << Integer.SIZE) | Math.toIntExact(price);
    }

    void cancelSubmission(long sequence) {
        submittedCount.setRelease(sequence);
    }

    void setResult(long sequence, boolean isDuplicate, long position) {
        int offset = getOffset(sequence) + RESULT;
        if (slots[offset] != 0) {
            setFailure(sequence, "it was acknowledged twice");
        }
        slots[offset] = (position << FLAG_BITS) | HAS_RESULT_FLAG | (isDuplicate ? DUPLICATE_FLAG : 0);
    }

    void setFailure(long sequence, String description) {
        if (failure == null) {
            failure = "fill " + sequence + " failed: " + description;
        }
    }

    /** Timestamps and publishes results in sequence order. A result that overtook another is timed with the later. */
    void publishResults(long nowNs) {
        long first = acknowledgedCount;
        long end = first;
        while (end < submittedCount.getPlain() && slots[getOffset(end) + RESULT] != 0) {
            slots[getOffset(end++) + ACKNOWLEDGED_NS] = nowNs;
        }
        if (end > first) {
            acknowledgedCount = end;
        }
    }

    public long getSubmittedCount() {
        return submittedCount.get();
    }

    public long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    public long getVerifiedCount() {
        return verifiedCount;
    }

    public void setVerifiedCount(long count) {
        verifiedCount = count;
    }

    public @Nullable String getFailure() {
        return failure;
    }

    public boolean isRepeat(long sequence) {
        return slots[getOffset(sequence) + ROW] < 0;
    }

    /** Requires {@link #isRepeat}. */
    public boolean isCopy(long sequence) {
        return (~slots[getOffset(sequence) + ROW] & 1) != 0;
    }

    /** Requires {@link #isRepeat}. Returns the original's number among the fills of its source. */
    public long getOriginalSequence(long sequence) {
        return ~slots[getOffset(sequence) + ROW] >> 1;
    }

    public int getRow(long sequence) {
        return (int) slots[getOffset(sequence) + ROW];
    }

    public int getQuantity(long sequence) {
        return (int) (slots[getOffset(sequence) + QUANTITY_AND_PRICE] >> Integer.SIZE);
    }

    public int getPrice(long sequence) {
        return (int) slots[getOffset(sequence) + QUANTITY_AND_PRICE];
    }

    public int getRemovedQuantity(long sequence) {
        return (int) (slots[getOffset(sequence) + REMOVED_QUANTITY_AND_PRICE] >> Integer.SIZE);
    }

    public int getRemovedPrice(long sequence) {
        return (int) slots[getOffset(sequence) + REMOVED_QUANTITY_AND_PRICE];
    }

    public long getScheduledNs(long sequence) {
        return slots[getOffset(sequence) + SCHEDULED_NS];
    }

    public long getAcknowledgedNs(long sequence) {
        return slots[getOffset(sequence) + ACKNOWLEDGED_NS];
    }

    public long getPosition(long sequence) {
        return slots[getOffset(sequence) + RESULT] >>> FLAG_BITS;
    }

    public boolean isDuplicate(long sequence) {
        return (slots[getOffset(sequence) + RESULT] & DUPLICATE_FLAG) != 0;
    }
}
