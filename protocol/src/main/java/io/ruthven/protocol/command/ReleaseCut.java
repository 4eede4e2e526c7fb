package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Stops retaining the cut at {@code position}, pinned or not. */
public record ReleaseCut(long position) implements Command {

    public ReleaseCut {
        Fields.checkRange("position", position, 0, Long.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.RELEASE_CUT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position);
    }

    static ReleaseCut decodeBody(ByteReader reader) {
        return new ReleaseCut(reader.readVarLong());
    }
}
