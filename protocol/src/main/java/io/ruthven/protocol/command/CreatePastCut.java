package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Retains the state at an earlier {@code position} as a cut, with the marks that were live there. Like every result that
 * names an earlier position, its success is a duplicate. A position that already has a cut keeps its format.
 *
 * @param prefersFormat2 whether a new cut has format 2, unless {@code position} precedes state machine version 4
 */
public record CreatePastCut(String requestId, long position, boolean prefersFormat2) implements Command {
    public CreatePastCut {
        Fields.checkName("request_id", requestId);
        Fields.checkRange("position", position, 1, Long.MAX_VALUE);
    }

    public CreatePastCut(String requestId, long position) {
        this(requestId, position, false);
    }

    @Override
    public CommandType getType() {
        return prefersFormat2 ? CommandType.CREATE_FORMAT_2_PAST_CUT : CommandType.CREATE_PAST_CUT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(requestId).writeVarLong(position);
    }

    static CreatePastCut decodeBody(ByteReader reader, boolean prefersFormat2) {
        return new CreatePastCut(reader.readString(), reader.readVarLong(), prefersFormat2);
    }
}
