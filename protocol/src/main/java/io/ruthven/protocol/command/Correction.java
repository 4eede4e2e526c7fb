package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Replaces the contents of the fill whose chain contains {@code originalId}. */
public record Correction(FillId id, FillId originalId, Execution execution) implements Amendment {
    public Correction {
        Fields.checkAmendment(id, originalId);
    }

    @Override
    public CommandType getType() {
        return CommandType.CORRECTION;
    }

    @Override
    public boolean hasSameContents(Booking other) {
        return other instanceof Correction correction
                && id.equals(correction.id)
                && originalId.equals(correction.originalId)
                && execution.hasSameTerms(correction.execution);
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        originalId.encode(writer);
        execution.encode(writer, id);
    }

    static Correction decodeBody(ByteReader reader) {
        FillId id = FillId.decode(reader);
        return new Correction(id, FillId.decode(reader), Execution.decode(reader, id));
    }
}
