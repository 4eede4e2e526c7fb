package io.ruthven.storage.log;

import static io.ruthven.storage.log.LogFixture.createEntry;
import static io.ruthven.storage.log.LogFixture.createWithEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that the checksums of the entries' blocks do not reveal. A segment holds 8 entries. */
class LogDamageTest {
    private final LogFixture fixture = createWithEntries(1, 30);

    @ParameterizedTest
    @CsvSource({"10, 1, 0", "16, 2, 0", "16, 1, 30", "25, 1, 30"})
    void keepsLogWithoutItsOldestSegmentOnlyIfItContinuesACheckpoint(
            long checkpointIndex, long checkpointTerm, long expectedLastIndex) {
        fixture.log.compact(10);
        fixture.runAllTasks();
        fixture.checkpoints.add(new CheckpointMetadata(checkpointIndex, checkpointTerm, List.of()));
        fixture.directory.deleteFile(formatSegmentName(2));
        fixture.reopenLog();
        fixture.checkpoints.clear();
        fixture.reopenLog();

        assertThat(fixture.log.getLastIndex()).isEqualTo(expectedLastIndex);
        assertThat(fixture.log.getHardState().damaged()).isEqualTo(expectedLastIndex == 0);
    }

    @Test
    void keepsLogWithoutCheckpointAfterCrashAtEveryStepOfCompaction() {
        Throwable failure;
        int step = 0;
        do {
            LogFixture crashed = createWithEntries(step, 30);
            crashed.log.compact(28);
            crashed.directory.failAfterMutations(step++);
            failure = catchThrowable(crashed::runAllTasks);
            crashed.directory.clearFailure();
            crashed.directory.losePower();
            crashed.reopenLog();

            assertThat(crashed.log.getLastIndex()).isEqualTo(30);
            assertThat(crashed.log.getHardState().damaged()).isFalse();
        } while (failure != null);
    }

    @Test
    void reusesNoSequenceNumberAfterCrashAtAnyStepOfARepair() {
        for (int step = 0; step < 15; step++) {
            LogFixture crashed = createWithEntries(step, 30);
            crashed.directory.replaceBlock(formatSegmentName(1), 3, null);
            crashed.directory.failAfterMutations(step);
            var unused = catchThrowable(crashed::reopenLog);
            crashed.directory.clearFailure();
            crashed.reopenLog();
            crashed.appendDurably(20);

            assertThat(crashed.directory.listAllFiles()).doesNotContain(formatSegmentName(3), formatSegmentName(4));
        }
    }

    @Test
    void readsAndScrubDetectStaleBatchWithTheSameIndexes() {
        installBatchOfTerm2(3);

        assertThat(fixture.log.scrubEntries(IoPacer.UNPACED)).isFalse();
        assertThatThrownBy(fixture::readAllEntries)
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining("stale batch");
    }

    @Test
    void staleBatchBeforeTheLastIsNotATornWrite() {
        installBatchOfTerm2(29);
        fixture.reopenLog();

        assertThat(fixture.log.getHardState().damaged()).isTrue();
        assertThat(new LogReader(fixture.directory).getCorruption()).isNotNull();
    }

    @Test
    void scrubReadsTruncatedBatches() {
        fixture.log.truncateAfter(24);
        fixture.appendDurably(1);
        fixture.directory.replaceBlock(formatSegmentName(4), 4, null);

        assertThat(fixture.log.scrubEntries(IoPacer.UNPACED)).isFalse();
    }

    @Test
    void scrubReplacesStaleCopyOfTheHardState() {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        fixture.directory.openFile(HardStateFile.NAME).read(2L * block.length, block, 0, block.length);
        for (int term = 2; term <= 3; term++) {
            fixture.log.saveHardState(LogFixture.createHardState(term));
            fixture.runAllTasks();
        }
        fixture.directory.replaceBlock(HardStateFile.NAME, 2, block);
        fixture.log.scrubEntries(IoPacer.UNPACED);
        fixture.runAllTasks();
        fixture.directory.replaceBlock(HardStateFile.NAME, 3, null);
        fixture.reopenLog();

        assertThat(fixture.log.getHardState().term()).isEqualTo(3);
    }

    @Test
    void confirmsNoEntryInDeletedSegment() {
        fixture.directory.deleteFile(formatSegmentName(4));

        assertThatThrownBy(() -> fixture.appendDurably(1)).hasMessageContaining("was deleted");
        assertThat(fixture.log.getDurableIndex()).isEqualTo(30);
    }

    private void installBatchOfTerm2(int index) {
        LogFixture other = createWithEntries(2, index - 1);
        other.log.append(createEntry(index, 2, 100));
        other.runAllTasks();
        String name = formatSegmentName((index - 1) / 8 + 1);
        int blockIndex = (index - 1) % 8;
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        other.directory.openFile(name).read((long) blockIndex * block.length, block, 0, block.length);
        fixture.directory.replaceBlock(name, blockIndex, block);
    }

    private static String formatSegmentName(long sequence) {
        return SealedFileNames.formatName(Segment.SUBDIRECTORY, sequence);
    }
}
