package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Ends a migration before {@link DropLocalRows}, and forgets the shard servers. */
public record AbandonMigration() implements MigrationCommand {
    @Override
    public CommandType getType() {
        return CommandType.ABANDON_MIGRATION;
    }

    @Override
    public void encodeBody(ByteWriter writer) {}
}
