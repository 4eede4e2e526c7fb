package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Retains the state at an earlier {@code position} as a cut, with the marks that were live there. Like every result that
 * names an earlier position, its success is a duplicate.
 */
public record CreatePastCut(String requestId, long position) implements Command {
    public CreatePastCut {
        Fields.checkName("request_id", requestId);
        Fields.checkRange("position", position, 1, Long.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.CREATE_PAST_CUT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(requestId).writeVarLong(position);
    }

    static CreatePastCut decodeBody(ByteReader reader) {
        return new CreatePastCut(reader.readString(), reader.readVarLong());
    }
}
