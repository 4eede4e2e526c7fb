package io.ruthven.history;

import static io.ruthven.history.HistoryFixture.append;
import static io.ruthven.history.HistoryFixture.find;
import static io.ruthven.history.HistoryFixture.findAsync;
import static io.ruthven.history.HistoryFixture.findThroughCache;
import static io.ruthven.history.HistoryFixture.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the disk history with the reference implementation under random operations and worker interleavings. */
class ReferenceModelTest {
    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesTheReferenceImplementation(@ForAll long seed) {
        new Scenario(seed).runOperations(4000);
    }

    private static final class Scenario {
        private final SplittableRandom random;
        private final HistoryFixture fixture;
        private final FillHistory model = new InMemoryFillHistory();
        private final List<CompletableFuture<?>> futures = new ArrayList<>();
        private final Set<String> flippedFileNames = new HashSet<>();
        private final KeyGenerator keys;
        private final int maxValueLength;
        private long position = 1;
        private int firstOpenDate;

        Scenario(long seed) {
            random = new SplittableRandom(seed);
            keys = new KeyGenerator(random.split());
            int bufferBytes = 4096 * random.nextInt(1, 4);
            fixture = new HistoryFixture(
                    seed,
                    new HistorySettings(
                            bufferBytes * random.nextLong(2, 5),
                            bufferBytes,
                            4 << random.nextInt(8),
                            4L << random.nextInt(12)));
            maxValueLength = random.nextBoolean() ? 30 : 300;
        }

        void runOperations(int operationCount) {
            int taskInterval = random.nextInt(1, 20);
            for (int i = 0; i < operationCount; i++) {
                runOperation(random.nextInt(2000));
                if (random.nextInt(taskInterval) == 0) {
                    fixture.scheduler.runTasks(random.nextInt(8));
                }
            }
            fixture.scheduler.runUntilIdle();
            futures.forEach(future -> assertThat(future).isCompleted());
            keys.getIssuedKeys().forEach(this::compareLookup);
            compareRange(0, position);
        }

        private void runOperation(int choice) {
            if (choice < 1400) {
                appendRecord();
            } else if (choice < 1750) {
                compareLookup(keys.drawKey());
            } else if (choice < 1850) {
                compareCachedLookups(keys.drawAdjacentKeys());
            } else if (choice < 1970 && !keys.getIssuedKeys().isEmpty()) {
                String key = keys.drawAdjacentKeys().get(0);
                futures.add(findAsync(fixture.history, key)
                        .thenAccept(record -> assertThat(record).isEqualTo(find(model, key))));
            } else if (choice < 1985) {
                long first = random.nextLong(position + 1);
                compareRange(first, Math.min(position, first + random.nextInt(300)));
            } else if (choice < 1998) {
                futures.add(fixture.seal(position++));
                if (choice >= 1996) {
                    restartHistory();
                }
            } else {
                firstOpenDate += random.nextInt(1, 4);
                fixture.history.closeDatesBefore(firstOpenDate);
                model.closeDatesBefore(firstOpenDate);
            }
        }

        private void restartHistory() {
            fixture.scheduler.runUntilIdle();
            for (String name : fixture.directory.listFiles("index")) {
                switch (random.nextInt(6)) {
                    case 0 -> fixture.directory.deleteFile(name);
                    case 1 -> {
                        fixture.directory.flipRandomBit(name);
                        flippedFileNames.add(name);
                    }
                    default -> {}
                }
            }
            do {
                fixture.restart(firstOpenDate);
            } while (!tryCompareAllKeys());
        }

        /** A load skips the block fields of a run with one pointer, so a lookup may be the first to report a bit flip. */
        private boolean tryCompareAllKeys() {
            try {
                keys.getIssuedKeys().forEach(this::compareLookup);
                return true;
            } catch (CorruptFileException e) {
                assertThat(flippedFileNames.remove(e.getFileName())).isTrue();
                assertThat(fixture.corruptFileNames.remove(e.getFileName())).isTrue();
                fixture.directory.deleteFile(e.getFileName());
                return false;
            }
        }

        private void appendRecord() {
            position += random.nextInt(100) == 0 ? random.nextInt(1000) : random.nextInt(2);
            String key = random.nextInt(10) == 0 ? "" : keys.issueKey();
            int valueLength = random.nextInt(200) == 0
                    ? FillHistory.MAX_RECORD_BYTES - key.length()
                    : random.nextInt(maxValueLength);
            int tradeDate = firstOpenDate + (random.nextInt(100) == 0 ? 2 : 0);
            String value = Character.toString(random.nextInt(128)).repeat(valueLength);
            if (!key.isEmpty() && random.nextInt(8) != 0) {
                compareLookup(key);
            }
            append(fixture.history, position, tradeDate, key, value);
            append(model, position, tradeDate, key, value);
        }

        private void compareLookup(String key) {
            assertThat(find(fixture.history, key)).isEqualTo(find(model, key));
        }

        private void compareCachedLookups(List<String> adjacentKeys) {
            for (String key : adjacentKeys) {
                futures.add(findThroughCache(fixture.history, key)
                        .thenAccept(record -> assertThat(record).isIn(Optional.empty(), find(model, key))));
            }
        }

        private void compareRange(long first, long last) {
            assertThat(readRange(fixture.history, first, last)).isEqualTo(readRange(model, first, last));
        }
    }
}
