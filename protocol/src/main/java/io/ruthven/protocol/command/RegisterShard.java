package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/**
 * Announces one start of a shard server. Reports of its earlier incarnations no longer count.
 *
 * @param observedPosition a position that this process has read. It must exceed that of the current registration, so
 *     that the delayed command of a dead process cannot replace its successor's
 */
public record RegisterShard(int shardId, String failureDomain, UUID incarnation, long observedPosition)
        implements Command, ShardOrigin {

    public RegisterShard {
        Fields.checkShardId(shardId);
        Fields.checkName("failure_domain", failureDomain);
    }

    @Override
    public CommandType getType() {
        return CommandType.REGISTER_SHARD;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId)
                .writeString(failureDomain)
                .writeUuid(incarnation)
                .writeVarLong(observedPosition);
    }

    static RegisterShard decodeBody(ByteReader reader) {
        return new RegisterShard(
                reader.readUnsignedByte(), reader.readString(), reader.readUuid(), reader.readVarLong());
    }
}
