import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.DiskDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sorted runs of 128-bit keys on disk, each with a Bloom filter of 32 bits per key that is blocked by cache line, and
 * the first key of each disk block in memory. Runs are never merged, and values are not stored.
 */
final class SortedRunsDesign implements Deduplicator {
    private static final int RUN_KEY_BITS = 23;
    private static final int RUN_KEY_COUNT = 1 << RUN_KEY_BITS;
    private static final int KEYS_PER_BLOCK = DataFile.BLOCK_BYTES / 16;

    private final DataDirectory directory;
    private final List<SortedRun> runs = new ArrayList<>(List.of(new SortedRun()));
    private CompletableFuture<SortedRun> nextRun = CompletableFuture.supplyAsync(SortedRun::new);
    private CompletableFuture<Void> lastFlush = CompletableFuture.completedFuture(null);
    private long falsePositiveCount;
    private long prefetchSink;

    SortedRunsDesign(Path path) {
        directory = DiskDirectory.open(path);
    }

    @Override
    public void processBatch(byte[] records, boolean[] duplicates) {
        long sum = 0;
        for (SortedRun run : runs) {
            for (int i = 0; i < BATCH_SIZE; i++) {
                sum += run.filter[run.getFilterIndex(Bytes.getLong(records, i * RECORD_BYTES + KEY_BYTES - 16))];
            }
        }
        prefetchSink = sum;
        SortedRun active = runs.get(runs.size() - 1);
        for (int i = 0; i < BATCH_SIZE; i++) {
            long high = Bytes.getLong(records, i * RECORD_BYTES + KEY_BYTES - 16);
            long low = Bytes.getLong(records, i * RECORD_BYTES + KEY_BYTES - 8);
            duplicates[i] = false;
            for (int run = runs.size() - 1; run >= 0 && !duplicates[i]; run--) {
                duplicates[i] = runs.get(run).containsKey(high, low);
            }
            if (!duplicates[i]) {
                active.addKey(high, low);
            }
        }
        if (active.keyCount > RUN_KEY_COUNT - BATCH_SIZE) {
            DataFile file = directory.createFile("runs/" + runs.size());
            lastFlush = lastFlush.thenRunAsync(() -> active.flushTo(file));
            runs.add(nextRun.join());
            nextRun = CompletableFuture.supplyAsync(SortedRun::new);
        }
    }

    @Override
    public void printDetails(long keyCount) {
        lastFlush.join();
        System.out.printf("  %d runs, %d disk reads for absent keys%n", runs.size(), falsePositiveCount);
    }

    private final class SortedRun {
        /** With a 16-byte array header in an aligned region, index 6 starts a cache line. */
        private static final int ALIGNMENT_WORDS = 6;

        final long[] filter = new long[RUN_KEY_COUNT / 2 + ALIGNMENT_WORDS];
        final long[] firstKeys = new long[RUN_KEY_COUNT / KEYS_PER_BLOCK];

        /** Pairs in ordered linear probing, until the run is on disk. */
        volatile long[] memtable = new long[4 * RUN_KEY_COUNT + 4096];

        DataFile file;
        int keyCount;

        int getFilterIndex(long high) {
            return ((int) high & (RUN_KEY_COUNT / 2 - 8)) + ALIGNMENT_WORDS;
        }

        void addKey(long high, long low) {
            for (int word = 0; word < 8; word++) {
                filter[getFilterIndex(high) + word] |= 1L << (low >>> (6 * word));
            }
            long[] slots = memtable;
            int index = findSlot(slots, high);
            int end = index;
            while (slots[end] != 0) {
                end += 2;
            }
            System.arraycopy(slots, index, slots, index + 2, end - index);
            slots[index] = high;
            slots[index + 1] = low;
            keyCount++;
        }

        boolean containsKey(long high, long low) {
            long present = 1;
            for (int word = 0; word < 8; word++) {
                present &= filter[getFilterIndex(high) + word] >>> (low >>> (6 * word));
            }
            if (present == 0) {
                return false;
            }
            long[] slots = memtable;
            if (slots == null) {
                return searchFile(high, low);
            }
            int index = findSlot(slots, high);
            return slots[index] == high && slots[index + 1] == low;
        }

        void flushTo(DataFile target) {
            long[] slots = memtable;
            byte[] bytes = new byte[16 * RUN_KEY_COUNT];
            int count = 0;
            for (int i = 0; i < slots.length; i += 2) {
                if (slots[i] != 0) {
                    Bytes.putLong(bytes, 16 * count, slots[i]);
                    Bytes.putLong(bytes, 16 * count++ + 8, slots[i + 1]);
                }
            }
            Arrays.setAll(firstKeys, block -> Bytes.getLong(bytes, block * DataFile.BLOCK_BYTES));
            target.write(0, bytes, 0, bytes.length);
            file = target;
            memtable = null;
        }

        private int findSlot(long[] slots, long high) {
            int index = 2 * (int) ((high - Long.MIN_VALUE) >>> (63 - RUN_KEY_BITS));
            while (slots[index] != 0 && slots[index] < high) {
                index += 2;
            }
            return index;
        }

        private boolean searchFile(long high, long low) {
            int found = Arrays.binarySearch(firstKeys, high);
            byte[] block = new byte[DataFile.BLOCK_BYTES];
            file.read((long) Math.max(0, found >= 0 ? found : -found - 2) * block.length, block, 0, block.length);
            for (int offset = 0; offset < block.length; offset += 16) {
                if (Bytes.getLong(block, offset) == high && Bytes.getLong(block, offset + 8) == low) {
                    return true;
                }
            }
            falsePositiveCount++;
            return false;
        }
    }
}
