package io.ruthven.export;

import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import org.jspecify.annotations.Nullable;

/** A flyweight for one thread: the current row's exact amounts. */
final class ValuedRow {
    private final Valuation valuation;
    private final RowBatch rows = new RowBatch();
    private final MutableDecimal quantity = new MutableDecimal();
    private final MutableDecimal cash = new MutableDecimal();
    private final MutableDecimal unitValue = new MutableDecimal();
    private final MutableDecimal product = new MutableDecimal();
    private final MutableDecimal zero = new MutableDecimal();
    private final int[] instrumentIndexes = new int[RowCodec.CHUNK_ROW_COUNT];
    private int row;
    private int accountIndex;
    private boolean hasMark;

    ValuedRow(Valuation valuation) {
        this.valuation = valuation;
    }

    /** Runs {@code action} with each selected row of a chunk as the current row, and returns their count. */
    int forEachRow(Cut cut, int chunkIndex, Runnable action) {
        cut.decodeChunk(chunkIndex, rows);
        // In a loop of their own, the cache misses of the lookups overlap.
        for (int index = 0; index < rows.getRowCount(); index++) {
            instrumentIndexes[index] = valuation.getInstrumentIndex(rows.getInstrumentId(index));
        }
        int selectedCount = 0;
        for (row = 0; row < rows.getRowCount(); row++) {
            if (row == 0 || rows.getAccountId(row) != rows.getAccountId(row - 1)) {
                accountIndex = valuation.getAccountIndex(rows.getAccountId(row));
            }
            if (valuation.selection.includesAccount(accountIndex)
                    && valuation.selection.includesInstrument(instrumentIndexes[row])) {
                valueRow(instrumentIndexes[row]);
                action.run();
                selectedCount++;
            }
        }
        return selectedCount;
    }

    int getAccountIndex() {
        return accountIndex;
    }

    int getInstrumentIndex() {
        return instrumentIndexes[row];
    }

    /** Returns null for the profit and the market value of an open position without a mark. The next call reuses the result. */
    @Nullable
    MutableDecimal findAmount(Amount amount) {
        if (amount == Amount.QUANTITY) {
            return quantity;
        }
        if (amount == Amount.CASH) {
            return cash;
        }
        if (!hasMark) {
            return rows.getQuantity(row) != 0 ? null : amount == Amount.PROFIT ? cash : zero;
        }
        product.setMultiplyAdd(quantity, unitValue, amount == Amount.PROFIT ? cash : zero);
        return product;
    }

    private void valueRow(int instrumentIndex) {
        quantity.setValue(rows.getQuantity(row), valuation.quantityScales[instrumentIndex]);
        cash.setValue(rows.getCashHigh(row), rows.getCashLow(row), valuation.cashScales[instrumentIndex]);
        hasMark = valuation.unitValues.loadValue(instrumentIndex, unitValue);
    }
}
