package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Has no effect but its log time, which makes all earlier times final on an idle cluster. */
public record AdvanceLogTime() implements Command {

    @Override
    public CommandType getType() {
        return CommandType.ADVANCE_LOG_TIME;
    }

    @Override
    public void encodeBody(ByteWriter writer) {}
}
