package partitioning;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** The rows of one shard in key order, with a hash index, an additive digest and one copy-on-write snapshot. */
final class RowTable {
    static final int CHUNK_ROWS = 16_384;
    static final int MAX_CHUNK_BYTES = CHUNK_ROWS * 14;
    private static final int PAGE_ROWS = 32;
    private static final int PREFETCH_CHANGES = 64;

    /** An index slot holds a tag in its upper 7 bits and the row number plus 1 in the others. */
    private static final int ROW_MASK = (1 << 25) - 1;

    final int rowCount;
    final int chunkCount;
    final RowDigest digest;

    /** The sums of {@link Workload#addTotals} over all applied changes. */
    final long[] changeTotals = new long[3];

    private final Options.DigestKind digestKind;
    private final long[] rows;
    private final int[] slots;
    private final long[] savedRows;
    private final AtomicIntegerArray savedEpochs;
    private final long[] keys = new long[PREFETCH_CHANGES];
    private final long[] hashes = new long[PREFETCH_CHANGES];
    private final int[] candidates = new int[PREFETCH_CHANGES];

    /** Not 0 while a snapshot is open. */
    volatile int snapshotEpoch;

    long prefetchSink;

    RowTable(int totalRowCount, int shard, int shardCount, Options.DigestKind digestKind, boolean hasSnapshots) {
        this.digestKind = digestKind;
        int accountCount = totalRowCount / Workload.ROWS_PER_ACCOUNT;
        rowCount = (accountCount - shard + shardCount - 1) / shardCount * Workload.ROWS_PER_ACCOUNT;
        if (rowCount >= ROW_MASK) {
            throw new IllegalArgumentException("rowCount is " + rowCount + "; the limit per shard is " + ROW_MASK);
        }
        chunkCount = (rowCount + CHUNK_ROWS - 1) / CHUNK_ROWS;
        rows = new long[3 * chunkCount * CHUNK_ROWS];
        savedRows = new long[hasSnapshots ? rows.length : 0];
        savedEpochs = new AtomicIntegerArray(chunkCount * CHUNK_ROWS / PAGE_ROWS);
        slots = new int[IdTable.getSlotCount(rowCount)];
        IntStream.range(0, rowCount).parallel().forEach(row -> {
            long key = Workload.getKey(
                    row / Workload.ROWS_PER_ACCOUNT * shardCount + shard, row % Workload.ROWS_PER_ACCOUNT);
            rows[3 * row] = key;
            rows[3 * row + 1] = Workload.getOpeningQuantity(key);
            rows[3 * row + 2] = -rows[3 * row + 1] * Workload.getMark(key);
        });
        for (int row = 0; row < rowCount; row++) {
            long hash = Workload.mixBits(rows[3 * row]);
            int index = (int) hash & slots.length - 1;
            while (slots[index] != 0) {
                index = index + 1 & slots.length - 1;
            }
            slots[index] = (int) (hash >>> 32) & ~ROW_MASK | row + 1;
        }
        digest = new RowDigest(digestKind);
        System.arraycopy(scanRows(), 0, digest.words, 0, 4);
    }

    /** Returns the four digest words and the three totals, computed from all rows. */
    long[] scanRows() {
        return IntStream.range(0, chunkCount)
                .parallel()
                .mapToObj(chunk -> {
                    RowDigest sum = new RowDigest(digestKind);
                    long[] totals = new long[3];
                    for (int row = chunk * CHUNK_ROWS; row < Math.min(rowCount, (chunk + 1) * CHUNK_ROWS); row++) {
                        sum.addRow(1, rows[3 * row], rows[3 * row + 1], rows[3 * row + 2]);
                        Workload.addTotals(totals, rows[3 * row], rows[3 * row + 1], rows[3 * row + 2]);
                    }
                    return new long[] {
                        sum.words[0], sum.words[1], sum.words[2], sum.words[3], totals[0], totals[1], totals[2]
                    };
                })
                .reduce(RowTable::addVectors)
                .orElseThrow();
    }

    static long[] addVectors(long[] first, long[] second) {
        long[] sum = first.clone();
        for (int index = 0; index < sum.length; index++) {
            sum[index] += second[index];
        }
        return sum;
    }

    void applyChanges(ByteBuffer changes) {
        int step = PREFETCH_CHANGES * Workload.CHANGE_BYTES;
        for (int offset = changes.position(); offset < changes.limit(); offset += step) {
            applyBlock(changes, offset, Math.min(step, changes.limit() - offset) / Workload.CHANGE_BYTES);
        }
    }

