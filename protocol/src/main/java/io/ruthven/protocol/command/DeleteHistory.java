package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * Deletes the history of closed dates up to the newest retained checkpoint at or below {@code position}, and releases
 * the unpinned cuts before that checkpoint. End-of-day cuts stay. It is also a checkpoint, which frees the files.
 *
 * @param releasesCuts if false, a retained unpinned cut below {@code position} makes the result a conflict with that cut's
 *     position, and nothing is deleted. That needs state machine version 3
 */
public record DeleteHistory(long position, boolean releasesCuts) implements Command {
    public DeleteHistory {
        Fields.checkRange("position", position, 0, Long.MAX_VALUE);
    }

    public DeleteHistory(long position) {
        this(position, true);
    }

    @Override
    public CommandType getType() {
        return releasesCuts ? CommandType.DELETE_HISTORY : CommandType.DELETE_UNUSED_HISTORY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(position);
    }

    static DeleteHistory decodeBody(ByteReader reader, boolean releasesCuts) {
        return new DeleteHistory(reader.readVarLong(), releasesCuts);
    }
}
