package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All positions, sharded by account. One thread, the sequencer, calls it. Every read and snapshot sees exactly the
 * deltas added before the call, so a caller that reads between commands observes one log position across all shards.
 *
 * <p>Callbacks run on the thread that drains a shard, which is a worker or the sequencer itself inside a later call.
 * They must take only microseconds, and must not call this class.
 */
public final class PositionStore {
    private static final int SCAN_ROW_COUNT = 8192;

    private final Shard[] shards;
    private final Executor workers;
    private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
    private @Nullable LongConsumer growthCheck;
    private @Nullable RowOverlay overlay;

    /** {@code workers} drains the shards; {@code Runnable::run} gives a synchronous store. */
    public PositionStore(PositionSettings settings, Executor workers) {
        this.workers = workers;
        shards = new Shard[settings.shardCount()];
        Arrays.setAll(shards, index -> new Shard(settings, workers, this::publishBatches));
    }

    /** Adds the rows in exactly the bytes that {@link PositionSnapshot#writeTo} wrote, with any shard count. The table of a {@link RowOverlay} reads nothing. */
    public void readFrom(InputStream input) throws IOException {
        if (overlay == null) {
            CheckpointRows.readRows(input, this::restoreRow, this::checkGrowth);
        }
    }

    void setOverlay(RowOverlay owner) {
        overlay = owner;
    }

    /** Returns the approximate size of the rows in a cut, without the deltas that are still queued. Thread-safe. */
    public long getEncodedBytes() {
        long byteCount = 0;
        for (Shard shard : shards) {
            byteCount += shard.getEncodedBytes();
        }
        return byteCount;
    }

    /** Returns the size of the pages that hold the current rows. Thread-safe. */
    public long getPageBytes() {
        return getPageCount() * Page.BYTES;
    }

    /** Thread-safe. */
    public long getPageCount() {
        long pageCount = 0;
        for (Shard shard : shards) {
            pageCount += shard.getPageCount();
        }
        return pageCount;
    }

    /** Returns the heap that the queued deltas and {@code pageCount} more pages need, in whichever shards. Thread-safe. */
    public long estimateGrowthBytes(long pageCount) {
        long missingCount = 0;
        long minSpareCount = pageCount;
        for (Shard shard : shards) {
            long spareCount = shard.countSparePages();
            missingCount += Math.max(0, -spareCount);
            minSpareCount = Math.min(minSpareCount, Math.max(0, spareCount));
        }
        return (missingCount + pageCount - minSpareCount) * Page.BYTES;
    }

    /** Sets what {@link #checkGrowth} passes the row count to. It may throw to end a load or a replay. */
    public void setGrowthCheck(LongConsumer check) {
        growthCheck = check;
    }

    /** Called between the steps of a load or a replay. Drains every shard if a check is set. */
    public void checkGrowth() {
        if (growthCheck != null) {
            growthCheck.accept(countRows());
        }
    }

    /** Drains every shard. */
    public long countRows() {
        return Arrays.stream(shards)
                .mapToLong(shard -> shard.queryNow(PositionTable::getRowCount))
                .sum();
    }

    /**
     * Returns to the heap some of the free pages that closed snapshots or removed rows have left. It takes constant time
     * here and at most about 10 ms on a worker, so the caller repeats it while memory is low.
     */
    public void releaseFreeSlabs() {
        for (Shard shard : shards) {
            shard.releaseFreeSlabs();
        }
    }

    /** Returns whether {@link #releaseFreeSlabs} has work left. */
    public boolean hasFreeSlabs() {
        for (Shard shard : shards) {
            if (shard.countSparePages() >= PagePool.MIN_RELEASABLE_PAGE_COUNT) {
                return true;
            }
        }
        return false;
    }

    /** Removes every row and keeps the memory for new ones. Open snapshots stay valid. Drains every shard. */
    public void removeAllRows() {
        for (Shard shard : shards) {
            shard.queryNow(PositionTable::removeAllRows);
        }
    }

    /**
     * Adds unscaled quantity and 128-bit cash to a row, which is created if it is missing. Both IDs are positive, and
     * the caller has excluded overflow. Allocates nothing.
     */
    public void addDelta(int accountId, int instrumentId, int tradeDate, long quantity, long cashHigh, long cashLow) {
        getShard(accountId)
                .addDelta(
                        RowKey.pack(accountId, instrumentId),
                        RowDates.pack(tradeDate, tradeDate),
                        quantity,
                        cashHigh,
                        cashLow);
    }

