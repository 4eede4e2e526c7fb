package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;

/** Takes the checkpoint from which shard servers copy the rows. The voters keep them until {@link DropLocalRows}. */
public record StartMigration(StartSharding sharding) implements MigrationCommand {
    /** A cut of the voters has one slice, by which a client tells it from a cut of the shard servers. */
    public static final int MIN_SLICE_COUNT = 2;

    public StartMigration {
        Fields.checkRange("slice_count", sharding.sliceCount(), MIN_SLICE_COUNT, Slices.BUCKET_COUNT);
    }

    public StartMigration(int sliceCount) {
        this(new StartSharding(sliceCount));
    }

    @Override
    public CommandType getType() {
        return CommandType.START_MIGRATION;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        sharding.encodeBody(writer);
    }
}
