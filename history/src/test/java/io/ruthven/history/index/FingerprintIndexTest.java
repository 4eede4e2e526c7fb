package io.ruthven.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.history.SeededScheduler;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintIndexTest {
    private static final int ENTRIES_PER_DATE = 500_000;

    private final SeededScheduler scheduler = new SeededScheduler(1);
    private final FingerprintIndex index = new FingerprintIndex(
            1 << 14, 1 << 16, scheduler.createExecutor(), scheduler.createExecutor(), memtable -> {});
    private final Candidates candidates = new Candidates();

    /** A block holds about 80 fills with UUIDs, or 40 with IDs of 64 characters. */
    @ParameterizedTest
    @ValueSource(ints = {80, 40})
    void usesUnderSevenBytesPerEntryAndFreesClosedDates(int entriesPerBlock) {
        long[] hashes = new SplittableRandom(1).longs(2 * ENTRIES_PER_DATE).toArray();
        long emptyBytes = index.getMemoryBytes();
        for (int i = 0; i < hashes.length; i++) {
            index.insert(hashes[i], i / entriesPerBlock, 1 + i / ENTRIES_PER_DATE);
            if (i % 1000 == 0) {
                scheduler.runUntilIdle();
            }
        }
        assertThat(index.getMemoryBytes()).isLessThan(7L * hashes.length);

        index.closeDatesBefore(2);
        scheduler.runUntilIdle();
        assertThat(index.getMemoryBytes() - emptyBytes).isLessThan(7L * ENTRIES_PER_DATE);
        for (int i = ENTRIES_PER_DATE; i < hashes.length; i++) {
            index.findCandidates(hashes[i], candidates);
            assertThat(candidates.toArray()).isEqualTo(new long[] {i / entriesPerBlock});
        }

        index.closeDatesBefore(3);
        scheduler.runUntilIdle();
        assertThat(index.getMemoryBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void findsEveryEntryAfterEachMergeStep() {
        FingerprintIndex smallChunks = new FingerprintIndex(
                1 << 13, 4096, scheduler.createExecutor(), scheduler.createExecutor(), memtable -> {});
        long[] hashes = new SplittableRandom(2).longs(15_000).toArray();
        for (int end = 3000; end <= hashes.length; end += 3000) {
            for (int i = end - 3000; i < end; i++) {
                smallChunks.insert(hashes[i], i / 80, 1);
            }
            smallChunks.freezeMemtable();
            for (int step = 0; step < 30; step++) {
                long[] batch = {hashes[end - 1], hashes[0], ~hashes[0]};
                smallChunks.prefetch(batch, batch.length);
                scheduler.runTasks(2);
                for (long hash : batch) {
                    smallChunks.findCandidates(hash, candidates);
                    assertThat(candidates.getCount() == 0).isEqualTo(hash == ~hashes[0]);
                }
                for (int i = 0; i < end; i += 11) {
                    smallChunks.findCandidates(hashes[i], candidates);
                    assertThat(candidates.toArray()).containsOnly(i / 80);
                }
            }
        }
    }

    @Test
    void widensEntriesWhenFewOfThemSpanManyBlocks() {
        long[] blocks = {0, 70_000, 1L << 30};
        long[] hashes = {0, Long.MIN_VALUE, -1};
        for (int i = 0; i < blocks.length; i++) {
            index.insert(hashes[i], blocks[i], 1);
        }
        index.freezeMemtable();
        scheduler.runUntilIdle();

        for (int i = 0; i < blocks.length; i++) {
            index.findCandidates(hashes[i], candidates);
            assertThat(candidates.toArray()).containsExactly(blocks[i]);
        }
    }

    @Test
    void keepsSixByteEntriesAtABillionKeys() {
        assertThat(Layout.choose(1_000_000_000, 0, 1_000_000_000 / 80).entryBytes())
                .isEqualTo(6);
        assertThat(Layout.choose(1_000_000_000, 0, 1_000_000_000 / 36).entryBytes())
                .isEqualTo(6);
    }
}
