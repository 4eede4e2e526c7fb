package io.ruthven.storage.log;

import static io.ruthven.storage.log.LogFixture.createEntry;
import static io.ruthven.storage.log.LogFixture.createHardState;
import static io.ruthven.storage.log.LogFixture.createWithEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.Membership;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.Blocks;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SegmentedLogTest {
    private static final int SEGMENT_BLOCKS = LogSettings.TINY.segmentBytes() / Blocks.BLOCK_BYTES;
    private static final long BLOCK_BITS = Blocks.BLOCK_BYTES * 8L;

    @Test
    void commitsQueuedEntriesWithOneWriteAndOneSync() {
        LogFixture fixture = createWithEntries(1, 1);
        long mutationCount = fixture.directory.getMutationCount();
        for (int index = 2; index <= 30; index++) {
            fixture.log.append(createEntry(index, 1, 100));
        }
        assertThat(fixture.log.getDurableIndex()).isEqualTo(1);
        fixture.runAllTasks();
        assertThat(fixture.log.getDurableIndex()).isEqualTo(30);
        assertThat(fixture.directory.getMutationCount() - mutationCount).isEqualTo(2);
    }

    @Test
    void readerCatchesUpAlthoughAnEntryIsEvictedDuringEachDiskRead() {
        LogFixture fixture = createWithEntries(1, 20);
        long readIndex = 0;
        for (int round = 0; round < 30; round++) {
            fixture.appendDurably(1);
            while (!fixture.log.getEntries(readIndex + 1, readIndex + 1, 0).isEmpty()) {
                readIndex++;
            }
        }
        assertThat(readIndex).isEqualTo(fixture.log.getLastIndex());
    }

    @Test
    void findsRecoveredJoinsWithoutReading() {
        LogFixture fixture = createWithEntries(1, 20);
        for (long index : List.of(21L, 42L)) {
            fixture.log.append(new LogEntry(index, 1, EntryType.JOIN, new byte[20]));
            fixture.appendDurably(20);
        }

        fixture.reopenLog();

        assertThat(List.of(1L, 21L, 22L, 42L, 43L))
                .map(fixture.log::findJoinCandidate)
                .containsExactly(21L, 21L, 42L, 42L, Long.MAX_VALUE);
    }

    @Test
    void recoversVoterListsOfLogAndHardState() {
        LogFixture fixture = createWithEntries(1, 20);
        HardState hardState = fixture.log.getHardState();
        Membership committed =
                new Membership(hardState.clusterId(), 5, List.of(1, 2, 4), List.of(3), List.of(), -1, "a");
        fixture.log.saveHardState(hardState.withMembership(committed));
        for (long index : List.of(21L, 42L)) {
            fixture.log.append(new LogEntry(index, 1, EntryType.VOTERS, new byte[20]));
            fixture.appendDurably(20);
        }
        fixture.log.truncateAfter(41);
        fixture.appendDurably(1);

        fixture.reopenLog();

        assertThat(fixture.log.findLastVotersEntry().index()).isEqualTo(21);
        assertThat(fixture.log.getHardState().membership()).isEqualTo(committed);
        assertThat(fixture.log.getFormatVersion()).isEqualTo(4);
    }

    @Test
    void savesHardStateWithOneWriteAndOneSync() {
        LogFixture fixture = createWithEntries(1, 1);
        long mutationCount = fixture.directory.getMutationCount();
        fixture.log.saveHardState(createHardState(2));
        fixture.log.saveHardState(createHardState(3));
        assertThat(fixture.log.isHardStateDurable()).isFalse();
        fixture.runAllTasks();
        assertThat(fixture.log.isHardStateDurable()).isTrue();
        assertThat(fixture.directory.getMutationCount() - mutationCount).isEqualTo(2);
    }

    @Test
    void keepsNewestHardStateWhenAnyOneBlockIsCorrupt() {
        for (int block = 0; block < 4; block++) {
            LogFixture fixture = createWithEntries(1, 1);
            fixture.log.saveHardState(createHardState(2));
            fixture.runAllTasks();
            fixture.directory.flipBit(HardStateFile.NAME, block * BLOCK_BITS + 9);
            fixture.reopenLog();
            assertThat(fixture.log.getHardState()).isEqualTo(createHardState(2));
        }
    }

    /** F08: arbitrary sectors of the unsynced write persist, at every offset of a segment. */
    @Test
    void discardsTornTailWithoutDamagedFlag() {
        Set<Long> survivorCounts = new TreeSet<>();
        for (int seed = 0; seed < 500; seed++) {
            int entryCount = seed % 20;
            LogFixture fixture = createWithEntries(seed, entryCount);
            fixture.log.append(createEntry(entryCount + 1, 1, 10_000));
            fixture.directory.failAfterMutations(1);
            assertThatThrownBy(fixture::runAllTasks).isInstanceOf(UncheckedIOException.class);
            fixture.directory.clearFailure();
            assertThat(fixture.directory.losePower()).isTrue();
            fixture.reopenLog();
            survivorCounts.add(fixture.log.getLastIndex() - entryCount);
            fixture.appendDurably(1);
            List<String> expected = fixture.readAllEntries();
            fixture.reopenLog();
            assertThat(fixture.readAllEntries()).isEqualTo(expected);
            assertThat(fixture.log.getHardState().damaged()).isFalse();
        }
        assertThat(survivorCounts).containsExactly(0L, 1L);
    }

    /** F09: a bit flips in each batch but the last in turn. */
    @Test
    void persistsDamagedFlagAndSkipsNoEntryWhenSyncedBatchIsCorrupt() {
        for (int block = 0; block < 19; block++) {
            LogFixture fixture = createWithEntries(block, 20);
            List<String> original = fixture.readAllEntries();
            flipBitInBlock(fixture, block);
            fixture.reopenLog();
            fixture.reopenLog();
            assertThat(fixture.log.getHardState().damaged()).isTrue();
            assertThat(fixture.readAllEntries()).isEqualTo(original.subList(0, block));

            fixture.appendDurably(20 - block);
            fixture.log.saveHardState(createHardState(1));
            fixture.runAllTasks();
            fixture.reopenLog();
            assertThat(fixture.log.getHardState().damaged()).isFalse();
            assertThat(fixture.readAllEntries()).isEqualTo(original);
        }
    }

    @Test
    void detectsMissingSegment() {
        LogFixture fixture = createWithEntries(1, 20);
        fixture.directory.deleteFile(SealedFileNames.formatName("log", 2));
        fixture.reopenLog();
        assertThat(fixture.log.getHardState().damaged()).isTrue();
        assertThat(fixture.log.getLastIndex()).isEqualTo(SEGMENT_BLOCKS);
    }

    /** F10: a sync that is retried after a failure may succeed although the data is lost, so there is no retry. */
    @Test
    void confirmsNothingAfterFailedWriteOrSync() {
        for (int successCount = 0; successCount < 2; successCount++) {
            LogFixture fixture = createWithEntries(1, 2);
            fixture.directory.failAfterMutations(successCount);
            assertThatThrownBy(() -> fixture.appendDurably(1)).isInstanceOf(UncheckedIOException.class);
            fixture.directory.clearFailure();
            fixture.log.saveHardState(createHardState(2));
            fixture.appendDurably(1);
            assertThat(fixture.log.getDurableIndex()).isEqualTo(2);
            assertThat(fixture.log.isHardStateDurable()).isFalse();
        }
    }

    /** F10. */
    @Test
    void failsOnFullDiskAndKeepsConfirmedEntries() {
        LogFixture fixture = createWithEntries(1, 2);
        fixture.directory.setCapacityBytes(0);
        assertThatThrownBy(() -> fixture.appendDurably(100)).hasMessageContaining("No space left");
        long durableIndex = fixture.log.getDurableIndex();
        fixture.directory.setCapacityBytes(1 << 20);
        fixture.directory.losePower();
        fixture.reopenLog();
        assertThat(fixture.log.getLastIndex()).isGreaterThanOrEqualTo(durableIndex);
    }

    @Test
    void recyclesCompactedSegments() {
        LogFixture fixture = createWithEntries(1, 0);
        for (int round = 0; round < 50; round++) {
            fixture.appendDurably(11);
            fixture.log.compact(fixture.log.getLastIndex());
        }
        fixture.runAllTasks();
        assertThat(fixture.directory.listAllFiles()).hasSizeLessThanOrEqualTo(2 + LogSettings.TINY.maxSpareSegments());
        List<String> expected = fixture.readAllEntries();
        fixture.reopenLog();
        assertThat(fixture.readAllEntries()).isEqualTo(expected).isNotEmpty();
    }

    @Test
    void compactsSegmentThatScrubFoundCorrupt() {
        LogFixture fixture = createWithEntries(1, 12);
        assertThat(fixture.log.scrubEntries(IoPacer.UNPACED)).isTrue();
        flipBitInBlock(fixture, 9);
        assertThat(fixture.log.scrubEntries(IoPacer.UNPACED)).isFalse();
        fixture.appendDurably(1);
        fixture.log.compact(13);
        fixture.runAllTasks();
        assertThat(fixture.log.scrubEntries(IoPacer.UNPACED)).isTrue();
        fixture.reopenLog();
        assertThat(fixture.log.getHardState().damaged()).isFalse();
        assertThat(fixture.log.getLastIndex()).isEqualTo(13);
    }

    @Test
    void failsWhenUncachedEntryIsCorrupt() {
        LogFixture fixture = createWithEntries(1, 20);
        flipBitInBlock(fixture, 2);
        assertThatThrownBy(fixture::readAllEntries).isInstanceOf(CorruptFileException.class);
    }

    private static void flipBitInBlock(LogFixture fixture, int block) {
        String name = SealedFileNames.formatName("log", 1 + block / SEGMENT_BLOCKS);
        fixture.directory.flipBit(name, block % SEGMENT_BLOCKS * BLOCK_BITS + block * 1723L % BLOCK_BITS);
    }
}
