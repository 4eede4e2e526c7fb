import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.Bytes;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/** Times each stage of deduplication and the loading of the index. See README.md. */
public final class HistoryBenchmark {
    private static final int BATCH_SIZE = 128;
    private static final int SOURCE_COUNT = 30;
    private static final int FILLS_PER_SEGMENT = 8_000_000;
    private static final int MAX_PENDING_LOOKUPS = 64;
    private static final int REPORT_COUNT = 4;
    private static final int RETRIES_PER_THOUSAND = Integer.getInteger("retries", 10);
    private static final IdType IDS = IdType.valueOf(System.getProperty("ids", "UUID"));

    private enum IdType {
        UUID(21, 17, 10),
        COUNTER(13, 17, 10),
        LONG(69, 17, 10),
        MINIMAL(8, 0, 0);

        final int keyLength;
        final int headLength;
        final int tailLength;

        IdType(int keyLength, int termsLength, int tailLength) {
            this.keyLength = keyLength;
            this.headLength = keyLength + termsLength;
            this.tailLength = tailLength;
        }
    }

    /** A replica runs HASH and OLD_KEYS on workers. WAIT is the time for which the workers or the disk are behind. */
    private enum Stage {
        GENERATE,
        HASH,
        OLD_KEYS,
        NEW_KEYS,
        RETRIES,
        APPEND,
        WAIT
    }

    private final Queue<Runnable> ownerTasks = new ConcurrentLinkedQueue<>();
    private final List<HistorySegment> segments = new ArrayList<>();
    private final byte[] heads = new byte[BATCH_SIZE * IDS.headLength];
    private final byte[] tail = new byte[IDS.tailLength];
    private final long[] hashes = new long[BATCH_SIZE];
    private final boolean[] isRetry = new boolean[BATCH_SIZE];
    private final boolean[] mayRepeat = new boolean[BATCH_SIZE];
    private final long[] stageNs = new long[Stage.values().length];
    private final HistoryEnvironment environment;
    private DiskFillHistory history;
    private KeyProber prober;
    private long stageStartNs;
    private long batchCount;
    private long position;
    private long sealedPosition;
    private int pendingLookupCount;
    private long falsePositiveCount;

    private HistoryBenchmark(Platform platform, Path directory) {
        environment = new HistoryEnvironment(
                DiskDirectory.open(directory),
                HistorySettings.DEFAULT,
                IoPacer.UNPACED,
                ownerTasks::add,
                platform.startWorkerPool("history-writer", 1),
                platform.startWorkerPool("history-merger", 1),
                platform.startWorkerPool("history-reader", 16),
                name -> {});
        history = DiskFillHistory.create(environment);
        prober = history.createProber();
    }

    public static void main(String[] arguments) throws IOException {
        try (Platform platform = new NioPlatform(null, HistoryBenchmark::exitWithFailure)) {
            HistoryBenchmark benchmark = new HistoryBenchmark(platform, Path.of(arguments[0]));
            for (int i = 0; i < REPORT_COUNT; i++) {
                benchmark.measureFills(Long.getLong("fills", 50_000_000) / REPORT_COUNT);
            }
            benchmark.printWorkerTimes();
            benchmark.measureLoads();
        }
    }

    private void measureFills(long fillCount) throws IOException {
        Arrays.fill(stageNs, 0);
        stageStartNs = System.nanoTime();
        for (long i = 0; i < fillCount; i += BATCH_SIZE) {
            generateBatch(batchCount++);
            findDuplicates();
            appendNewFills();
            waitUntil(() -> !history.isBacklogged() && pendingLookupCount < MAX_PENDING_LOOKUPS);
        }
        long residentBytes =
                Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ")[1]) * 4096;
        System.out.printf(
                "%d M %s, B/ID: index %.2f resident %.2f, ns:",
                position / 1_000_000,
                IDS,
                (double) history.getIndexBytes() / position,
                (double) residentBytes / position);
        for (Stage stage : Arrays.copyOfRange(Stage.values(), Stage.HASH.ordinal(), stageNs.length)) {
            System.out.printf(" %s %.1f", stage, (double) stageNs[stage.ordinal()] / fillCount);
        }
        System.out.println();
    }

    /** A retry takes a sequence number of its source, so counter IDs have gaps. */
    private void generateBatch(long batchNumber) {
        int source = (int) (batchNumber % SOURCE_COUNT);
        for (int i = 0; i < BATCH_SIZE; i++) {
            long sequence = batchNumber / SOURCE_COUNT * BATCH_SIZE + i;
            long original = sequence;
            long bits = mixBits(~(original * SOURCE_COUNT + source)) >>> 1;
            while (original >= BATCH_SIZE && bits % 1000 < RETRIES_PER_THOUSAND) {
                original = bits / 1000 % (original - original % BATCH_SIZE);
                bits = mixBits(~(original * SOURCE_COUNT + source)) >>> 1;
            }
            isRetry[i] = original != sequence;
            writeKey(source, original, i * IDS.headLength);
        }
        endStage(Stage.GENERATE);
    }

