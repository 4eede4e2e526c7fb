package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.UUID;

/** States which resources a shard server lacks. Bookings are refused while two copies of a slice lack one. */
public record PressureReport(int shardId, UUID incarnation, boolean isMemoryFull, boolean isDiskFull)
        implements DurabilityCommand, ShardOrigin {
    public PressureReport {
        Fields.checkShardId(shardId);
    }

    public boolean hasPressure() {
        return isMemoryFull || isDiskFull;
    }

    @Override
    public CommandType getType() {
        return CommandType.PRESSURE_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId)
                .writeUuid(incarnation)
                .writeBoolean(isMemoryFull)
                .writeBoolean(isDiskFull);
    }

    static PressureReport decodeBody(ByteReader reader) {
        return new PressureReport(
                reader.readUnsignedByte(), reader.readUuid(), reader.readBoolean(), reader.readBoolean());
    }
}
