package io.ruthven.history;

import static io.ruthven.history.HistoryFixture.append;
import static io.ruthven.history.HistoryFixture.find;
import static io.ruthven.history.HistoryFixture.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs cursors on real threads and files against appends, cache eviction, merges and sealing. */
class ConcurrentCursorTest {
    private static final int RECORD_COUNT = 400_000;

    private final BlockingQueue<Runnable> ownerTasks = new LinkedBlockingQueue<>();
    private final AtomicLong appendedPosition = new AtomicLong();

    @Test
    @Timeout(120)
    void cursorsSeeExactlyTheAppendedRecords(@TempDir Path path) throws InterruptedException {
        List<ExecutorService> threads =
                Stream.generate(Executors::newSingleThreadExecutor).limit(3).toList();
        try (DataDirectory directory = DiskDirectory.open(path)) {
            DiskFillHistory history = DiskFillHistory.create(new HistoryEnvironment(
                    directory,
                    new HistorySettings(1 << 16, 1 << 15, 1 << 14),
                    IoPacer.UNPACED,
                    ownerTasks::add,
                    threads.get(0),
                    threads.get(1),
                    threads.get(1),
                    name -> {}));
            CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> verifyRanges(history), threads.get(2));
            try (history) {
                appendRecords(history);
                reader.join();
            }
            for (ExecutorService thread : threads) {
                thread.shutdown();
                assertThat(thread.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
            }
        }
    }

    private void appendRecords(DiskFillHistory history) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Void>> seals = new ArrayList<>();
        for (long position = 1; position <= RECORD_COUNT; position++) {
            append(history, position, 1, "key-" + position, "value");
            appendedPosition.set(position);
            if (position % 200 == 0) {
                long earlier = random.nextLong(1, position);
                assertThat(find(history, "key-" + earlier)).contains(formatExpected(earlier));
            }
            if (position % 20_000 == 0) {
                seals.add(history.seal(position));
            }
            for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
                task.run();
            }
        }
        while (!seals.stream().allMatch(CompletableFuture::isDone)) {
            ownerTasks.take().run();
        }
    }

    private void verifyRanges(DiskFillHistory history) {
        SplittableRandom random = new SplittableRandom(2);
        for (long end = 0; end < RECORD_COUNT; end = appendedPosition.get()) {
            long last = random.nextBoolean() ? end : Math.max(0, end - random.nextInt(30_000));
            long first = Math.max(1, last - 500);
            assertThat(readRange(history, first, last))
                    .isEqualTo(LongStream.rangeClosed(first, last)
                            .mapToObj(ConcurrentCursorTest::formatExpected)
                            .toList());
        }
    }

    private static String formatExpected(long position) {
        return position + " 1 key-" + position + "=value";
    }
}
