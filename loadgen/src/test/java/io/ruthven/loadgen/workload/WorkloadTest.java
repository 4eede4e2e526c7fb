package io.ruthven.loadgen.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final int ROW_COUNT = 100_000;
    private static final int SAMPLE_COUNT = 1_000_000;

    private final Book book = new Book(7, new Book.Size(ROW_COUNT, 2000, 12_000));

    @Test
    void rowsAreInStrictKeyOrder() {
        long[] keys = IntStream.range(0, book.getRowCapacity())
                .mapToLong(row -> ((long) book.getAccountId(book.getAccountIndex(row)) << 32)
                        + book.getInstrumentId(book.getInstrumentIndex(row)))
                .toArray();

        assertThat(IntStream.range(1, keys.length).filter(row -> keys[row - 1] >= keys[row]))
                .isEmpty();
    }

    @Test
    void partitionsShareInstrumentsButNoAccount() {
        Book next = new Book(7, book.getSize(), new Partition(1, 2));

        assertThat(next.getAccountId(0)).isGreaterThan(book.getAccountId(1999));
        assertThat(next.getInstrumentId(5)).isEqualTo(book.getInstrumentId(5));
        assertThat(next.getMark(5)).isEqualTo(book.getMark(5));
    }

    @Test
    void openingBalancesCreateExactlyTheRequestedRowsAndFillsAddAFew() {
        BitSet openingRows = collectRows(KeyPattern.OPENING_BALANCES, ROW_COUNT);
        BitSet addedRows = collectRows(KeyPattern.ZIPF, SAMPLE_COUNT);
        addedRows.andNot(openingRows);

        assertThat(openingRows.cardinality()).isEqualTo(ROW_COUNT);
        assertThat(addedRows.cardinality()).isBetween(150, 250);
        assertThat(collectRows(KeyPattern.NEW_ROWS, 20_000).intersects(openingRows))
                .isFalse();
        assertThat(collectRows(KeyPattern.HOT_ROW, 1000).cardinality()).isOne();
        assertThat(collectRows(KeyPattern.HOT_ACCOUNT, 10_000).length()).isEqualTo(book.getFirstRow(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 1000, 1_000_000})
    void ranksFollowZipfWithExponentOne(int topRankCount) {
        ZipfSampler sampler = new ZipfSampler(2_000_000);

        long hitCount = new SplittableRandom(1)
                .longs(SAMPLE_COUNT)
                .filter(bits -> sampler.sampleRank(bits) < topRankCount)
                .count();

        double expectedShare = computeHarmonicNumber(topRankCount) / computeHarmonicNumber(2_000_000);
        assertThat((double) hitCount / SAMPLE_COUNT).isCloseTo(expectedShare, withinPercentage(1.5));
    }

    @Test
    void onePercentOfFillsRepeatAUniformlyChosenEarlierFill() {
        FillCursor fill = createCursor(KeyPattern.ZIPF, IdFormat.UUID);
        FillCursor original = createCursor(KeyPattern.ZIPF, IdFormat.UUID);
        int[] countsByQuartile = new int[4];
        for (int sequence = 0; sequence < SAMPLE_COUNT; sequence++) {
            fill.moveTo(sequence);
            if (fill.getOriginalSequence() != sequence) {
                countsByQuartile[(int) (4 * fill.getOriginalSequence() / sequence)]++;
                original.moveTo(fill.getOriginalSequence());
                assertThat(getContents(fill)).isEqualTo(getContents(original));
            }
        }

        for (int count : countsByQuartile) {
            assertThat(count).isCloseTo(SAMPLE_COUNT / 400, withinPercentage(8));
        }
    }

    @ParameterizedTest
    @EnumSource
    void idsAreUniqueAndHaveTheirFormat(IdFormat format) {
        FillCursor fill = createCursor(KeyPattern.OPENING_BALANCES, format);
        Set<String> ids = new HashSet<>();
        for (int sequence = 0; sequence < 20_000; sequence++) {
            fill.moveTo(sequence);
            String id = getId(fill);
            assertThat(ids.add(fill.getSourceId() + " " + id)).isTrue();
            switch (format) {
                case MIXED -> assertThat(id).matches("[!-~]{1,64}");
                case UUID, MULTI_SOURCE ->
                    assertThat(UUID.fromString(id))
                            .hasToString(id)
                            .returns(4, UUID::version)
                            .returns(2, UUID::variant);
                case COUNTER -> assertThat(id).isEqualTo(Integer.toString(sequence + 1));
                case LONG -> assertThat(id).matches("[!-~]{64}");
                case COLLIDING -> assertThat(id).hasSameHashCodeAs("Aa".repeat(32));
            }
        }
    }

    @Test
    void refusesMoreRowsThanAccountsAndInstrumentsAllow() {
        assertThatThrownBy(() -> new Book.Size(1000, 10, 100)).hasMessageContaining("require 126 to");
    }

    private FillCursor createCursor(KeyPattern pattern, IdFormat format) {
        return new FillCursor(new FillSource(book, Book.TRADE_DATE, 1, pattern, format));
    }

    private BitSet collectRows(KeyPattern pattern, int fillCount) {
        FillCursor fill = createCursor(pattern, IdFormat.UUID);
        BitSet rows = new BitSet();
        for (int sequence = 0; sequence < fillCount; sequence++) {
            fill.moveTo(sequence);
            rows.set(fill.getRow());
        }
        return rows;
    }

    private static List<Object> getContents(FillCursor fill) {
        return List.of(getId(fill), fill.getAccountId(), fill.getInstrumentId(), fill.getQuantity(), fill.getPrice());
    }

    private static String getId(FillCursor fill) {
        byte[] text = new byte[IdFormat.MAX_LENGTH];
        return new String(text, 0, fill.writeId(text), US_ASCII);
    }

    private static double computeHarmonicNumber(int termCount) {
        return IntStream.rangeClosed(1, termCount)
                .mapToDouble(term -> 1.0 / term)
                .sum();
    }
}
