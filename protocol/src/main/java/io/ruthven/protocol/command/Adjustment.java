package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** Adds {@code quantity} and {@code cash} to one row. */
public record Adjustment(
        FillId id, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason)
        implements BackOfficeBooking {

    public Adjustment {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("account_id", accountId);
        Fields.checkId("instrument_id", instrumentId);
        quantity = Fields.normalizeDecimal("quantity", quantity);
        cash = Fields.normalizeCash("cash", cash);
        Fields.checkReason(reason);
    }

    @Override
    public CommandType getType() {
        return CommandType.ADJUSTMENT;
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

    static Adjustment decodeBody(ByteReader reader) {
        return new Adjustment(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                Decimals.readCash(reader),
                reader.readString());
    }
}
