package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Takes a cut at this command's log position. A repeated {@code requestId} is a duplicate with the first position. An
 * empty {@code marksVersion} selects the latest version, if any.
 */
public record CreateCut(String requestId, String marksVersion, int formatVersion) implements Command {
    public static final int FORMAT_VERSION = 1;

    public CreateCut {
        Fields.checkName("request_id", requestId);
        Fields.checkOptionalName("marks_version", marksVersion);
        Fields.checkRange("format_version", formatVersion, 0, Integer.MAX_VALUE);
    }

    public CreateCut(String requestId, String marksVersion) {
        this(requestId, marksVersion, FORMAT_VERSION);
    }

    @Override
    public CommandType getType() {
        return CommandType.CREATE_CUT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(requestId);
        writer.writeString(marksVersion);
        writer.writeVarLong(formatVersion);
    }

    static CreateCut decodeBody(ByteReader reader) {
        return new CreateCut(reader.readString(), reader.readString(), reader.readVarInt(Integer.MAX_VALUE));
    }
}
