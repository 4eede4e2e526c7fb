package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/**
 * Starts a cluster, renames it after a restore, or activates a state machine version. Only the first {@code hashSeed}
 * takes effect, and the version never decreases.
 */
public record Genesis(UUID clusterId, long hashSeed, int stateMachineVersion) implements Command {

    public Genesis {
        Fields.checkRange("state_machine_version", stateMachineVersion, 0, Integer.MAX_VALUE);
    }

    @Override
    public CommandType getType() {
        return CommandType.GENESIS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeUuid(clusterId);
        writer.writeLong(hashSeed);
        writer.writeVarLong(stateMachineVersion);
    }

    static Genesis decodeBody(ByteReader reader) {
        return new Genesis(reader.readUuid(), reader.readLong(), reader.readVarInt(Integer.MAX_VALUE));
    }
}
