package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** The amounts that a booking added to one row. */
public record RowChange(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
    public RowChange {
        quantity = Decimals.normalize(quantity);
        cash = Decimals.normalize(cash);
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

    public RowChange negate() {
        return new RowChange(accountId, instrumentId, quantity.negate(), cash.negate());
    }

    void encode(ByteWriter writer) {
        Decimals.writeDecimal(writer.writeVarLong(accountId).writeVarLong(instrumentId), quantity);
        Decimals.writeCash(writer, cash);
    }

    static RowChange decode(ByteReader reader) {
        return new RowChange(
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readCash(reader));
    }
}
