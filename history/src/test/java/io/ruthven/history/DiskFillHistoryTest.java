package io.ruthven.history;

import static io.ruthven.history.HistoryFixture.append;
import static io.ruthven.history.HistoryFixture.find;
import static io.ruthven.history.HistoryFixture.findAsync;
import static io.ruthven.history.HistoryFixture.findThroughCache;
import static io.ruthven.history.HistoryFixture.readRange;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskFillHistoryTest {
    private static final String FIRST_SEGMENT = SealedFileNames.formatName(SealedFileNames.HISTORY, 2000);
    private static final String FIRST_INDEX = SealedFileNames.formatName(SealedFileNames.INDEX, 2000);

    private final HistoryFixture fixture = new HistoryFixture(1, HistorySettings.TINY);

    @Test
    void distinguishesKeysWithEqualHashes() {
        for (int i = 1; i <= 1500; i++) {
            byte[] key = ("key-" + i).getBytes(US_ASCII);
            assertThat(fixture.history.find(-1, key, 0, key.length)).isNull();
            fixture.history.append(i, 1, -1, key, 0, key.length, key.length, key, key.length);
            fixture.scheduler.runTasks(1);
        }
        for (int i = 1; i <= 1500; i += 7) {
            byte[] key = ("key-" + i).getBytes(US_ASCII);
            assertThat(fixture.history.find(-1, key, 0, key.length).getPosition())
                    .isEqualTo(i);
        }
    }

    @Test
    void writesTheSameSegmentWithAnySettings() {
        HistoryFixture other = new HistoryFixture(2, new HistorySettings(1 << 20, 1 << 18, 1 << 12));
        writeSegment(fixture, 1, 2000, "key-");
        writeSegment(other, 1, 2000, "key-");

        assertThat(SealedFile.open(fixture.directory, FIRST_SEGMENT).getInfo())
                .isEqualTo(SealedFile.open(other.directory, FIRST_SEGMENT).getInfo());
    }

    @Test
    void reportsACorruptBlockAndReadsItAfterRepair() {
        writeSegment(fixture, 1, 2000, "key-");
        fixture.directory.flipBit(FIRST_SEGMENT, 200);

        assertThatThrownBy(() -> find(fixture.history, "key-1"))
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining(FIRST_SEGMENT);
        assertThatThrownBy(() -> readRange(fixture.history, 1, 5)).isInstanceOf(CorruptFileException.class);
        CompletableFuture<Optional<String>> lookup = findAsync(fixture.history, "key-1");
        fixture.scheduler.runUntilIdle();
        assertThat(lookup).isCompletedExceptionally();
        assertThat(fixture.corruptFileNames).hasSize(3).containsOnly(FIRST_SEGMENT);

        fixture.directory.flipBit(FIRST_SEGMENT, 200);
        assertThat(find(fixture.history, "key-1")).contains("1 1 key-1=value");
    }

    @Test
    void refusesToLoadWithoutARetainedSegment() {
        writeSegment(fixture, 1, 2000, "key-");
        fixture.directory.deleteFile(FIRST_SEGMENT);

        assertThatThrownBy(() -> fixture.restart(0))
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining(FIRST_SEGMENT);
    }

    @Test
    void rebuildsAnIndexFileOfAnotherSegmentWithTheSameName() {
        writeSegment(fixture, 1, 2000, "old-");
        HistoryFixture other = new HistoryFixture(2, HistorySettings.TINY);
        writeSegment(other, 1, 2000, "new-");
        byte[] bytes = new byte[(int) fixture.directory.openFile(FIRST_INDEX).getSize()];
        fixture.directory.openFile(FIRST_INDEX).read(0, bytes, 0, bytes.length);
        other.directory.createFile("scratch/copy").write(0, bytes, 0, bytes.length);
        other.directory.openFile("scratch/copy").sync();
        other.directory.renameFile("scratch/copy", FIRST_INDEX);

        other.restart(0);

        assertThat(find(other.history, "new-7")).isPresent();
    }

    @Test
    void failsACursorThatReachesADeletedSegment() {
        writeSegment(fixture, 1, 2000, "key-");
        writeSegment(fixture, 2001, 4000, "key-");
        writeSegment(fixture, 4001, 6000, "key-");
        fixture.history.releaseSegment(4000);

        assertThat(readRange(fixture.history, 1, 2000)).hasSize(2000);
        assertThat(readRange(fixture.history, 4001, 6000)).hasSize(2000);
        assertThatThrownBy(() -> readRange(fixture.history, 1990, 2001))
                .isInstanceOf(HistoryDeletedException.class)
                .hasMessageContaining("from position 2001 to 4000");
    }

    @Test
    void readsAColdBlockOnceForConsecutiveKeys() {
        HistoryFixture fixture = new HistoryFixture(1, new HistorySettings(8192, 4096, 64));
        writeSegment(fixture, 1, 2000, "key-");

        CompletableFuture<Optional<String>> cold = findAsync(fixture.history, "key-1");
        assertThat(cold).isNotDone();
        fixture.scheduler.runUntilIdle();

        assertThat(cold).isCompletedWithValue(Optional.of("1 1 key-1=value"));
        assertThat(findAsync(fixture.history, "key-2")).isCompletedWithValue(Optional.of("2 1 key-2=value"));
        assertThat(findAsync(fixture.history, "absent")).isCompletedWithValue(Optional.empty());
    }

    @Test
    void resolvesConsecutiveKeysOfARunInOneTask() {
        writeSegment(fixture, 1, 2000, "key-");

        List<CompletableFuture<Optional<String>>> lookups = IntStream.rangeClosed(1, 10)
                .mapToObj(number -> findThroughCache(fixture.history, "key-" + number))
                .toList();
        assertThat(lookups).noneMatch(CompletableFuture::isDone);
        // The owner submits the batch, a reader reads it, and the owner completes it.
        fixture.scheduler.runTasks(3);

        for (int number = 1; number <= lookups.size(); number++) {
            assertThat(lookups.get(number - 1))
                    .isCompletedWithValue(Optional.of(number + " 1 key-" + number + "=value"));
        }
    }

    @Test
    void reportsCorruptIndexEntriesAndRebuildsThemOnLoad() {
        writeSegment(fixture, 1, 2000, "key-");
        fixture.directory.flipBit(FIRST_INDEX, 4096 * Byte.SIZE);

        assertThatThrownBy(() -> find(fixture.history, "key-1"))
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining(FIRST_INDEX);
        CompletableFuture<Optional<String>> lookup = findAsync(fixture.history, "key-1");
        CompletableFuture<Optional<String>> cachedLookup = findThroughCache(fixture.history, "key-1");
        fixture.scheduler.runUntilIdle();
        assertThat(lookup).isCompletedExceptionally();
        assertThat(cachedLookup).isCompletedExceptionally();
        assertThat(fixture.corruptFileNames).hasSize(3).containsOnly(FIRST_INDEX);

        fixture.restart(0);
        assertThat(find(fixture.history, "key-1")).contains("1 1 key-1=value");
    }

    @Test
    void signalsABacklogUntilTheWorkersCatchUp() {
        for (int position = 1; position <= 1000; position++) {
            append(fixture.history, position, 1, "key-" + position, "value");
        }
        assertThat(fixture.history.isBacklogged()).isTrue();
        fixture.scheduler.runUntilIdle();
        assertThat(fixture.history.isBacklogged()).isFalse();
    }

    @Test
    void reportsOnlyTheNewestPositionsAsCached() {
        assertThat(fixture.history.isCached(1)).isFalse();
        for (int position = 1; position <= 2000; position++) {
            append(fixture.history, position, 1, "key-" + position, "value");
            fixture.scheduler.runUntilIdle();
            assertThat(fixture.history.isCached(position)).isTrue();
        }
        assertThat(fixture.history.isCached(1)).isFalse();
    }

    private static void writeSegment(HistoryFixture target, int firstPosition, int lastPosition, String keyPrefix) {
        for (int position = firstPosition; position <= lastPosition; position++) {
            append(target.history, position, 1, keyPrefix + position, "value");
            target.scheduler.runUntilIdle();
        }
        CompletableFuture<Void> sealed = target.seal(lastPosition);
        target.scheduler.runUntilIdle();
        assertThat(sealed).isCompleted();
    }
}