    void restoreRow(RowBatch rows, int row, long dates) {
        getShard(rows.getAccountId(row))
                .addDelta(rows.getKey(row), dates, rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
    }

    /** Removes existing rows of one instrument, in constant time. {@code accountIds} is sorted and must not change. */
    public void removeRows(int instrumentId, int[] accountIds) {
        if (overlay != null) {
            overlay.addRemoval(instrumentId, accountIds);
            // The table lacks the rows that have had no change.
            Arrays.stream(accountIds).forEach(accountId -> addDelta(accountId, instrumentId, 0, 0, 0, 0));
        }
        for (Shard shard : shards) {
            shard.submitMarker(table -> table.removeRows(
                    instrumentId,
                    Arrays.stream(accountIds)
                            .filter(accountId -> getShard(accountId) == shard)
                            .toArray()));
        }
    }

    /** If an existing row was opened on {@code epochDay}, makes that an ordinary trade date. */
    public void clearOpening(int accountId, int instrumentId, int epochDay) {
        getShard(accountId)
                .submitMarker(accountId, table -> table.clearOpening(RowKey.pack(accountId, instrumentId), epochDay));
    }

    /** Gives every row the same last trade date, in constant time. */
    public void setLastTradeDates(int epochDay) {
        for (Shard shard : shards) {
            shard.submitMarker(table -> table.setLastTradeDates(epochDay));
        }
    }

    /** Returns one row, or null if it does not exist. Drains the shard on the calling thread. */
    public @Nullable Balance findBalance(int accountId, int instrumentId) {
        return getShard(accountId)
                .queryNow(accountId, table -> table.findBalance(RowKey.pack(accountId, instrumentId)));
    }

    /** Returns the {@link Balance#firstTradeDate} of a row, or {@link Integer#MAX_VALUE} if it does not exist. Rarely drains the shard. */
    public int findFirstTradeDate(int accountId, int instrumentId) {
        return getShard(accountId).findFirstTradeDate(RowKey.pack(accountId, instrumentId));
    }

    /** Does {@link #addDelta} for each of {@code deltas}, in constant time. They must not change afterwards. */
    public void addDeltas(RowBatch deltas, int tradeDate) {
        for (Shard shard : shards) {
            shard.addDeltas(deltas, tradeDate, accountId -> getShard(accountId) == shard);
        }
    }

    /**
     * Adds any number of changes in constant time. Later deltas do not wait for them, unless {@code mayRemoveRows}. The
     * removals must be of one instrument.
     */
    public void addChanges(AccountChanges changes, boolean mayRemoveRows) {
        for (Shard shard : shards) {
            shard.addChanges(changes, accountId -> getShard(accountId) == shard, mayRemoveRows);
        }
    }

    /** Returns whether a snapshot would wait for {@link #addChanges}, and make the later deltas and reads wait too. */
    public boolean hasPendingChanges() {
        return Arrays.stream(shards).anyMatch(Shard::hasPendingChanges);
    }

    /** Finds out on the workers whether an instrument has more than {@code rowCount} rows, in time proportional to that. */
    public CompletableFuture<Boolean> exceedsRowCount(int instrumentId, int rowCount) {
        return queryShards(table -> table.getInstrumentIndex().countRows(instrumentId, rowCount + 1))
                .thenApply(counts -> counts.stream().mapToLong(count -> count).sum() > rowCount);
    }

    /** Returns the rows of an instrument, as one batch in key order for each shard. Drains every shard. */
    public List<DatedRows> findInstrumentRows(int instrumentId) {
        return Arrays.stream(shards)
                .map(shard -> shard.queryNow(table -> copyInstrumentRows(table, instrumentId)))
                .toList();
    }

    /** Does {@link #findInstrumentRows} on the workers. */
    public CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId) {
        return queryShards(table -> copyInstrumentRows(table, instrumentId));
    }

    /**
     * Starts to pass the rows of each shard to a consumer of its own, on the workers and in reused batches. The returned
     * supplier drains every shard, which completes the scan, and returns the consumers. They must not throw.
     */
    public <T extends Consumer<DatedRows>> Supplier<List<T>> startScan(Supplier<T> consumerFactory) {
        CompletableFuture<List<T>> consumers = queryShards(table -> scanTable(table, consumerFactory.get()));
        return () -> {
            countRows();
            return consumers.join();
        };
    }

    /** Passes every row to {@code consumer} on this thread, in reused batches and in no particular order. */
    public void scanRows(Consumer<DatedRows> consumer) {
        for (Shard shard : shards) {
            shard.queryNow(table -> scanTable(table, consumer));
        }
    }

