package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import java.util.List;

/** Gives a shard server a copy of each of {@code slices}. */
public record AssignCopy(int shardId, List<Integer> slices) implements Command {

    public AssignCopy {
        Fields.checkShardId(shardId);
        Fields.checkRange("slice count", slices.size(), 1, Slices.BUCKET_COUNT);
        slices = List.copyOf(slices);
        slices.forEach(slice -> Fields.checkRange("slice", slice, 0, Slices.BUCKET_COUNT - 1));
    }

    @Override
    public CommandType getType() {
        return CommandType.ASSIGN_COPY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeByte(shardId).writeList(slices, (slice, output) -> output.writeByte(slice));
    }

    static AssignCopy decodeBody(ByteReader reader) {
        return new AssignCopy(reader.readUnsignedByte(), reader.readList(ByteReader::readUnsignedByte));
    }
}
