package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/** Announces one start of a shard server. Reports of its earlier incarnations no longer count. */
public record RegisterShard(int shardId, String failureDomain, UUID incarnation) implements Command {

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
        writer.writeByte(shardId).writeString(failureDomain).writeUuid(incarnation);
    }

    static RegisterShard decodeBody(ByteReader reader) {
        return new RegisterShard(reader.readUnsignedByte(), reader.readString(), reader.readUuid());
    }
}
