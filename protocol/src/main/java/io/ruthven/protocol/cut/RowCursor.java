package io.ruthven.protocol.cut;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** Iterates over the rows of a {@link Cut}, or of one slice, in key order, on one thread. */
public final class RowCursor {
    /** The key after the last row. It is above every row's key, which simplifies merging. */
    public static final long END_KEY = Long.MAX_VALUE;

    private final CutContents cut;
    private final int chunkCount;
    private final ObjIntConsumer<RowBatch> chunkDecoder;
    private final RowBatch rows = new RowBatch();
    private int nextChunkIndex;
    private int row = -1;
    private long key;
    private final Map<Integer, Instrument> instruments = new HashMap<>();

    /** {@code chunkDecoder} is called for each chunk index in turn. */
    RowCursor(CutContents cut, int chunkCount, ObjIntConsumer<RowBatch> chunkDecoder) {
        this.cut = cut;
        this.chunkCount = chunkCount;
        this.chunkDecoder = chunkDecoder;
    }

    /** Moves to the next row and returns whether there is one. */
    public boolean advance() {
        if (row + 1 == rows.getRowCount()) {
            if (nextChunkIndex == chunkCount) {
                key = END_KEY;
                return false;
            }
            chunkDecoder.accept(rows, nextChunkIndex++);
            row = -1;
            if (rows.getKey(0) <= key) {
                throw new MalformedDataException("chunk " + (nextChunkIndex - 1) + " is not in ascending key order");
            }
        }
        key = rows.getKey(++row);
        return true;
    }

    /** Returns the current {@link RowKey}, or {@link #END_KEY}. */
    public long getKey() {
        return key;
    }

    public int getAccountId() {
        return rows.getAccountId(row);
    }

    public int getInstrumentId() {
        return rows.getInstrumentId(row);
    }

    /** Returns the row's instrument. The first call decodes all instruments of the cut. */
    public Instrument getInstrument() {
        if (instruments.isEmpty()) {
            cut.decodeInstruments().forEach(instrument -> instruments.put(instrument.id(), instrument));
        }
        Instrument instrument = instruments.get(getInstrumentId());
        if (instrument == null) {
            throw new MalformedDataException("the cut does not define instrument " + getInstrumentId());
        }
        return instrument;
    }

    /** Returns the exact quantity, without trailing fractional zeros. */
    public BigDecimal getDecimalQuantity() {
        return Decimals.normalize(
                BigDecimal.valueOf(getQuantity(), getInstrument().quantityScale()));
    }

    /** Returns the exact cash in the instrument's currency, without trailing fractional zeros. */
    public BigDecimal getDecimalCash() {
        return getCash().toBigDecimal(getInstrument().getCashScale());
    }

    /** Returns the quantity at the instrument's quantity scale. */
    public long getQuantity() {
        return rows.getQuantity(row);
    }

    /** Returns the cash at the instrument's cash scale. */
    public Int128 getCash() {
        return new Int128(rows.getCashHigh(row), rows.getCashLow(row));
    }
}
