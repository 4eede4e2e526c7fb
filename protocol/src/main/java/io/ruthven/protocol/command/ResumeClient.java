package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Ends the deferral of a client, whose commands the state machine has skipped since one needed a missing row. */
public record ResumeClient(long clientId) implements WatchCommand {
    @Override
    public CommandType getType() {
        return CommandType.RESUME_CLIENT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeLong(clientId);
    }
}
