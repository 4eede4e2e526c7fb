package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;

/**
 * How far a cluster has moved its rows to shard servers.
 *
 * @param startPosition that of StartMigration, or 0 without one
 * @param dropPosition that of DropLocalRows, or 0 without one. The voters serve the cuts below it
 * @param sliceCount 1 in the phase {@link Phase#UNSHARDED}
 * @param waitReason what DropLocalRows waits for in the phase {@link Phase#COPYING}, and otherwise empty
 */
public record MigrationStatus(Phase phase, long startPosition, long dropPosition, int sliceCount, String waitReason) {
    public static final MigrationStatus UNSHARDED = new MigrationStatus(Phase.UNSHARDED, 0, 0, 1, "");

    /** The wire format has the ordinal. */
    public enum Phase {
        /** No migration has started, or the last one was abandoned. */
        UNSHARDED,
        /** The voters serve the rows, and the shard servers copy them. */
        COPYING,
        /** As {@link #COPYING}, and DropLocalRows would apply. */
        READY,
        /** The shard servers serve the rows, since DropLocalRows or since the cluster began. */
        SHARDED
    }

    public void encode(ByteWriter writer) {
        writer.writeEnum(phase).writeVarLong(startPosition).writeVarLong(dropPosition);
        writer.writeVarLong(sliceCount).writeString(waitReason);
    }

    public static MigrationStatus decode(ByteReader reader) {
        return new MigrationStatus(
                reader.readEnum(Phase.values()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(Slices.BUCKET_COUNT),
                reader.readString());
    }
}
