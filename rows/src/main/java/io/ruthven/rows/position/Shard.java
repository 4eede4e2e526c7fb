package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One {@link PositionTable} behind an ordered queue. The sequencer is the only producer. Whichever thread holds the
 * lock is the consumer: normally a worker, and the sequencer when it needs an exact value, answers a small read or finds
 * the ring full. Progress therefore never depends on a worker being scheduled.
 */
final class Shard {
    /** The sequencer adds this many deltas in less than 100 microseconds. */
    static final int MAX_INLINE_DELTA_COUNT = 256;

    /**
     * A delta that copies its page takes this many times as long. Batches shrink to match while a snapshot is open,
     * because a worker that wakes on the core of a polling thread delays that thread for the whole batch.
     */
    private static final int PAGE_COPY_COST = 4;

    /** A worker reads this many accounts of {@link #pendingChanges} in some tens of microseconds. */
    private static final int ACCOUNTS_PER_STEP = 1024;

    private static final long HANDOVER_PAUSE_NS = 10_000;

    private static final int ALL_ACCOUNTS = -1;
    private static final int NO_ACCOUNT = 0;

    /** An action that must see exactly the first {@code deltaCount} deltas, in the rows of {@code accountId}. */
    private record Marker(long deltaCount, int accountId, Consumer<PositionTable> action) {}

    private final PositionTable table = new PositionTable(new InstrumentIndex());
    private final ReentrantLock consumerLock = new ReentrantLock();
    private final long[] ring;
    private final int capacity;
    private final int batchSize;
    private final Executor workers;
    private final Runnable onBatchFull;
    private final Queue<Marker> markers = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private final AtomicInteger queuedChangesCount = new AtomicInteger();
    private final Runnable drainTask = this::drainOnWorker;

    // Sequencer only. The volatile counters are touched once per batch, not once per delta.
    private long producedCount;
    private long batchEnd;

    private volatile long publishedCount;
    private volatile long consumedCount;
    private volatile boolean hasOpenSnapshot;
    private volatile long encodedBytes;
    private volatile int pageCount;
    private volatile int freePageCount;

    /** Only the consumer sets it. */
    private volatile @Nullable PendingChanges pendingChanges;

    /** {@code onBatchFull} must call {@link #publishBatch}, and see to it that {@link #scheduleWorker} is called. */
    Shard(PositionSettings settings, Executor workers, Runnable onBatchFull) {
        this.onBatchFull = onBatchFull;
        this.workers = workers;
        capacity = settings.queueCapacity();
        batchSize = settings.batchSize();
        ring = new long[capacity * PositionTable.DELTA_LENGTH];
        batchEnd = batchSize;
    }

    void addDelta(long key, long dates, long quantity, long cashHigh, long cashLow) {
        writeDelta(ring, getOffset(producedCount), key, dates, quantity, cashHigh, cashLow);
        if (++producedCount == batchEnd) {
            onBatchFull.run();
        }
    }

    /** Adds those of {@code deltas} whose account ID passes {@code accountFilter}, without copying them to the ring. */
    void addDeltas(RowBatch deltas, int tradeDate, IntPredicate accountFilter) {
        submitMarker(target -> {
            long[] delta = new long[PositionTable.DELTA_LENGTH];
            for (int row = 0; row < deltas.getRowCount(); row++) {
                if (accountFilter.test(deltas.getAccountId(row))) {
                    writeDelta(
                            delta,
                            0,
                            deltas.getKey(row),
                            RowDates.pack(tradeDate, tradeDate),
                            deltas.getQuantity(row),
                            deltas.getCashHigh(row),
                            deltas.getCashLow(row));
                    target.addDeltas(delta, 0, 1);
                }
            }
        });
    }

