package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** A booking that states the quantity and the cash to add to one row. */
public sealed interface RowBooking extends InstrumentBooking permits OpeningPosition, Adjustment {
    /** The canonical constructor of an implementation. */
    @FunctionalInterface
    interface Factory {
        RowBooking createBooking(
                FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason);
    }

    int accountId();

    BigDecimal quantity();

    BigDecimal cash();

    @Override
    default void encodeBody(ByteWriter writer) {
        id().encode(writer);
        writer.writeVarLong(accountId()).writeVarLong(instrumentId());
        Decimals.writeDecimal(writer, quantity());
        Decimals.writeCash(writer, cash());
        writer.writeString(reason());
    }

    static RowBooking decodeBody(ByteReader reader, Factory factory) {
        return factory.createBooking(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readCash(reader),
                reader.readString());
    }
}
