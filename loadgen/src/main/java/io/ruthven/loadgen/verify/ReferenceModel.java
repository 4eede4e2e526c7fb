package io.ruthven.loadgen.verify;

import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.FillSource;
import java.math.BigDecimal;
import java.util.stream.IntStream;

/** The expected positions: plain sums in an array indexed by the rows of a {@link Book}. */
public final class ReferenceModel {
    private static final int FILL_COUNT = 0;
    private static final int QUANTITY = 1;
    private static final int COST = 2;
    private static final int FIELD_COUNT = 3;

    private final Book book;
    private final long[] sums;

    /** Prevents dead-code elimination of the load in {@link #prefetchRow}. */
    long prefetchSink;

    public ReferenceModel(Book book) {
        this.book = book;
        sums = new long[book.getRowCapacity() * FIELD_COUNT];
    }

    void prefetchRow(int row) {
        prefetchSink += sums[row * FIELD_COUNT] + sums[row * FIELD_COUNT + FIELD_COUNT - 1];
    }

    void applyFill(int row, long quantity, long price) {
        int offset = row * FIELD_COUNT;
        sums[offset + FILL_COUNT]++;
        sums[offset + QUANTITY] += quantity;
        sums[offset + COST] = Math.addExact(sums[offset + COST], quantity * price);
    }

    /** Adds the opening balances of {@code source} that are not fills. */
    public void applyOpenings(FillSource source) {
        new FillCursor(source)
                .forEachBulkOpening(
                        0,
                        book.getRowCapacity(),
                        opening -> applyFill(opening.getRow(), opening.getQuantity(), opening.getPrice()));
    }

    public Book getBook() {
        return book;
    }

    public boolean hasRow(int row) {
        return sums[row * FIELD_COUNT + FILL_COUNT] > 0;
    }

    public long getQuantity(int row) {
        return sums[row * FIELD_COUNT + QUANTITY];
    }

    /** Returns the sum of quantity times price, with {@link Book#PRICE_SCALE} decimals. */
    public long getCost(int row) {
        return sums[row * FIELD_COUNT + COST];
    }

    /** Returns the cash, with {@link Book#PRICE_SCALE} decimals. */
    public long getCash(int row) {
        return Math.multiplyExact(-getCost(row), book.getMultiplier(book.getInstrumentIndex(row)));
    }

    /** Returns the profit of all rows at the frozen marks. */
    public BigDecimal computeProfit() {
        long profit = IntStream.range(0, book.getRowCapacity())
                .mapToLong(this::getProfit)
                .reduce(0, Math::addExact);
        return BigDecimal.valueOf(profit, Book.PRICE_SCALE);
    }

    private long getProfit(int row) {
        int instrumentIndex = book.getInstrumentIndex(row);
        long marketValue = Math.multiplyExact(getQuantity(row), book.getMark(instrumentIndex));
        return Math.multiplyExact(marketValue - getCost(row), book.getMultiplier(instrumentIndex));
    }
}
