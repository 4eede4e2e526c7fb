import io.ruthven.protocol.Bytes;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Sends random IDs with 1% recent retries as fast as a design accepts them, then retries of uniformly chosen IDs. */
public final class DeduplicationBenchmark {
    private static final int BATCH_SIZE = Deduplicator.BATCH_SIZE;
    private static final int COLD_BATCH_COUNT = 40;

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] records = new byte[BATCH_SIZE * Deduplicator.RECORD_BYTES];
    private final boolean[] expected = new boolean[BATCH_SIZE];
    private final boolean[] actual = new boolean[BATCH_SIZE];
    private long keyCount;

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory(Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp")), "dedup");
        try (Deduplicator design = switch (arguments[0]) {
            case "product" -> new ProductDesign(directory);
            case "hash-set" -> new HashSetDesign();
            case "sorted-runs" -> new SortedRunsDesign(directory);
            case "rocksdb" -> new RocksDbDesign(directory);
            default -> throw new IllegalArgumentException("unknown design " + arguments[0]);
        }) {
            System.out.printf("%s: ", arguments[0]);
            new DeduplicationBenchmark().measureDesign(design, Long.parseLong(arguments[1]), directory);
        } finally {
            listFiles(directory).forEach(File::delete);
        }
    }

    static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    private void measureDesign(Deduplicator design, long fillCount, Path directory) throws Exception {
        long[] batchNs = new long[(int) (fillCount / BATCH_SIZE)];
        for (int i = 0; i < batchNs.length; i++) {
            batchNs[i] = runBatch(design, 1, 100_000);
        }
        long coldNs = 0;
        for (int i = 0; i < COLD_BATCH_COUNT; i++) {
            coldNs += runBatch(design, 100, Long.MAX_VALUE);
        }
        System.out.printf(
                "%d keys, resident %.1f B/key, disk %.1f B/key, uniform retry %.1f us%n",
                keyCount,
                (double) readResidentBytes() / keyCount,
                (double) listFiles(directory).stream().mapToLong(File::length).sum() / keyCount,
                coldNs / 1e3 / COLD_BATCH_COUNT / BATCH_SIZE);
        int tenth = batchNs.length / 10;
        printLatencies("second tenth", Arrays.copyOfRange(batchNs, tenth, 2 * tenth));
        printLatencies("last tenth", Arrays.copyOfRange(batchNs, 9 * tenth, batchNs.length));
        printLatencies("after warm-up", Arrays.copyOfRange(batchNs, tenth, batchNs.length));
        design.printDetails(keyCount);
    }

    private long runBatch(Deduplicator design, int retryPercent, long retryWindow) throws Exception {
        for (int i = 0; i < BATCH_SIZE; i++) {
            expected[i] = keyCount > 0 && random.nextInt(100) < retryPercent;
            long key = expected[i] ? keyCount - random.nextLong(Math.min(keyCount, retryWindow)) : ++keyCount;
            int keyEnd = i * Deduplicator.RECORD_BYTES + Deduplicator.KEY_BYTES;
            Bytes.putLong(records, keyEnd - 16, mixBits(key));
            Bytes.putLong(records, keyEnd - 8, mixBits(-key));
        }
        long startNs = System.nanoTime();
        design.processBatch(records, actual);
        long elapsedNs = System.nanoTime() - startNs;
        if (!Arrays.equals(expected, actual)) {
            throw new AssertionError("wrong answer near key " + keyCount);
        }
        return elapsedNs;
    }

    static void printLatencies(String label, long[] batchNs) {
        Arrays.sort(batchNs);
        System.out.printf(
                "  %-13s %.1f ns/fill; batch us: p50 %.1f p99 %.1f p99.99 %.0f max %.0f%n",
                label,
                Arrays.stream(batchNs).average().orElseThrow() / BATCH_SIZE,
                batchNs[batchNs.length / 2] / 1e3,
                batchNs[(int) (batchNs.length * 0.99)] / 1e3,
                batchNs[(int) (batchNs.length * 0.9999)] / 1e3,
                batchNs[batchNs.length - 1] / 1e3);
    }

    static long readResidentBytes() throws IOException {
        return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]) * 4096;
    }

    private static List<File> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.sorted(Comparator.reverseOrder()).map(Path::toFile).toList();
        }
    }
}
