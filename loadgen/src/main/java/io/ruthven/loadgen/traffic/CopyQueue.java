package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.RandomBits;
import java.util.concurrent.atomic.AtomicLong;

/** Half of the fills that one gateway has sent, which another sends again within 3 ms, as a drop copy would. */
public final class CopyQueue {
    private static final int CAPACITY = 1 << 16;
    private static final long MAX_DELAY_NS = 3_000_000;

    /** The delay sweeps its range this many times slower than time passes, so the copies stay in order. */
    private static final int DELAY_SLOWDOWN = 16;

    private final FillSource source;
    private final long[] sequences = new long[CAPACITY];
    private final long[] dueTimesNs = new long[CAPACITY];
    private final AtomicLong addedCount = new AtomicLong();
    private final AtomicLong removedCount = new AtomicLong();

    public CopyQueue(FillSource source) {
        this.source = source;
    }

    FillSource getSource() {
        return source;
    }

    boolean isFull() {
        return addedCount.get() - removedCount.get() == CAPACITY;
    }

    void onFillSent(long sequence, long scheduledNs) {
        if (RandomBits.getLong(source.id(), sequence) < 0) {
            long count = addedCount.get();
            sequences[(int) (count % CAPACITY)] = sequence;
            dueTimesNs[(int) (count % CAPACITY)] = scheduledNs
                    + Math.abs(Math.floorMod(scheduledNs / DELAY_SLOWDOWN, 2 * MAX_DELAY_NS) - MAX_DELAY_NS);
            addedCount.setRelease(count + 1);
        }
    }

    boolean isEmpty() {
        return addedCount.get() == removedCount.get();
    }

    long getFirstDueNs() {
        return isEmpty() ? Long.MAX_VALUE : dueTimesNs[(int) (removedCount.get() % CAPACITY)];
    }

    long getFirstSequence() {
        return sequences[(int) (removedCount.get() % CAPACITY)];
    }

    void removeFirst() {
        removedCount.setRelease(removedCount.get() + 1);
    }
}
