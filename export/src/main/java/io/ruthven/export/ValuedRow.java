package io.ruthven.export;

import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import org.jspecify.annotations.Nullable;

/** A flyweight for one thread: the current row's exact amounts. */
final class ValuedRow {
    private final Valuation valuation;
    private RowBatch rows = new RowBatch();
    private final MutableDecimal quantity = new MutableDecimal();
    private final MutableDecimal cash = new MutableDecimal();
    private final MutableDecimal unitValue = new MutableDecimal();
    private final MutableDecimal product = new MutableDecimal();
    private final MutableDecimal zero = new MutableDecimal();
    private final int[] instrumentIndexes = new int[RowCodec.CHUNK_ROW_COUNT];
    private int row;
    private int accountIndex;
    private int instrumentIndex;
    private boolean hasMark;

    ValuedRow(Valuation valuation) {
        this.valuation = valuation;
    }

    /**
     * Runs {@code action} with each row of one chunk of {@code block} as the current row, and returns their count. The chunks
     * of a block must be passed in order.
     */
    int forEachRow(RowBlock block, int chunkIndex, Runnable action) {
        rows = block.rows();
        int firstRow = chunkIndex * RowCodec.CHUNK_ROW_COUNT;
        int rowCount = Math.min(RowCodec.CHUNK_ROW_COUNT, rows.getRowCount() - firstRow);
        // In a loop of their own, the cache misses of the lookups overlap.
        for (int index = 0; index < rowCount; index++) {
            instrumentIndexes[index] = valuation.getInstrumentIndex(rows.getInstrumentId(firstRow + index));
        }
        for (int index = 0; index < rowCount; index++) {
            row = firstRow + index;
            if (row == 0) {
                accountIndex = 0;
            } else if (rows.getAccountId(row) != rows.getAccountId(row - 1)) {
                accountIndex++;
            }
            instrumentIndex = instrumentIndexes[index];
            valueRow();
            action.run();
        }
        return rowCount;
    }

    int getAccountIndex() {
        return accountIndex;
    }

    int getInstrumentIndex() {
        return instrumentIndex;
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

    private void valueRow() {
        quantity.setValue(rows.getQuantity(row), valuation.quantityScales[instrumentIndex]);
        cash.setValue(rows.getCashHigh(row), rows.getCashLow(row), valuation.cashScales[instrumentIndex]);
        hasMark = valuation.unitValues.loadValue(instrumentIndex, unitValue);
    }
}
