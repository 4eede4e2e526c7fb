package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Finishes a migration irreversibly: the voters discard their rows and accounts, and the shard servers serve them. */
public record DropLocalRows() implements MigrationCommand {
    @Override
    public CommandType getType() {
        return CommandType.DROP_LOCAL_ROWS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {}
}
