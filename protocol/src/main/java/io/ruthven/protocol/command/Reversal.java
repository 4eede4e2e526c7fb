package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Negates the recorded changes of the back-office booking {@code originalId}, whose trade date is open, once. */
public record Reversal(FillId id, FillId originalId, String reason) implements BackOfficeBooking {
    public Reversal {
        Fields.checkBackOfficeSource(id);
        Fields.checkBackOfficeSource(originalId);
        Fields.checkReason(reason);
        if (id.equals(originalId) || id.getEpochDay() < originalId.getEpochDay()) {
            throw new InvalidCommandException("original " + originalId + " of reversal " + id
                    + " must be another booking of the same or an earlier trade date");
        }
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitReversal(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.REVERSAL;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        originalId.encode(writer);
        writer.writeString(reason);
    }

    static Reversal decodeBody(ByteReader reader) {
        return new Reversal(FillId.decode(reader), FillId.decode(reader), reader.readString());
    }
}
