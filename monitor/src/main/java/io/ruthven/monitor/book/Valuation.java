package io.ruthven.monitor.book;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.number.Int128;
import io.ruthven.risk.valuation.ExactFactors;
import io.ruthven.risk.valuation.Prices;
import io.ruthven.risk.valuation.UnitValues;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The instruments of a book at one set of prices. Immutable. */
public final class Valuation {
    private static final byte LACKS_MARK = 1;
    private static final byte LACKS_RATE = 2;

    final UnitValues unitValues;
    final ExactFactors quantityUnits;
    private final Prices prices;
    private final List<Instrument> instruments;
    private final byte[] missingInputs;

    /** The two words of {@link #unitValues} for each instrument, side by side, so that a row takes one cache miss. */
    private final long[] words;

    private final boolean isComplete;

    /**
     * One row, in its instrument's currency, and its figures in the monitor's.
     *
     * @param mark null if it is missing
     */
    public record Row(
            int instrumentId,
            String symbol,
            String currency,
            BigDecimal quantity,
            BigDecimal cash,
            @Nullable BigDecimal mark,
            @Nullable BigDecimal netExposure,
            @Nullable BigDecimal profit) {}

    public Valuation(Book book, Prices prices) {
        this.prices = prices;
        instruments = book.getInstruments().parallelStream()
                .map(InstrumentEntry::instrument)
                .toList();
        unitValues = new UnitValues(instruments, prices);
        quantityUnits = new ExactFactors(instruments.parallelStream()
                .map(instrument -> BigDecimal.valueOf(1, instrument.quantityScale()))
                .toArray(BigDecimal[]::new));
        missingInputs = new byte[instruments.size()];
        words = new long[2 * instruments.size()];
        IntStream.range(0, missingInputs.length).parallel().forEach(index -> {
            words[2 * index] = unitValues.getQuantityWord(index);
            words[2 * index + 1] = unitValues.getCashWord(index);
            Instrument instrument = instruments.get(index);
            missingInputs[index] =
                    !prices.hasRate(instrument) ? LACKS_RATE : prices.hasMark(instrument) ? 0 : LACKS_MARK;
        });
        isComplete = IntStream.range(0, missingInputs.length).allMatch(index -> missingInputs[index] == 0);
    }

    public List<Row> valueRows(AccountRows account) {
        return IntStream.range(0, account.getRowCount())
                .mapToObj(row -> valueRow(account, row))
                .toList();
    }

    /** Describes the missing input of up to {@code maxCount} instruments whose rows need it. */
    public List<String> listMissingInputs(Book book, int maxCount) {
        boolean[] isNeeded = new boolean[instruments.size()];
        AccountScan.<AccountScan.Worker>scanBook(book, this, new int[0], () -> (index, account) -> {
            for (int row = 0; row < account.getRowCount(); row++) {
                if (lacksInput(account, row) && !isNeeded[account.getInstrument(row)]) {
                    isNeeded[account.getInstrument(row)] = true;
                }
            }
        });
        return IntStream.range(0, isNeeded.length)
                .filter(index -> isNeeded[index])
                .mapToObj(index -> missingInputs[index] == LACKS_MARK
                        ? "the mark of " + instruments.get(index).symbol()
                        : "the exchange rate from " + instruments.get(index).currency() + " to " + prices.getCurrency())
                .distinct()
                .limit(maxCount)
                .toList();
    }

    boolean isComplete() {
        return isComplete;
    }

    long getQuantityWord(int instrument) {
        return words[2 * instrument];
    }

    long getCashWord(int instrument) {
        return words[2 * instrument + 1];
    }

    boolean lacksInput(AccountRows account, int row) {
        if (isComplete) {
            return false;
        }
        long quantity = account.getQuantity(row);
        int balanceRowCount = (quantity | account.getCashHigh(row) | account.getCashLow(row)) == 0 ? 0 : 1;
        return countUnvaluedRows(account.getInstrument(row), quantity == 0 ? 0 : 1, balanceRowCount) > 0;
    }

    /** A flat row needs no mark, and a row of zeros no exchange rate. */
    int countUnvaluedRows(int instrument, int openRowCount, int balanceRowCount) {
        return missingInputs[instrument] == LACKS_RATE
                ? balanceRowCount
                : missingInputs[instrument] == LACKS_MARK ? openRowCount : 0;
    }

    private Row valueRow(AccountRows account, int row) {
        Instrument instrument = instruments.get(account.getInstrument(row));
        Totals totals = new Totals(this, true);
        totals.addRow(account, row);
        Figures figures = totals.computeFigures(null);
        return new Row(
                instrument.id(),
                instrument.symbol(),
                instrument.currency(),
                totals.computeQuantity(),
                new Int128(account.getCashHigh(row), account.getCashLow(row)).toBigDecimal(instrument.getCashScale()),
                prices.hasMark(instrument) ? prices.getMark(instrument) : null,
                figures.netExposure(),
                figures.profit());
    }
}
