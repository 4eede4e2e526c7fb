import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.history.HistorySettings;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Fingerprints in memory that point into the history, with default settings and a seal every 8 million fills. */
final class ProductDesign implements Deduplicator {
    private final Queue<Runnable> ownerTasks = new ConcurrentLinkedQueue<>();
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final ExecutorService merger = Executors.newSingleThreadExecutor();
    private final List<HistorySegment> segments = new ArrayList<>();
    private final long[] hashes = new long[BATCH_SIZE];
    private final HistoryEnvironment environment;
    private DiskFillHistory history;
    private long position;
    private long sealedPosition;

    ProductDesign(Path directory) {
        environment = new HistoryEnvironment(
                DiskDirectory.open(directory),
                HistorySettings.DEFAULT,
                IoPacer.UNPACED,
                ownerTasks::add,
                writer,
                merger,
                merger,
                name -> {});
        history = DiskFillHistory.create(environment);
    }

    @Override
    public void processBatch(byte[] records, boolean[] duplicates) {
        do {
            runOwnerTasks();
        } while (history.isBacklogged());
        for (int i = 0; i < BATCH_SIZE; i++) {
            hashes[i] = history.hashKey(records, i * RECORD_BYTES, KEY_BYTES);
        }
        history.prefetch(hashes, BATCH_SIZE);
        for (int i = 0; i < BATCH_SIZE; i++) {
            int offset = i * RECORD_BYTES;
            duplicates[i] = history.find(hashes[i], records, offset, KEY_BYTES) != null;
            if (!duplicates[i]) {
                history.append(++position, 1, hashes[i], records, offset, KEY_BYTES, RECORD_BYTES, records, 0);
            }
        }
        if (position - sealedPosition > 8_000_000) {
            sealSegment();
        }
    }

    @Override
    public void printDetails(long keyCount) {
        position++;
        for (CompletableFuture<Void> sealed = sealSegment(); !sealed.isDone(); ) {
            runOwnerTasks();
        }
        history.close();
        history = DiskFillHistory.create(environment);
        long startNs = System.nanoTime();
        history.load(segments, Map.of(), position).join();
        while (history.isBacklogged()) {
            runOwnerTasks();
        }
        System.out.printf(
                "  index %.2f B/key, loaded in %.2f s%n",
                (double) history.getIndexBytes() / keyCount, (System.nanoTime() - startNs) / 1e9);
    }

    @Override
    public void close() {
        history.close();
        writer.shutdown();
        merger.shutdown();
    }

    private CompletableFuture<Void> sealSegment() {
        segments.add(new HistorySegment(sealedPosition, position));
        sealedPosition = position;
        return history.seal(position);
    }

    private void runOwnerTasks() {
        for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
            task.run();
        }
    }
}
