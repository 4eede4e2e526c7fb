package io.ruthven.loadgen.cluster;

import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.RowMatcher;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.runtime.Platform;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;

/** Compares a delivered cut with the model. */
final class CutChecker {
    /** The number of a cut's cash units in one of the model's. */
    private static final long CASH_UNIT = Decimals.getPowerOfTen(Instrument.DEFAULT_PRICE_SCALE - Book.PRICE_SCALE);

    private CutChecker() {}

    /** Checks the marks and every row of this partition's accounts. */
    static void checkCut(Cut cut, ReferenceModel model, boolean hasOtherPartitions, Platform platform) {
        Book book = model.getBook();
        checkMarks(cut, book);
        int minAccountId = hasOtherPartitions ? book.getAccountId(0) : 0;
        int maxAccountId =
                hasOtherPartitions ? book.getAccountId(book.getSize().accountCount() - 1) : Integer.MAX_VALUE;
        RowMatcher matcher = new RowMatcher(model, 0, book.getRowCapacity());
        RowBatch rows = new RowBatch();

        for (int chunkIndex = 0; chunkIndex < cut.getChunkCount(); chunkIndex++) {
            platform.yieldCore();
            cut.decodeChunk(chunkIndex, rows);
            matchRows(rows, minAccountId, maxAccountId, matcher);
        }
        matcher.matchEnd();
    }

    static void matchRows(RowBatch rows, int minAccountId, int maxAccountId, RowMatcher matcher) {
        for (int index = 0; index < rows.getRowCount(); index++) {
            int accountId = rows.getAccountId(index);
            if (minAccountId <= accountId && accountId <= maxAccountId) {
                long cash = rescaleCash(rows.getCashHigh(index), rows.getCashLow(index));
                matcher.matchRow(accountId, rows.getInstrumentId(index), rows.getQuantity(index), cash);
            }
        }
    }

    /** Compares one mark at a time: a million live marks would cause a collection pause that counts as latency. */
    static void checkMarks(Cut cut, Book book) {
        PrimitiveIterator.OfInt indexes =
                IntStream.range(0, book.getSize().instrumentCount()).iterator();
        cut.forEachMark(mark -> {
            if (!indexes.hasNext() || !mark.equals(ReferenceData.createMark(book, indexes.nextInt()))) {
                throw new VerificationException(mark + " differs from the frozen marks");
            }
        });
        if (indexes.hasNext()) {
            throw new VerificationException(ReferenceData.createMark(book, indexes.nextInt()) + " is missing");
        }
    }

    private static long rescaleCash(long high, long low) {
        return high == (low >> 63) && low % CASH_UNIT == 0
                ? low / CASH_UNIT
                : RowMatcher.toUnscaled(
                        new Int128(high, low).toBigDecimal(Instrument.DEFAULT_PRICE_SCALE), Book.PRICE_SCALE);
    }
}
