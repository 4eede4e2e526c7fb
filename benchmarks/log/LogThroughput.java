import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Prints the durable append rate of the log for each GiB; the first uses new segments and the others recycled ones.
 * Argument: an empty directory.
 */
public final class LogThroughput {
    private static final int ENTRY_BYTES = 64 << 10;
    private static final int ENTRIES_PER_ROUND = (1 << 30) / ENTRY_BYTES;
    private static final int MAX_PENDING_ENTRIES = 32;

    public static void main(String[] arguments) throws InterruptedException {
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        byte[] payload = new byte[ENTRY_BYTES];
        new SplittableRandom(1).nextBytes(payload);
        try (DiskDirectory directory = DiskDirectory.open(Path.of(arguments[0]));
                Platform platform = new NioPlatform()) {
            IoPacer pacer = IoPacer.withDutyCycle(platform.getClock(), 20);
            SegmentedLog log =
                    SegmentedLog.open(directory, LogSettings.DEFAULT, LogExecutors.start(platform, tasks::add), pacer);
            for (int round = 1; round <= 3; round++) {
                long startNs = System.nanoTime();
                long lastIndex = log.getLastIndex() + ENTRIES_PER_ROUND;
                while (log.getDurableIndex() < lastIndex) {
                    while (log.getLastIndex() < Math.min(lastIndex, log.getDurableIndex() + MAX_PENDING_ENTRIES)) {
                        log.append(new LogEntry(log.getLastIndex() + 1, 1, EntryType.COMMAND, payload));
                    }
                    tasks.take().run();
                }
                System.out.printf("GiB %d: %d MB/s%n", round, (1L << 30) * 1000 / (System.nanoTime() - startNs));
                log.compact(lastIndex);
            }
        }
    }
}
