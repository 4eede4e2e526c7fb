package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** Closes every account's position in an instrument at {@code settlementPrice}, which is 0 if worthless. */
public record Expiry(FillId id, int instrumentId, BigDecimal settlementPrice, String reason)
        implements CorporateAction {

    public Expiry {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("instrument_id", instrumentId);
        settlementPrice = Fields.normalizeDecimal("settlement_price", settlementPrice);
        Fields.checkReason(reason);
    }

    @Override
    public CommandType getType() {
        return CommandType.EXPIRY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(instrumentId);
        Decimals.writeDecimal(writer, settlementPrice);
        writer.writeString(reason);
    }

    static Expiry decodeBody(ByteReader reader) {
        return new Expiry(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                reader.readString());
    }
}
