package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import io.ruthven.risk.book.InstrumentTable;
import io.ruthven.risk.book.TableCache;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.valuation.Prices;
import io.ruthven.risk.valuation.RowSums;
import io.ruthven.risk.valuation.UnitValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The baseline of the day's profit: each account's profit by trade date at an end of day, at that day's marks and
 * exchange rates. An opening position stands for earlier days, so one that is booked afterwards joins the baseline.
 */
public final class EndOfDayProfits {
    private final long position;
    private final LocalDate tradeDate;
    private final Prices prices;
    private final InstrumentTable instruments;
    private final Map<Integer, BigDecimal> profitsByAccountId = new HashMap<>();
    private final Map<Integer, BigDecimal> openingProfitsByAccountId = new HashMap<>();
    private final Set<Integer> unvaluedAccountIds = new HashSet<>();
    private final Set<MissingInput> missingInputs;

    /** Values {@code view}, the trade-date view of some slices at the end of day of {@code tradeDate}. */
    public EndOfDayProfits(Cut view, LocalDate tradeDate, String currency) {
        this.tradeDate = tradeDate;
        position = view.getPosition();
        instruments = new TableCache().getInstruments(view);
        prices = new Prices(TableCache.decodeMarks(view), view.decodeExchangeRates(), currency);
        RowSums sums = new RowSums(new UnitValues(instruments.listInstruments(), prices));
        MissingInputs causes = new MissingInputs(view.getHeader(), prices, SplitHistory.EMPTY);
        Map<Integer, MissingInput> missingById = new TreeMap<>();
        for (int slice = view.getSlices().first(); slice <= view.getSlices().last(); slice++) {
            RowCursor rows = view.openSliceCursor(slice);
            for (boolean hasRow = rows.advance(); hasRow; sums.clear()) {
                int accountId = rows.getAccountId();
                for (; hasRow && rows.getAccountId() == accountId; hasRow = rows.advance()) {
                    addRow(rows, sums, causes, missingById);
                }
                profitsByAccountId.put(accountId, sums.computeProfit());
            }
        }
        missingInputs = new LinkedHashSet<>(missingById.values());
    }

    private void addRow(RowCursor rows, RowSums sums, MissingInputs causes, Map<Integer, MissingInput> missingById) {
        int index = instruments.getIndex(rows.getInstrumentId());
        Instrument instrument = instruments.getInstrument(index);
        Int128 cash = rows.getCash();
        boolean isOpen = rows.getQuantity() != 0;
        String cause = isOpen || !cash.equals(Int128.ZERO) ? causes.findValuationCause(instrument, isOpen) : null;
        if (cause != null) {
            unvaluedAccountIds.add(rows.getAccountId());
            missingById.putIfAbsent(instrument.id(), new MissingInput(instrument, cause));
        }
        sums.addRow(index, rows.getQuantity(), cash.high(), cash.low());
    }

    public long getPosition() {
        return position;
    }

    public String getCurrency() {
        return prices.getCurrency();
    }

    public Collection<MissingInput> getMissingInputs() {
        return missingInputs;
    }

    /**
     * Adds the {@code change} of an opening position, or of its reversal, whose quantity is in the units of
     * {@code unitsDate}. {@code splits} are those of its instrument.
     *
     * @param currentDefinition null if the instrument has been retired since the end of day
     */
    public void addOpening(
            RowChange change,
            @Nullable Instrument currentDefinition,
            LocalDate unitsDate,
            List<SplitHistory.Entry> splits) {
        Instrument instrument =
                currentDefinition != null ? currentDefinition : instruments.findInstrument(change.instrumentId());
        if (instrument == null) {
            throw new MissingDataException("an opening position names the unknown instrument " + change.instrumentId());
        }
        if (!prices.hasRate(instrument) || (change.quantity().signum() != 0 && !prices.hasMark(instrument))) {
            unvaluedAccountIds.add(change.accountId());
            missingInputs.add(new MissingInput(
                    instrument,
                    "the end of day of " + tradeDate + " lacks the mark or exchange rate of a later opening position"));
            return;
        }
        BigDecimal value =
                change.quantity().multiply(prices.getMark(instrument)).multiply(instrument.multiplier());
        BigDecimal divisor = BigDecimal.ONE;
        for (SplitHistory.Entry split : splits) {
            boolean isMarkInOldUnits = split.exDate().isAfter(tradeDate);
            if (isMarkInOldUnits != split.exDate().isAfter(unitsDate)) {
                value = value.multiply(BigDecimal.valueOf(isMarkInOldUnits ? split.denominator() : split.numerator()));
                divisor = divisor.multiply(
                        BigDecimal.valueOf(isMarkInOldUnits ? split.numerator() : split.denominator()));
            }
        }
        BigDecimal converted = value.divide(divisor, value.scale() + Decimals.MAX_SCALE, RoundingMode.HALF_EVEN)
                .stripTrailingZeros();
        openingProfitsByAccountId.merge(
                change.accountId(), converted.add(change.cash()).multiply(prices.getRate(instrument)), BigDecimal::add);
    }

    /** Removes the values of all openings, so that they can be added again under other splits. */
    public void clearOpenings() {
        openingProfitsByAccountId.clear();
    }

    /**
     * Sums by account, so that one that has moved to another desk does not carry its earlier profit into the day's.
     * Returns null if one of {@code accounts} lacks a mark or a rate.
     */
    public @Nullable BigDecimal sumProfits(List<Account> accounts) {
        BigDecimal sum = BigDecimal.ZERO;
        for (Account account : accounts) {
            if (unvaluedAccountIds.contains(account.id())) {
                return null;
            }
            sum = sum.add(profitsByAccountId.getOrDefault(account.id(), BigDecimal.ZERO))
                    .add(openingProfitsByAccountId.getOrDefault(account.id(), BigDecimal.ZERO));
        }
        return sum;
    }
}
