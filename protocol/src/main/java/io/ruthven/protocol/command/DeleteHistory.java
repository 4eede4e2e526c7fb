package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Deletes the history of closed dates up to the newest retained checkpoint at or below {@code position}, and releases
 * the unpinned cuts before that checkpoint. End-of-day cuts stay. It is also a checkpoint, which frees the files.
 */
public record DeleteHistory(long position) implements Command {
    public DeleteHistory {
        Fields.checkRange("position", position, 0, Long.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.DELETE_HISTORY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position);
    }

    static DeleteHistory decodeBody(ByteReader reader) {
        return new DeleteHistory(reader.readVarLong());
    }
}
