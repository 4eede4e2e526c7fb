package io.ruthven.monitor.book;

import io.ruthven.risk.valuation.ExactFactors;
import io.ruthven.risk.valuation.RowSums;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The exact sums of a changing set of rows under one {@link Valuation}. */
public final class Totals {
    private final Valuation valuation;
    private final RowSums sums;
    private final ExactFactors.@Nullable Sum quantity;
    private long rowCount;
    private long unvaluedRowCount;

    public Totals(Valuation valuation, boolean sumsQuantity) {
        this.valuation = valuation;
        sums = new RowSums(valuation.unitValues);
        quantity = sumsQuantity ? valuation.quantityUnits.startSum() : null;
    }

    public void addRow(AccountRows account, int row) {
        addAmounts(
                account.getInstrument(row),
                account.getQuantity(row),
                account.getCashHigh(row),
                account.getCashLow(row));
        rowCount++;
        unvaluedRowCount += valuation.lacksInput(account, row) ? 1 : 0;
    }

    void addAmounts(int instrument, long addedQuantity, long cashHigh, long cashLow) {
        sums.addRow(
                instrument,
                addedQuantity,
                cashHigh,
                cashLow,
                valuation.getQuantityWord(instrument),
                valuation.getCashWord(instrument));
        if (quantity != null) {
            quantity.addProduct(addedQuantity, instrument);
        }
    }

    /** Changes the sum of an instrument's long or short rows. It counts no row. */
    public void addQuantity(int instrument, boolean isShort, long change) {
        sums.addQuantity(instrument, isShort, change, valuation.getQuantityWord(instrument));
        if (quantity != null) {
            quantity.addProduct(change, instrument);
        }
    }

    void addCounts(int instrument, long addedRowCount, int openRowCount, int balanceRowCount) {
        rowCount += addedRowCount;
        unvaluedRowCount += valuation.countUnvaluedRows(instrument, openRowCount, balanceRowCount);
    }

    public void removeRow(AccountRows account, int row) {
        int instrument = account.getInstrument(row);
        sums.removeRow(instrument, account.getQuantity(row), account.getCashHigh(row), account.getCashLow(row));
        rowCount--;
        unvaluedRowCount -= valuation.lacksInput(account, row) ? 1 : 0;
        if (quantity != null) {
            // The lowest quantity has no negation.
            quantity.addProduct(~account.getQuantity(row), instrument);
            quantity.addProduct(1, instrument);
        }
    }

    /** Replaces the sums by those of {@code account}. Requires totals without a quantity. */
    public void setAccount(AccountRows account) {
        sums.clear();
        rowCount = 0;
        unvaluedRowCount = 0;
        for (int row = 0; row < account.getRowCount(); row++) {
            addRow(account, row);
        }
    }

    public void addTotals(Totals other) {
        sums.addSums(other.sums);
        rowCount += other.rowCount;
        unvaluedRowCount += other.unvaluedRowCount;
        if (quantity != null) {
            quantity.addSum(Objects.requireNonNull(other.quantity));
        }
    }

    public boolean isValued() {
        return unvaluedRowCount == 0;
    }

    public RowSums getSums() {
        return sums;
    }

    public BigDecimal computeQuantity() {
        return Objects.requireNonNull(quantity).toBigDecimal();
    }

    /** {@code baseline} is the profit of the same accounts at the last end of day, or null if that is unknown. */
    public Figures computeFigures(@Nullable BigDecimal baseline) {
        if (!isValued()) {
            return new Figures(rowCount, unvaluedRowCount, null, null, null, null);
        }
        BigDecimal profit = sums.computeProfit();
        return new Figures(
                rowCount,
                0,
                profit,
                baseline == null ? null : profit.subtract(baseline),
                sums.computeGrossExposure(),
                sums.computeNetExposure());
    }
}
