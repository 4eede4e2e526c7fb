package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Reverses the current contents of the fill whose chain contains {@code originalId}. */
public record Cancel(FillId id, FillId originalId) implements Amendment {

    public Cancel {

        Fields.checkAmendment(id, originalId);
    }

    @Override
    public CommandType getType() {
        return CommandType.CANCEL;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        originalId.encode(writer);
    }

    static Cancel decodeBody(ByteReader reader) {
        return new Cancel(FillId.decode(reader), FillId.decode(reader));
    }
}
