package io.ruthven.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SkewedBookTest {
    private static final int ROW_COUNT = 2_000_000;
    private static final int ACCOUNT_COUNT = 200_000;
    private static final int INSTRUMENT_COUNT = 8000;

    private final Book book = new Book(7, new Book.Size(ROW_COUNT, ACCOUNT_COUNT, INSTRUMENT_COUNT, Book.Shape.SKEWED));

    @Test
    void rowsHaveDistinctKeysInAscendingOrder() {
        assertThat(IntStream.range(1, book.getRowCapacity()).filter(row -> getKey(row) <= getKey(row - 1)))
                .isEmpty();
    }

    @Test
    void accountsAndInstrumentsHaveSkewedSizes() {
        int[] rowCounts = new int[ACCOUNT_COUNT];
        int[] holderCounts = new int[INSTRUMENT_COUNT];
        IntStream.range(0, book.getRowCapacity())
                .filter(row -> book.getRank(row) < ROW_COUNT)
                .forEach(row -> {
                    rowCounts[book.getAccountIndex(row)]++;
                    holderCounts[book.getInstrumentIndex(row)]++;
                });
        Arrays.sort(rowCounts);
        Arrays.sort(holderCounts);

        assertThat(Arrays.stream(rowCounts).sum()).isEqualTo(ROW_COUNT);
        assertThat(rowCounts[ACCOUNT_COUNT / 2]).isEqualTo(3);
        assertThat(rowCounts[ACCOUNT_COUNT - 1]).isBetween(INSTRUMENT_COUNT * 9 / 20, INSTRUMENT_COUNT * 11 / 20);
        assertThat(holderCounts[INSTRUMENT_COUNT - 1]).isBetween(ACCOUNT_COUNT / 8, ACCOUNT_COUNT / 4);
    }

    @Test
    void bulkOpeningsAndTheOpeningFillCoverEachOpeningRowOnce() {
        FillCursor cursor =
                new FillCursor(new FillSource(book, Book.TRADE_DATE, 1, KeyPattern.OPENING_BALANCES, IdFormat.UUID));
        BitSet rows = new BitSet();
        cursor.forEachBulkOpening(0, book.getRowCapacity(), opening -> rows.flip(opening.getRow()));
        cursor.moveTo(0);
        rows.flip(cursor.getRow());

        assertThat(rows.cardinality()).isEqualTo(ROW_COUNT);
    }

    private long getKey(int row) {
        return ((long) book.getAccountId(book.getAccountIndex(row)) << 32)
                + book.getInstrumentId(book.getInstrumentIndex(row));
    }
}