    /** Returns {@code consumer}. */
    private static <T extends Consumer<DatedRows>> T scanTable(PositionTable table, T consumer) {
        try (PositionSnapshot snapshot = new PositionSnapshot(new ShardSnapshot[] {table.takeSnapshot()})) {
            DatedRows rows = new DatedRows((int) Math.min(SCAN_ROW_COUNT, snapshot.getRowCount()));
            for (long firstRow = 0; firstRow < snapshot.getRowCount(); firstRow += SCAN_ROW_COUNT) {
                snapshot.readDatedRows(
                        firstRow, (int) Math.min(SCAN_ROW_COUNT, snapshot.getRowCount() - firstRow), rows);
                consumer.accept(rows);
            }
        }
        return consumer;
    }

    /** Passes the rows of one account within an inclusive instrument range to {@code callback}, which owns them. */
    public void readRows(int accountId, int firstInstrumentId, int lastInstrumentId, Consumer<RowBatch> callback) {
        getShard(accountId).submitMarker(accountId, table -> {
            RowBatch rows = new RowBatch();
            if (isValidRange(accountId, firstInstrumentId, lastInstrumentId)) {
                table.copyRange(
                        RowKey.pack(accountId, firstInstrumentId),
                        RowKey.pack(accountId, lastInstrumentId),
                        Integer.MAX_VALUE,
                        rows);
            }
            callback.accept(rows);
        });
    }

    /**
     * Does {@link #readRows} on the calling thread. Returns null if the range has more than {@code maxRowCount} rows, or if
     * the shard is busy or too far behind to catch up in microseconds.
     */
    public @Nullable RowBatch tryReadRows(int accountId, int firstInstrumentId, int lastInstrumentId, int maxRowCount) {
        RowBatch rows = new RowBatch();
        long firstKey = RowKey.pack(accountId, firstInstrumentId);
        long lastKey = RowKey.pack(accountId, lastInstrumentId);
        boolean isComplete = !isValidRange(accountId, firstInstrumentId, lastInstrumentId)
                || getShard(accountId).tryCopyRange(firstKey, lastKey, maxRowCount, rows);
        return isComplete ? rows : null;
    }

    private static boolean isValidRange(int accountId, int firstInstrumentId, int lastInstrumentId) {
        return accountId > 0 && firstInstrumentId >= 0 && firstInstrumentId <= lastInstrumentId;
    }

    /** Queues one marker per shard and returns at once. The receiver of the snapshot must close it. */
    public CompletableFuture<PositionSnapshot> takeSnapshot() {
        return queryShards(PositionTable::takeSnapshot)
                .thenApply(snapshots -> new PositionSnapshot(snapshots.toArray(ShardSnapshot[]::new)));
    }

    private <T> CompletableFuture<List<T>> queryShards(Function<PositionTable, T> query) {
        CompletableFuture<List<T>> completion = new CompletableFuture<>();
        AtomicReferenceArray<T> results = new AtomicReferenceArray<>(shards.length);
        AtomicInteger remainingCount = new AtomicInteger(shards.length);
        for (int index = 0; index < shards.length; index++) {
            int shardIndex = index;
            shards[index].submitMarker(table -> {
                results.set(shardIndex, query.apply(table));
                if (remainingCount.decrementAndGet() == 0) {
                    completion.complete(IntStream.range(0, shards.length)
                            .mapToObj(results::get)
                            .toList());
                }
            });
        }
        return completion;
    }

    /** Waking a thread can cost the sequencer 20 microseconds, so it wakes one, which wakes those of the other shards. */
    private void publishBatches() {
        for (Shard shard : shards) {
            shard.publishBatch();
        }
        if (isWakeUpRequested.compareAndSet(false, true)) {
            workers.execute(this::scheduleShards);
        }
    }

    private void scheduleShards() {
        isWakeUpRequested.set(false);
        for (Shard shard : shards) {
            shard.scheduleWorker();
        }
    }

    private static DatedRows copyInstrumentRows(PositionTable table, int instrumentId) {
        int[] accountIds = table.findAccounts(instrumentId);
        Arrays.sort(accountIds);
        DatedRows rows = new DatedRows(accountIds.length);
        for (int accountId : accountIds) {
            long key = RowKey.pack(accountId, instrumentId);
            Balance balance = Objects.requireNonNull(table.findBalance(key));
            rows.dates[rows.getRowCount()] = RowDates.pack(balance.firstTradeDate(), balance.lastTradeDate());
            rows.rows.addRow(key, balance.quantity(), balance.cashHigh(), balance.cashLow());
        }
        return rows;
    }

    private Shard getShard(int accountId) {
        return shards[getShardIndex(accountId, shards.length)];
    }

    static int getShardIndex(int accountId, int shardCount) {
        return (int) (((long) IdHash.hash(accountId) * shardCount) >>> 31);
    }
}