    /** Adds those of {@code changes} whose account ID passes {@code accountFilter}. Later deltas overtake them unless {@code isOrdered}. */
    void addChanges(AccountChanges changes, IntPredicate accountFilter, boolean isOrdered) {
        queuedChangesCount.incrementAndGet();
        submitMarker(target -> {
            pendingChanges = new PendingChanges(target, changes, accountFilter);
            applyPendingChanges(isOrdered ? ALL_ACCOUNTS : NO_ACCOUNT);
            queuedChangesCount.decrementAndGet();
        });
    }

    boolean hasPendingChanges() {
        return queuedChangesCount.get() > 0 || pendingChanges != null;
    }

    /** Runs {@code action} later, on the consumer, after the deltas added so far and before any later one. */
    void submitMarker(Consumer<PositionTable> action) {
        submitMarker(ALL_ACCOUNTS, action);
    }

    /** Does the same for an action that uses only the rows of {@code accountId}. */
    void submitMarker(int accountId, Consumer<PositionTable> action) {
        publishedCount = producedCount;
        markers.add(new Marker(producedCount, accountId, action));
        scheduleWorker();
    }

    /** Queues a step of {@link PositionTable#releaseFreeSlabs}, unless the consumer is still busy with a marker. */
    void releaseFreeSlabs() {
        if (markers.isEmpty()) {
            submitMarker(NO_ACCOUNT, PositionTable::releaseFreeSlabs);
        }
    }

    /** Drains the queue on the calling sequencer thread and evaluates {@code query}. */
    <T> T queryNow(Function<PositionTable, T> query) {
        return queryNow(ALL_ACCOUNTS, query);
    }

    /** Does the same for a query of only the rows of {@code accountId}. */
    <T> T queryNow(int accountId, Function<PositionTable, T> query) {
        publishedCount = producedCount;
        consumerLock.lock();
        try {
            drainQueue(producedCount);
            applyPendingChanges(accountId);
            return query.apply(table);
        } finally {
            consumerLock.unlock();
        }
    }

    /**
     * Implements {@link PositionStore#findFirstTradeDate}. Comparing the key of a queued delta is far cheaper than
     * applying it, so this applies only markers, and the deltas of a backlog that would make each call slow.
     */
    int findFirstTradeDate(long key) {
        consumerLock.lock();
        try {
            if (!markers.isEmpty() || producedCount - consumedCount > 2L * batchSize) {
                publishedCount = producedCount;
                drainQueue(producedCount);
            }
            applyPendingChanges(RowKey.getAccountId(key));
            Balance balance = table.findBalance(key);
            int firstTradeDate = balance == null ? Integer.MAX_VALUE : balance.firstTradeDate();
            for (long sequence = consumedCount; sequence < producedCount; sequence++) {
                int offset = getOffset(sequence);
                if (ring[offset] == key) {
                    firstTradeDate = Math.min(firstTradeDate, RowDates.getFirst(ring[offset + 1]));
                }
            }
            return firstTradeDate;
        } finally {
            consumerLock.unlock();
        }
    }

    /**
     * Drains the queue on the calling sequencer thread and does {@link PositionTable#copyRange}. Returns false
     * instead of waiting for a worker, running a marker, allocating a slab or copying more than {@code maxRowCount} rows.
     */
    boolean tryCopyRange(long firstKey, long lastKey, int maxRowCount, RowBatch output) {
        int deltaCount = (int) (producedCount - consumedCount);
        if (deltaCount > MAX_INLINE_DELTA_COUNT || !markers.isEmpty() || !consumerLock.tryLock()) {
            return false;
        }
        try {
            return table.getPool().canAllocateQuickly(deltaCount)
                    && queryNow(
                            RowKey.getAccountId(firstKey),
                            drained -> drained.copyRange(firstKey, lastKey, maxRowCount, output));
        } finally {
            consumerLock.unlock();
        }
    }

    /** Publishes the deltas added so far, and ensures that the ring has capacity for another batch. */
    void publishBatch() {
        publishedCount = producedCount;
        batchEnd = producedCount + (hasOpenSnapshot ? Math.max(1, batchSize / PAGE_COPY_COST) : batchSize);
        if (batchEnd - consumedCount > capacity) {
            drainQueue(batchEnd - capacity);
        }
    }