    private void applyBlock(ByteBuffer changes, int start, int changeCount) {
        for (int index = 0; index < changeCount; index++) {
            int offset = start + index * Workload.CHANGE_BYTES;
            keys[index] = (long) changes.getInt(offset) << 16 | changes.getShort(offset + 4);
            hashes[index] = Workload.mixBits(keys[index]);
        }
        for (int index = 0; index < changeCount; index++) {
            candidates[index] = slots[(int) hashes[index] & slots.length - 1];
        }
        long sum = 0;
        for (int index = 0; index < changeCount; index++) {
            int rowOffset = 3 * ((candidates[index] & ROW_MASK) - 1);
            sum += rows[rowOffset] + rows[rowOffset + 2];
        }
        prefetchSink += sum;
        int epoch = snapshotEpoch;
        for (int index = 0; index < changeCount; index++) {
            int offset = start + index * Workload.CHANGE_BYTES;
            long quantity = changes.getShort(offset + 6);
            long cash = -quantity * changes.getInt(offset + 8);
            long key = keys[index];
            int row = findRow(key, hashes[index]);
            if (epoch != 0 && savedEpochs.getPlain(row / PAGE_ROWS) != epoch) {
                int pageOffset = row / PAGE_ROWS * PAGE_ROWS * 3;
                System.arraycopy(rows, pageOffset, savedRows, pageOffset, PAGE_ROWS * 3);
                savedEpochs.setRelease(row / PAGE_ROWS, epoch);
                VarHandle.storeStoreFence();
            }
            digest.addRow(-1, key, rows[3 * row + 1], rows[3 * row + 2]);
            rows[3 * row + 1] = Math.addExact(rows[3 * row + 1], quantity);
            rows[3 * row + 2] = Math.addExact(rows[3 * row + 2], cash);
            digest.addRow(1, key, rows[3 * row + 1], rows[3 * row + 2]);
            Workload.addTotals(changeTotals, key, quantity, cash);
        }
    }

    private int findRow(long key, long hash) {
        for (int index = (int) hash & slots.length - 1; slots[index] != 0; index = index + 1 & slots.length - 1) {
            int row = (slots[index] & ROW_MASK) - 1;
            if (((slots[index] ^ (int) (hash >>> 32)) & ~ROW_MASK) == 0 && rows[3 * row] == key) {
                return row;
            }
        }
        throw new IllegalArgumentException("key " + key + " has no row");
    }

    /** Encodes one chunk of the open snapshot as varints and returns its length. Runs beside the writer. */
    int renderChunk(int chunk, int epoch, byte[] output) {
        long[] page = new long[3 * PAGE_ROWS];
        int endRow = Math.min(rowCount, (chunk + 1) * CHUNK_ROWS);
        int length = 0;
        long previousKey = 0;
        for (int firstRow = chunk * CHUNK_ROWS; firstRow < endRow; firstRow += PAGE_ROWS) {
            System.arraycopy(rows, 3 * firstRow, page, 0, page.length);
            VarHandle.loadLoadFence();
            if (savedEpochs.getAcquire(firstRow / PAGE_ROWS) == epoch) {
                System.arraycopy(savedRows, 3 * firstRow, page, 0, page.length);
            }
            for (int offset = 0; offset < 3 * Math.min(PAGE_ROWS, endRow - firstRow); offset += 3) {
                length = writeVarint(output, length, page[offset] - previousKey);
                length = writeVarint(output, length, page[offset + 1] << 1 ^ page[offset + 1] >> 63);
                length = writeVarint(output, length, page[offset + 2] << 1 ^ page[offset + 2] >> 63);
                previousKey = page[offset];
            }
        }
        return length;
    }

    /** Returns the three totals and the row count of a rendered chunk. */
    static long[] sumChunk(byte[] bytes, int length) {
        long[] totals = new long[4];
        long[] fields = new long[3];
        long key = 0;
        for (int offset = 0; offset < length; totals[3]++) {
            for (int field = 0; field < 3; field++) {
                long value = 0;
                int shift = 0;
                do {
                    value |= (bytes[offset] & 127L) << shift;
                    shift += 7;
                } while (bytes[offset++] < 0);
                fields[field] = value;
            }
            key += fields[0];
            Workload.addTotals(totals, key, fields[1] >>> 1 ^ -(fields[1] & 1), fields[2] >>> 1 ^ -(fields[2] & 1));
        }
        return totals;
    }

    private static int writeVarint(byte[] output, int start, long value) {
        int offset = start;
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            output[offset++] = (byte) (remaining | 128);
        }
        output[offset] = (byte) remaining;
        return offset + 1;
    }
}
