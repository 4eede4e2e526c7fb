package io.ruthven.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintIndexTest {
    private static final int ENTRIES_PER_DATE = 500_000;

    /** A block holds about 80 fills with UUIDs, or 40 with IDs of 64 characters. */
    @ParameterizedTest
    @CsvSource({"80, 1000000, 7", "40, 1000000, 7", "80, 300000, 6", "40, 300000, 6"})
    void limitsBytesPerEntryAndFreesClosedDates(int entriesPerBlock, long maxBlockPointerCount, long maxBytesPerEntry) {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 14, 1 << 16, maxBlockPointerCount));
        FingerprintIndex index = fixture.index;
        long[] hashes = new SplittableRandom(1).longs(2 * ENTRIES_PER_DATE).toArray();
        long emptyBytes = index.getMemoryBytes();
        for (int i = 0; i < hashes.length; i++) {
            index.insert(hashes[i], i / entriesPerBlock, 1 + i / ENTRIES_PER_DATE);
            if (i % 1000 == 0) {
                fixture.scheduler.runUntilIdle();
            }
        }
        assertThat(index.getMemoryBytes()).isLessThan(maxBytesPerEntry * hashes.length);

        index.closeDatesBefore(2);
        fixture.scheduler.runUntilIdle();
        assertThat(index.getMemoryBytes() - emptyBytes).isLessThan(maxBytesPerEntry * ENTRIES_PER_DATE);
        for (int i = ENTRIES_PER_DATE; i < hashes.length; i++) {
            assertThat(fixture.findBlocks(hashes[i])).isEqualTo(new long[] {i / entriesPerBlock});
        }

        index.closeDatesBefore(3);
        fixture.scheduler.runUntilIdle();
        assertThat(index.getMemoryBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void dropsTheClosedBlocksOfARunWithSeveralDates() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 12, 4096, 0));
        long[] hashes = new SplittableRandom(3).longs(1000).toArray();
        for (int i = 0; i < hashes.length; i++) {
            fixture.index.insert(hashes[i], i / 10, 1 + i / 10 % 3);
        }
        fixture.index.freezeMemtable();
        fixture.scheduler.runUntilIdle();

        fixture.index.closeDatesBefore(3);
        fixture.scheduler.runUntilIdle();

        for (int i = 0; i < hashes.length; i++) {
            assertThat(fixture.findBlocks(hashes[i])).isEqualTo(i / 10 % 3 == 2 ? new long[] {i / 10} : new long[0]);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7000, Long.MAX_VALUE})
    void findsEveryEntryAfterEachMergeStep(long maxBlockPointerCount) {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 13, 4096, maxBlockPointerCount));
        long[] hashes = new SplittableRandom(2).longs(15_000).toArray();
        for (int end = 3000; end <= hashes.length; end += 3000) {
            for (int i = end - 3000; i < end; i++) {
                fixture.index.insert(hashes[i], i / 80, 1);
            }
            fixture.index.freezeMemtable();
            for (int step = 0; step < 30; step++) {
                long[] batch = {hashes[end - 1], hashes[0], ~hashes[0]};
                fixture.index.prefetch(batch, batch.length);
                fixture.scheduler.runTasks(2);
                for (long hash : batch) {
                    assertThat(fixture.findBlocks(hash).length == 0).isEqualTo(hash == ~hashes[0]);
                }
                for (int i = 0; i < end; i += 11) {
                    assertThat(fixture.findBlocks(hashes[i])).containsOnly(i / 80);
                }
            }
        }
    }

    /**
     * The owner inserts whenever it may. The table converts its pointers, doubles its buckets and drops a date, each in a
     * merge of many steps.
     */
    @Test
    void ownerWaitsForOnlyAFewStepsOfALongMerge() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 13, 4096, 50_000));
        FingerprintIndex index = fixture.index;
        long[] hashes = new SplittableRandom(4).longs(200_000).toArray();
        int maxTaskCount = 0;
        int maxUnmergedCount = 0;
        for (int i = 0; i < hashes.length; i++) {
            index.insert(hashes[i], i / 80, i < 20_000 ? 1 : 2);
            if (i % 8000 == 0) {
                index.freezeMemtable();
            }
            if (i == 160_000) {
                fixture.scheduler.runUntilIdle();
                index.closeDatesBefore(2);
            }
            int taskCount = 0;
            for (; index.isBacklogged() && taskCount < 10_000; taskCount++) {
                fixture.scheduler.runTasks(1);
            }
            maxTaskCount = Math.max(maxTaskCount, taskCount);
            maxUnmergedCount =
                    Math.max(maxUnmergedCount, index.getView().frozen().getMemtableCount());
        }

        assertThat(maxTaskCount).as("tasks of the longest wait").isBetween(1, 16);
        assertThat(maxUnmergedCount).as("frozen memtables").isLessThanOrEqualTo(9);
        for (int i = 20_000; i < hashes.length; i += 97) {
            assertThat(fixture.findBlocks(hashes[i])).containsOnly(i / 80);
        }
    }

    @Test
    void findsFewEntriesThatSpanManyBlocks() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 18, 1 << 16, Long.MAX_VALUE));
        long[] blocks = {0, 60_000, 70_000, 130_000, 1L << 30};
        long[] hashes = {0, 1L << 40, Long.MIN_VALUE, 1L << 50, -1};
        for (int i = 0; i < blocks.length; i++) {
            fixture.index.insert(hashes[i], blocks[i], 1);
        }
        fixture.index.freezeMemtable();
        fixture.scheduler.runUntilIdle();

        for (int i = 0; i < blocks.length; i++) {
            assertThat(fixture.findBlocks(hashes[i])).containsExactly(blocks[i]);
        }
    }

    @Test
    void choosesSixBytesForBlockPointersAndFourForRunPointers() {
        assertThat(Layout.choose(1_000_000_000, 1_000_000_000 / 80).entryBytes())
                .isEqualTo(6);
        assertThat(Layout.choose(1_000_000_000, 1_000_000_000 / 36).entryBytes())
                .isEqualTo(6);
        for (long entryCount = 1 << 27; entryCount < 10_000_000_000L; entryCount += 10_000_000) {
            assertThat(Layout.choose(entryCount, (int) (entryCount / 1_600_000)).entryBytes())
                    .isEqualTo(4);
        }
    }
}
