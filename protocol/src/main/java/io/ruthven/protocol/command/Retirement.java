package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Removes the flat rows of an instrument that no booking of an open trade date has changed. The cash of each moves to
 * its account's row in a generated instrument of the same currency and cash scale, so no account's profit changes.
 *
 * @param removesInstrument also removes the instrument, which must have expired and have no other row
 */
public record Retirement(FillId id, int instrumentId, boolean removesInstrument, String reason)
        implements CorporateAction {
    public Retirement {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("instrument_id", instrumentId);
        Fields.checkReason(reason);
    }

    @Override
    public void acceptAction(ActionVisitor visitor) {
        visitor.visitRetirement(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.RETIREMENT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(instrumentId).writeBoolean(removesInstrument).writeString(reason);
    }

    static Retirement decodeBody(ByteReader reader) {
        return new Retirement(
                FillId.decode(reader), reader.readVarInt(Integer.MAX_VALUE), reader.readBoolean(), reader.readString());
    }
}
