package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Multiplies each account's quantity from before the ex-date, which is the trade date of {@code id}, by {@code
 * numerator / denominator}. Cash is unchanged.
 */
public record Split(FillId id, int instrumentId, int numerator, int denominator, String reason)
        implements CorporateAction {

    public Split {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("instrument_id", instrumentId);
        Fields.checkId("numerator", numerator);
        Fields.checkId("denominator", denominator);
        Fields.checkReason(reason);
    }

    @Override
    public void acceptAction(ActionVisitor visitor) {
        visitor.visitSplit(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.SPLIT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(instrumentId);
        writer.writeVarLong(numerator);
        writer.writeVarLong(denominator);
        writer.writeString(reason);
    }

    static Split decodeBody(ByteReader reader) {
        return new Split(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readString());
    }
}
