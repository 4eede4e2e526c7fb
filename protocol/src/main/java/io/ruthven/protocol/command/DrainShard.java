package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;

/** Makes the leader move all copies off a shard server or, unless {@code isDrained}, use that server again. */
public record DrainShard(int shardId, boolean isDrained) implements DurabilityCommand {
    public DrainShard {
        Fields.checkShardId(shardId);
    }

    @Override
    public CommandType getType() {
        return CommandType.DRAIN_SHARD;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeBoolean(isDrained);
    }
}
