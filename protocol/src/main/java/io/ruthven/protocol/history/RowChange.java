package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/**
 * The amounts that a booking added to one row.
 *
 * @param removed true if the row, whose quantity and cash are now zero, no longer exists
 */
public record RowChange(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, boolean removed) {
    /** Precedes the change of a removed row. No account has this ID. */
    private static final int REMOVAL_TAG = 0;

    /** Two IDs, the quantity's scale and value, and the cash's scale and two words. */
    private static final int VARINT_COUNT = 7;

    public RowChange {
        quantity = Decimals.normalize(quantity);
        cash = Decimals.normalize(cash);
    }

    public RowChange(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
        this(accountId, instrumentId, quantity, cash, false);
    }

    /** Returns the change of buying {@code quantity} at {@code price}. */
    public static RowChange ofPurchase(
            int accountId, int instrumentId, BigDecimal quantity, BigDecimal price, BigDecimal multiplier) {
        return new RowChange(
                accountId,
                instrumentId,
                quantity,
                quantity.multiply(price).multiply(multiplier).negate());
    }

    public static RowChange ofExecution(Execution execution, BigDecimal multiplier) {
        return ofPurchase(
                execution.accountId(), execution.instrumentId(), execution.quantity(), execution.price(), multiplier);
    }

    public static RowChange ofOpeningRow(OpeningRows.Cursor row) {
        return new RowChange(row.getAccountId(), row.getInstrumentId(), row.getQuantity(), row.getCash());
    }

    public RowChange negate() {
        return new RowChange(accountId, instrumentId, quantity.negate(), cash.negate());
    }

    public void encode(ByteWriter writer) {
        if (removed) {
            writer.writeByte(REMOVAL_TAG);
        }
        Decimals.writeDecimal(writer.writeVarLong(accountId).writeVarLong(instrumentId), quantity);
        Decimals.writeCash(writer, cash);
    }

    /** Writes the layout of {@link #encode} from primitives. The amounts may have trailing zeros. */
    static void encodeUnscaled(
            ByteWriter writer,
            int accountId,
            int instrumentId,
            long quantity,
            int quantityScale,
            long cash,
            int cashScale) {
        writer.writeVarLong(accountId).writeVarLong(instrumentId);
        writer.writeByte(quantityScale).writeSignedVarLong(quantity);
        writer.writeByte(cashScale).writeSignedVarLong(cash).writeSignedVarLong(0);
    }

    /** Advances {@code reader} to the account ID of an encoded change, and returns whether it removes its row. */
    public static boolean readRemovalTag(ByteReader reader) {
        boolean removed = reader.hasRemaining() && reader.getArray()[reader.getOffset()] == REMOVAL_TAG;
        reader.skip(removed ? 1 : 0);
        return removed;
    }

    /** Advances {@code reader} over an encoded change, without allocation. */
    public static void skip(ByteReader reader) {
        readRemovalTag(reader);
        for (int index = 0; index < VARINT_COUNT; index++) {
            reader.readVarLong();
        }
    }

    public static RowChange decode(ByteReader reader) {
        boolean removed = readRemovalTag(reader);
        return new RowChange(
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readCash(reader),
                removed);
    }
}
