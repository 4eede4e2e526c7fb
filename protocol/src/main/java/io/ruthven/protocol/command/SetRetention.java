package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Releases unpinned cuts once they are {@code periodSeconds} old in log time. 0 keeps them indefinitely. */
public record SetRetention(long periodSeconds) implements Command {

    public SetRetention {
        Fields.checkRange("period_seconds", periodSeconds, 0, Long.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.SET_RETENTION;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(periodSeconds);
    }

    static SetRetention decodeBody(ByteReader reader) {
        return new SetRetention(reader.readVarLong());
    }
}
