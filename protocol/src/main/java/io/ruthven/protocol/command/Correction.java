package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Replaces the contents of the fill whose chain contains {@code originalId}. */
public record Correction(FillId id, FillId originalId, Execution execution, boolean isOriginalDateAssumed)
        implements Amendment {
    public Correction {
        Fields.checkAmendment(id, originalId);
    }

    public Correction(FillId id, FillId originalId, Execution execution) {
        this(id, originalId, execution, false);
    }

    @Override
    public int instrumentId() {
        return execution.instrumentId();
    }

    @Override
    public Correction toVersion1() {
        return new Correction(id, originalId, execution);
    }

    @Override
    public CommandType getType() {
        return isOriginalDateAssumed ? CommandType.CHECKED_CORRECTION : CommandType.CORRECTION;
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

    static Correction decodeBody(ByteReader reader, boolean isOriginalDateAssumed) {
        FillId id = FillId.decode(reader);
        return new Correction(id, FillId.decode(reader), Execution.decode(reader, id), isOriginalDateAssumed);
    }
}
