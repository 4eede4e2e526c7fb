package io.ruthven.history.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CounterTableTest {
    private static final int MAX_SERIES_COUNT = 16;

    private final KeyHasher hasher = new KeyHasher(1);
    private final CounterTable table = new CounterTable(MAX_SERIES_COUNT);
    private final Memtable memtable = new Memtable(1 << 18);

    @Test
    void recognizesExactlyFourTrailingDigitsAsACounter() {
        for (int index = 0; index < 4; index++) {
            for (char character = 0; character < 256; character++) {
                StringBuilder key = new StringBuilder("id-9999");
                key.setCharAt(3 + index, character);
                assertThat(KeyHasher.hasCounter(hashKey(key.toString())))
                        .isEqualTo(character >= '0' && character <= '9');
            }
        }
        assertThat(KeyHasher.hasCounter(hashKey("123"))).isFalse();
        assertThat(KeyHasher.getCounter(hashKey("id-987654"))).isEqualTo(7654);
        assertThat(KeyHasher.getSeriesHash(hashKey("id-987654"))).isEqualTo(hashKey("id-980000"));
    }

    @Test
    void keepsCountersWithGapsAsExactRanges() {
        IntStream.range(10_000, 50_000).filter(number -> number % 97 != 0).forEach(number -> addKey(number, 1));

        assertThat(memtable.getEntryCount()).isLessThan(100);
        for (int number = 9000; number < 51_000; number++) {
            boolean isPresent = number >= 10_000 && number < 50_000 && number % 97 != 0;
            assertThat(findBlocks(number)).isEqualTo(isPresent ? new long[] {number / 100} : new long[0]);
        }
    }

    @Test
    void boundsTheRangesOfASparseSeries() {
        IntStream.range(10_000, 10_100).forEach(number -> addKey(number, 1));
        IntStream.range(5100, 10_000).forEach(half -> addKey(2 * half, 1));

        assertThat(memtable.getRanges().getCount()).isLessThan(2 * 100 / CounterTable.MIN_RANGE_LENGTH);
        assertThat(findBlocks(19_998)).containsExactly(199);
    }

    @Test
    void boundsTheSeriesUntilTheirDateCloses() {
        for (int series = 1; series <= 100; series++) {
            IntStream.range(series * 10_000, series * 10_000 + 20).forEach(number -> addKey(number, 1));
        }
        assertThat(memtable.getRanges().getCount()).isEqualTo(MAX_SERIES_COUNT);
        assertThat(findBlocks(10_019)).containsExactly(100);
        assertThat(findBlocks(1_000_019)).containsExactly(10_000);

        table.pruneSeries(2, Runnable::run);
        IntStream.range(2_000_000, 2_000_020).forEach(number -> addKey(number, 2));

        assertThat(findBlocks(10_019)).isEmpty();
        assertThat(memtable.getRanges().getCount()).isEqualTo(MAX_SERIES_COUNT + 1);
    }

    @Test
    void namesTheBlocksOfBothSeriesIfTheirHashesCollide() {
        for (int block = 0; block < 2; block++) {
            for (int number = 10_000; number < 10_050; number++) {
                table.addKey(hashKey("id-" + number), block, 1, memtable);
            }
        }
        for (int number = 10_000; number < 10_050; number++) {
            assertThat(findBlocks(number)).containsExactlyInAnyOrder(0, 1);
        }
    }

    @Test
    void findsAKeyThatWasInsertedAheadOfTheLastProbe() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(1 << 12, 4096, 0));
        assertThat(fixture.findBlocks(hashKey("id-10000"))).isEmpty();

        fixture.index.insert(hashKey("id-10001"), 7, 1);
        fixture.index.insert(hashKey("id-10000"), 7, 1);

        assertThat(fixture.findBlocks(hashKey("id-10001"))).containsExactly(7);
    }

    private void addKey(int number, int tradeDate) {
        table.addKey(hashKey("id-" + number), number / 100, tradeDate, memtable);
    }

    private long[] findBlocks(int number) {
        Candidates candidates = new Candidates();
        table.findCandidates(hashKey("id-" + number), candidates);
        memtable.findCandidates(hashKey("id-" + number), candidates);
        return candidates.copyBlocks();
    }

    private long hashKey(String key) {
        return hasher.hashKey(key.getBytes(ISO_8859_1), 0, key.length());
    }
}
