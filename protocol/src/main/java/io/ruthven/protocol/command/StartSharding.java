package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;

/** Fixes the slice count, and moves the rows from the voters to shard servers. */
public record StartSharding(int sliceCount) implements Command {

    public StartSharding {
        if (!Slices.isValidCount(sliceCount)) {
            throw new InvalidCommandException(
                    "slice_count " + sliceCount + " must be a power of two from 1 to " + Slices.BUCKET_COUNT);
        }
    }

    @Override
    public CommandType getType() {
        return CommandType.START_SHARDING;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(sliceCount);
    }

    static StartSharding decodeBody(ByteReader reader) {
        return new StartSharding(reader.readVarInt(Integer.MAX_VALUE));
    }
}
