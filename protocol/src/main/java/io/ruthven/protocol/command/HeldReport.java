package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.CopyState;
import java.util.List;
import java.util.UUID;

/** States for each copy that its server has the confirmed, synced files of the held position and of all retained checkpoints below. */
public record HeldReport(int shardId, UUID incarnation, List<CopyState> copies)
        implements DurabilityCommand, ShardOrigin {
    /** Keeps a report within one history record. */
    public static final int MAX_COPY_COUNT = 128;

    public HeldReport {
        Fields.checkShardId(shardId);
        Fields.checkRange("copy count", copies.size(), 1, MAX_COPY_COUNT);
        copies = List.copyOf(copies);
    }

    @Override
    public CommandType getType() {
        return CommandType.HELD_REPORT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeUuid(incarnation).writeList(copies, CopyState::encode);
    }

    static HeldReport decodeBody(ByteReader reader) {
        return new HeldReport(reader.readUnsignedByte(), reader.readUuid(), reader.readList(CopyState::decode));
    }
}
