package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;

/**
 * Fixes the slice count, and moves the rows from the voters to shard servers.
 *
 * @param allowance the sum of magnitudes by which a slice's rows may change without a read, between two renewals
 */
public record StartSharding(int sliceCount, long allowance) implements Command {
    public static final long MAX_ALLOWANCE = RowValue.MIN_LARGE_MAGNITUDE;

    public StartSharding {
        if (!Slices.isValidCount(sliceCount)) {
            throw new InvalidCommandException(
                    "slice_count " + sliceCount + " must be a power of two from 1 to " + Slices.BUCKET_COUNT);
        }
        Fields.checkRange("allowance", allowance, 1, MAX_ALLOWANCE);
    }

    public StartSharding(int sliceCount) {
        this(sliceCount, MAX_ALLOWANCE);
    }

    @Override
    public CommandType getType() {
        return CommandType.START_SHARDING;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(sliceCount).writeVarLong(allowance);
    }

    static StartSharding decodeBody(ByteReader reader) {
        return new StartSharding(reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong());
    }
}