    /** Thread-safe. */
    void scheduleWorker() {
        if (hasWork() && !scheduled.get() && scheduled.compareAndSet(false, true)) {
            workers.execute(drainTask);
        }
    }

    /** Thread-safe. Leaves out the queued deltas. */
    long getEncodedBytes() {
        return encodedBytes;
    }

    /** Thread-safe. */
    int getPageCount() {
        return pageCount;
    }

    /** Returns the free pages that remain if each published delta takes one, which may be negative. Thread-safe. */
    long countSparePages() {
        return freePageCount - (publishedCount - consumedCount);
    }

    private void drainOnWorker() {
        do {
            while (hasWork()) {
                drainQueue(Math.min(publishedCount, consumedCount + batchSize));
                if (pendingChanges != null) {
                    applyPendingStep();
                }
            }
            scheduled.set(false);
        } while (hasWork() && scheduled.compareAndSet(false, true));
    }

    private boolean hasWork() {
        return consumedCount < publishedCount || !markers.isEmpty() || pendingChanges != null;
    }

    /** The lock is not fair, so a worker that took it for step after step would keep the sequencer out until the last. */
    private void applyPendingStep() {
        while (consumerLock.hasQueuedThreads()) {
            LockSupport.parkNanos(HANDOVER_PAUSE_NS);
        }
        consumerLock.lock();
        try {
            PendingChanges pending = pendingChanges;
            if (pending != null && pending.applyStep(ACCOUNTS_PER_STEP)) {
                pendingChanges = null;
            }
            publishSizes();
        } finally {
            consumerLock.unlock();
        }
    }

    /** Requires the lock. */
    private void applyPendingChanges(int accountId) {
        PendingChanges pending = pendingChanges;
        if (pending != null && accountId == ALL_ACCOUNTS) {
            pending.applyStep(Integer.MAX_VALUE);
            pendingChanges = null;
        } else if (pending != null) {
            pending.applyAccount(accountId);
        }
    }

    /** A marker is queued before any later delta is published, so every marker below {@code endCount} is visible. */
    private void drainQueue(long endCount) {
        consumerLock.lock();
        try {
            table.getPool().reclaimPages();
            for (Marker marker = markers.peek();
                    marker != null && marker.deltaCount <= endCount;
                    marker = markers.peek()) {
                applyDeltas(marker.deltaCount);
                markers.remove();
                applyPendingChanges(marker.accountId);
                marker.action.accept(table);
            }
            applyDeltas(endCount);
            publishSizes();
        } finally {
            consumerLock.unlock();
        }
    }

    private void publishSizes() {
        hasOpenSnapshot = table.getPool().hasPins();
        encodedBytes = table.getEncodedBytes();
        pageCount = table.getPageCount();
        freePageCount = table.getPool().getFreePageCount();
    }

    private void applyDeltas(long endCount) {
        long next = consumedCount;
        if (next >= endCount) {
            return;
        }
        // The fields share a cache line with producedCount, so each read would take that line from the sequencer.
        PositionTable target = table;
        long[] deltas = ring;
        int slotCount = capacity;
        while (next < endCount) {
            int slot = (int) next & (slotCount - 1);
            int count = (int) Math.min(endCount - next, Math.min(slotCount - slot, GroupLookup.MAX_KEY_COUNT));
            target.addDeltas(deltas, slot * PositionTable.DELTA_LENGTH, count);
            next += count;
        }
        consumedCount = endCount;
    }

    static void writeDelta(
            long[] target, int offset, long key, long dates, long quantity, long cashHigh, long cashLow) {
        target[offset] = key;
        target[offset + 1] = dates;
        target[offset + 2] = quantity;
        target[offset + 3] = cashHigh;
        target[offset + 4] = cashLow;
    }

    private int getOffset(long sequence) {
        return ((int) sequence & (capacity - 1)) * PositionTable.DELTA_LENGTH;
    }
}
