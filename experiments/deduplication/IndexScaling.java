import io.ruthven.history.HistorySettings;
import io.ruthven.history.index.Candidates;
import io.ruthven.history.index.FingerprintIndex;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Grows the product's index alone, without files, and prints its cost at each tenth of the final size. */
final class IndexScaling {
    private static final int BATCH_SIZE = Deduplicator.BATCH_SIZE;
    private static final int KEYS_PER_BLOCK = 4060 / (Deduplicator.RECORD_BYTES + 3);

    private final Queue<Runnable> ownerTasks = new ConcurrentLinkedQueue<>();
    private final ExecutorService worker = Executors.newSingleThreadExecutor();
    private final FingerprintIndex index = new FingerprintIndex(
            HistorySettings.DEFAULT.memtableSlotCount(),
            HistorySettings.DEFAULT.bufferBytes(),
            ownerTasks::add,
            worker,
            memtable -> {});
    private final Candidates candidates = new Candidates();
    private final long[] hashes = new long[BATCH_SIZE];
    private long keyCount;
    private long falsePositiveCount;

    /** Pauses while the worker is behind. The rate includes those pauses; the batch latencies do not. */
    void measureGrowth(long finalKeyCount) throws Exception {
        long[] batchNs = new long[(int) (finalKeyCount / 10 / BATCH_SIZE)];
        for (int tenth = 0; tenth < 10; tenth++) {
            long startNs = System.nanoTime();
            for (int i = 0; i < batchNs.length; i++) {
                while (index.isMergeUrgent()) {
                    runOwnerTasks();
                }
                batchNs[i] = insertBatch();
            }
            System.out.printf(
                    "%d keys, %.1f million/s, index %.2f B/key, resident %.2f B/key, %d false positives%n",
                    keyCount,
                    1e3 * batchNs.length * BATCH_SIZE / (System.nanoTime() - startNs),
                    (double) index.getMemoryBytes() / keyCount,
                    (double) DeduplicationBenchmark.readResidentBytes() / keyCount,
                    falsePositiveCount);
            DeduplicationBenchmark.printLatencies("probe+insert", batchNs);
            verifySample();
        }
        worker.shutdown();
    }

    private long insertBatch() {
        for (int i = 0; i < BATCH_SIZE; i++) {
            hashes[i] = DeduplicationBenchmark.mixBits(keyCount + i);
        }
        long startNs = System.nanoTime();
        runOwnerTasks();
        index.prefetch(hashes, BATCH_SIZE);
        for (long hash : hashes) {
            index.findCandidates(hash, candidates);
            falsePositiveCount += candidates.getCount();
            index.insert(hash, keyCount++ / KEYS_PER_BLOCK, 1);
        }
        return System.nanoTime() - startNs;
    }

    private void verifySample() {
        for (long key = 0; key < keyCount; key += 997) {
            index.findCandidates(DeduplicationBenchmark.mixBits(key), candidates);
            long block = key / KEYS_PER_BLOCK;
            if (Arrays.stream(candidates.toArray()).noneMatch(candidate -> candidate == block)) {
                throw new AssertionError("key " + key + " is missing");
            }
        }
    }

    private void runOwnerTasks() {
        for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
            task.run();
        }
    }
}
