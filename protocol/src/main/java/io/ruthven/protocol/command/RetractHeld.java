package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.UUID;

/** Reports a lost file. Like {@link AssignCopy}, it clears the held positions of {@code slices} and voids the reports in transit. */
public record RetractHeld(int shardId, UUID incarnation, List<Integer> slices)
        implements DurabilityCommand, ShardOrigin {
    public RetractHeld {
        slices = new AssignCopy(shardId, slices).slices();
    }

    @Override
    public CommandType getType() {
        return CommandType.RETRACT_HELD;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeUuid(incarnation).writeList(slices, (slice, output) -> output.writeByte(slice));
    }

    static RetractHeld decodeBody(ByteReader reader) {
        return new RetractHeld(
                reader.readUnsignedByte(), reader.readUuid(), reader.readList(ByteReader::readUnsignedByte));
    }
}
