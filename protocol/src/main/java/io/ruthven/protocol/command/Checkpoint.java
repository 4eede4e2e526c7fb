package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Makes every replica write its state at this command's log position. */
public record Checkpoint() implements Command {
    @Override
    public CommandType getType() {
        return CommandType.CHECKPOINT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {}
}
