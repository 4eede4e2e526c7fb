package io.ruthven.loadgen.verify;

import io.ruthven.loadgen.workload.Book;
import java.math.BigDecimal;

/** Checks that a sequence of rows equals, in key order, exactly the model's rows in a range or of some accounts. */
public final class RowMatcher {
    private final ReferenceModel model;
    private final Book book;
    private int[] accountIndexes = {};
    private int nextAccount;
    private int endRow;
    private int row;

    public RowMatcher(ReferenceModel model, int firstRow, int endRow) {
        this.model = model;
        this.endRow = endRow;
        book = model.getBook();
        row = firstRow;
    }

    /** Expects the rows of the accounts with the ascending {@code accountIndexes}. */
    public static RowMatcher ofAccounts(ReferenceModel model, int[] accountIndexes) {
        RowMatcher matcher = new RowMatcher(model, 0, 0);
        matcher.accountIndexes = accountIndexes;
        return matcher;
    }

    /** Converts a reported value to the model's representation, which every correct value fits. */
    public static long toUnscaled(BigDecimal value, int scale) {
        try {
            return value.movePointRight(scale).longValueExact();
        } catch (ArithmeticException e) {
            throw new VerificationException(
                    "value " + value + " is not a 64-bit number with " + scale + " decimals", e);
        }
    }

    /** Checks the next row. {@code cash} has {@link Book#PRICE_SCALE} decimals. */
    public void matchRow(int accountId, int instrumentId, long quantity, long cash) {
        if (!advanceToExpectedRow()
                || accountId != getExpectedAccountId()
                || instrumentId != getExpectedInstrumentId()
                || quantity != model.getQuantity(row)
                || cash != model.getCash(row)) {
            throw createMismatch(describeRow(accountId, instrumentId, quantity, cash));
        }
        row++;
    }

    public void matchEnd() {
        if (advanceToExpectedRow()) {
            throw createMismatch("no more rows");
        }
    }

    private boolean advanceToExpectedRow() {
        while (true) {
            while (row < endRow && !model.hasRow(row)) {
                row++;
            }
            if (row < endRow || nextAccount == accountIndexes.length) {
                return row < endRow;
            }
            row = book.getFirstRow(accountIndexes[nextAccount]);
            endRow = book.getFirstRow(accountIndexes[nextAccount++] + 1);
        }
    }

    private int getExpectedAccountId() {
        return book.getAccountId(book.getAccountIndex(row));
    }

    private int getExpectedInstrumentId() {
        return book.getInstrumentId(book.getInstrumentIndex(row));
    }

    private VerificationException createMismatch(String actual) {
        String expected = row == endRow
                ? "no more rows"
                : describeRow(
                        getExpectedAccountId(), getExpectedInstrumentId(), model.getQuantity(row), model.getCash(row));
        return new VerificationException("expected " + expected + ", found " + actual);
    }

    private static String describeRow(int accountId, int instrumentId, long quantity, long cash) {
        return "(account_id=%d, instrument_id=%d, quantity=%d, cash=%s)"
                .formatted(accountId, instrumentId, quantity, BigDecimal.valueOf(cash, Book.PRICE_SCALE));
    }
}
