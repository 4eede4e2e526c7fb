package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Ends a watch, if it exists. */
public record ReleaseRows(long watchId) implements WatchCommand {
    @Override
    public CommandType getType() {
        return CommandType.RELEASE_ROWS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(watchId);
    }
}
