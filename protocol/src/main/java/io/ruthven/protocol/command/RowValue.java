package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * One row in unscaled units.
 *
 * @param firstTradeDate the lowest epoch day of its changes, offset by -2^17 for an opening position
 * @param lastTradeDate the highest epoch day
 */
public record RowValue(long key, long quantity, long cashHigh, long cashLow, int firstTradeDate, int lastTradeDate) {
    /** A row that is not large stays in range after changes whose magnitudes add up to this limit. */
    public static final long MIN_LARGE_MAGNITUDE = 1L << 62;

    /** Returns whether the quantity or the high word of the cash is outside -2^62 to 2^62 - 1. */
    public static boolean isLarge(long quantity, long cashHigh) {
        return ((quantity ^ (quantity >> 63)) | (cashHigh ^ (cashHigh >> 63))) >= MIN_LARGE_MAGNITUDE;
    }

    public boolean isLarge() {
        return isLarge(quantity, cashHigh);
    }

    /** Returns this row with the amounts of {@code change} added, modulo 2^64 and 2^128, and with its dates included. */
    public RowValue addChange(RowValue change) {
        long low = cashLow + change.cashLow;
        return new RowValue(
                key,
                quantity + change.quantity,
                cashHigh + change.cashHigh + (Long.compareUnsigned(low, cashLow) < 0 ? 1 : 0),
                low,
                Math.min(firstTradeDate, change.firstTradeDate),
                Math.max(lastTradeDate, change.lastTradeDate));
    }

    public RowValue withFirstTradeDate(int tradeDate) {
        return new RowValue(key, quantity, cashHigh, cashLow, tradeDate, lastTradeDate);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(key).writeSignedVarLong(quantity).writeSignedVarLong(cashHigh);
        writer.writeSignedVarLong(cashLow).writeSignedVarLong(firstTradeDate).writeShort(lastTradeDate);
    }

    public static RowValue decode(ByteReader reader) {
        return new RowValue(
                reader.readVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                (int) reader.readSignedVarLong(),
                reader.readUnsignedShort());
    }
}
