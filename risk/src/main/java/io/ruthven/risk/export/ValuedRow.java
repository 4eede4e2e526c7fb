package io.ruthven.risk.export;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowBatch;
import org.jspecify.annotations.Nullable;

/** A flyweight for one thread: a row's exact quantity, cash and profit, valid until the next {@link #loadRow}. */
public final class ValuedRow {
    private final Valuation valuation;
    private final MutableDecimal quantity = new MutableDecimal();
    private final MutableDecimal cash = new MutableDecimal();
    private final MutableDecimal markedProfit = new MutableDecimal();
    private @Nullable MutableDecimal profit;
    private int instrumentIndex;

    public ValuedRow(Valuation valuation) {
        this.valuation = valuation;
    }

    public void loadRow(RowBatch rows, int row) {
        instrumentIndex = valuation.getInstrumentIndex(rows.getInstrumentId(row));
        Instrument instrument = valuation.getInstruments().get(instrumentIndex);
        quantity.setValue(rows.getQuantity(row), instrument.quantityScale());
        cash.setValue(rows.getCashHigh(row), rows.getCashLow(row), instrument.getCashScale());
        MutableDecimal unitValue = valuation.findUnitValue(instrumentIndex);
        if (unitValue == null) {
            profit = rows.getQuantity(row) == 0 ? cash : null;
        } else {
            markedProfit.setMultiplyAdd(quantity, unitValue, cash);
            profit = markedProfit;
        }
    }

    public int getInstrumentIndex() {
        return instrumentIndex;
    }

    public MutableDecimal getQuantity() {
        return quantity;
    }

    public MutableDecimal getCash() {
        return cash;
    }

    public @Nullable MutableDecimal findMark() {
        return valuation.findMark(instrumentIndex);
    }

    /** Returns cash + quantity x mark x multiplier, or null for an open position without a mark. */
    public @Nullable MutableDecimal findProfit() {
        return profit;
    }
}
