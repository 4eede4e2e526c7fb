package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** Adds the balance that a row had before the trade date of {@code id}, unless the row already carries one. */
public record OpeningPosition(
        FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason)
        implements BackOfficeBooking {

    public OpeningPosition {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("account_id", accountId);
        Fields.checkId("instrument_id", instrumentId);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        cash = Fields.normalizeCash("cash", cash);
        Fields.checkReason(reason);
    }

    @Override
    public CommandType getType() {
        return CommandType.OPENING_POSITION;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(accountId);
        writer.writeVarLong(instrumentId);
        Decimals.writeDecimal(writer, quantity);
        Decimals.writeCash(writer, cash);
        writer.writeString(reason);
    }

    static OpeningPosition decodeBody(ByteReader reader) {
        return new OpeningPosition(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readCash(reader),
                reader.readString());
    }
}