    private void writeKey(int source, long sequence, int offset) {
        int endOffset = offset + IDS.keyLength;
        Bytes.putInt(heads, offset, source);
        if (IDS == IdType.COUNTER) {
            for (int i = 1, rest = (int) sequence; i <= Long.BYTES; i++, rest /= 10) {
                heads[endOffset - i] = (byte) ('0' + rest % 10);
            }
        } else {
            Bytes.putLong(heads, endOffset - Long.BYTES, mixBits(sequence * SOURCE_COUNT + source));
        }
    }

    private void findDuplicates() {
        for (int i = 0; i < BATCH_SIZE; i++) {
            hashes[i] = history.hashKey(heads, i * IDS.headLength, IDS.keyLength);
        }
        endStage(Stage.HASH);
        KeyFilter newKeys = prober.probeKeys(hashes, BATCH_SIZE, mayRepeat);
        endStage(Stage.OLD_KEYS);
        newKeys.prefetch(hashes, BATCH_SIZE);
        for (int i = 0; i < BATCH_SIZE; i++) {
            mayRepeat[i] |= newKeys.mayContain(hashes[i]);
        }
        endStage(Stage.NEW_KEYS);
        for (int i = 0; i < BATCH_SIZE; i++) {
            if (mayRepeat[i]) {
                int offset = i * IDS.headLength;
                startLookup(hashes[i], Arrays.copyOfRange(heads, offset, offset + IDS.keyLength), isRetry[i]);
            } else if (isRetry[i]) {
                throw new AssertionError("the filters missed a retry at position " + position);
            }
        }
        endStage(Stage.RETRIES);
    }

    private void startLookup(long hash, byte[] key, boolean isExpected) {
        long lookupPosition = position;
        pendingLookupCount++;
        falsePositiveCount += isExpected ? 0 : 1;
        history.loadIntoCache(hash)
                .thenCompose(unused -> isExpected && history.findCached(hash, key, 0, key.length) != null
                        ? CompletableFuture.completedFuture(true)
                        : history.findAsync(hash, key, 0, key.length)
                                .thenApply(found ->
                                        found.isPresent() && found.get().getPosition() <= lookupPosition))
                .whenComplete((isFound, failure) -> {
                    pendingLookupCount--;
                    if (failure != null || isFound != isExpected) {
                        exitWithFailure(new AssertionError("wrong answer at position " + lookupPosition, failure));
                    }
                });
    }

    private void appendNewFills() {
        for (int i = 0; i < BATCH_SIZE; i++) {
            if (!isRetry[i]) {
                int offset = i * IDS.headLength;
                history.append(
                        ++position, 1, hashes[i], heads, offset, IDS.keyLength, IDS.headLength, tail, tail.length);
            }
        }
        if (position - sealedPosition >= FILLS_PER_SEGMENT) {
            sealSegment();
        }
        endStage(Stage.APPEND);
    }

    private CompletableFuture<Void> sealSegment() {
        segments.add(new HistorySegment(sealedPosition, ++position));
        sealedPosition = position;
        return history.seal(position);
    }

    /** Runs the owner's tasks, nearly all of which complete retries, until {@code condition} holds. */
    private void waitUntil(BooleanSupplier condition) {
        do {
            Stage stage = ownerTasks.isEmpty() ? Stage.WAIT : Stage.RETRIES;
            for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
                task.run();
            }
            endStage(stage);
        } while (!condition.getAsBoolean());
    }

    private void endStage(Stage stage) {
        long nowNs = System.nanoTime();
        stageNs[stage.ordinal()] += nowNs - stageStartNs;
        stageStartNs = nowNs;
    }

    private void printWorkerTimes() {
        for (String name : List.of("history-writer", "history-merger", "history-reader")) {
            long cpuNs = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().contains(name))
                    .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
                    .sum();
            System.out.printf("%s %.1f ns, ", name, (double) cpuNs / position);
        }
        System.out.printf("%d false positives%n", falsePositiveCount);
    }

    private void measureLoads() {
        waitUntil(() -> pendingLookupCount == 0);
        waitUntil(sealSegment()::isDone);
        measureLoad("with index files");
        environment.directory().listFiles("index").forEach(environment.directory()::deleteFile);
        measureLoad("without them");
    }

    private void measureLoad(String label) {
        history.close();
        ownerTasks.clear();
        history = DiskFillHistory.create(environment);
        prober = history.createProber();
        System.gc();
        long startNs = System.nanoTime();
        history.load(segments, Map.of(), position).join();
        long openNs = System.nanoTime() - startNs;
        waitUntil(() -> !history.isBacklogged());
        System.out.printf("%s: open %.2f s, loaded %.2f s%n", label, openNs / 1e9, (System.nanoTime() - startNs) / 1e9);
        for (long batchNumber = 0; batchNumber < batchCount; batchNumber += 1 + batchCount / 1000) {
            generateBatch(batchNumber);
            Arrays.fill(isRetry, true);
            findDuplicates();
            waitUntil(() -> pendingLookupCount == 0);
        }
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    private static void exitWithFailure(Throwable failure) {
        failure.printStackTrace();
        System.exit(1);
    }
}
