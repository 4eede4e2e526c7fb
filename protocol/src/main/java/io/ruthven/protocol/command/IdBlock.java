package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** The members of a set of IDs from {@code 64 * index} to {@code 64 * index + 63}, one bit each. */
public record IdBlock(int index, long bits) {
    public static int getIndexOf(int id) {
        return id / Long.SIZE;
    }

    /** Returns the membership test of the set that consists of {@code blocks}. */
    public static IntPredicate toPredicate(Collection<IdBlock> blocks) {
        Map<Integer, IdBlock> blocksByIndex =
                blocks.stream().collect(Collectors.toMap(IdBlock::index, Function.identity()));
        return id -> {
            IdBlock block = blocksByIndex.get(getIndexOf(id));
            return block != null && block.containsId(id);
        };
    }

    public boolean containsId(int id) {
        return getIndexOf(id) == index && (bits & getBit(id)) != 0;
    }

    /** Requires an {@code id} within this block's range. */
    public IdBlock withId(int id) {
        return new IdBlock(index, bits | getBit(id));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(index).writeLong(bits);
    }

    public static IdBlock decode(ByteReader reader) {
        return new IdBlock(reader.readVarInt(Integer.MAX_VALUE), reader.readLong());
    }

    private static long getBit(int id) {
        return 1L << (id % Long.SIZE);
    }
}
