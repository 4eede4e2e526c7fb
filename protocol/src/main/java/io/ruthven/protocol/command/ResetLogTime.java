package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Returns a log time that is in the future to the voters' agreed time. Nothing else makes log time decrease. */
public record ResetLogTime() implements Command {
    @Override
    public CommandType getType() {
        return CommandType.RESET_LOG_TIME;
    }

    @Override
    public void encodeBody(ByteWriter writer) {}
}
