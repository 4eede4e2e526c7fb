package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/** A marker without an effect, at which the copies that a shard server has loaded join the feed of its other copies. */
public record JoinCopies(int shardId, UUID incarnation) implements DurabilityCommand, ShardOrigin {
    public JoinCopies {
        Fields.checkShardId(shardId);
    }

    @Override
    public CommandType getType() {
        return CommandType.JOIN_COPIES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeUuid(incarnation);
    }
}
