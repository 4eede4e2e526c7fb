package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The members of a set of IDs from {@code 64 * index} to {@code 64 * lastIndex + 63}. Each 64 of those have the same
 * {@code bits}, so a long range of members is one block.
 */
public record IdBlock(int index, int lastIndex, long bits) {
    public static int getIndexOf(int id) {
        return id / Long.SIZE;
    }

    /** Returns the membership test of the set that consists of {@code blocks}. */
    public static IntPredicate toPredicate(Collection<IdBlock> blocks) {
        NavigableMap<Integer, IdBlock> blocksByIndex = new TreeMap<>();
        blocks.forEach(block -> blocksByIndex.put(block.index, block));
        return id -> {
            Map.Entry<Integer, IdBlock> floor = blocksByIndex.floorEntry(getIndexOf(id));
            return floor != null && floor.getValue().containsId(id);
        };
    }

    public boolean containsId(int id) {
        return getIndexOf(id) >= index && getIndexOf(id) <= lastIndex && (bits & getBit(id)) != 0;
    }

    /** Requires an {@code id} within this block's range. */
    public IdBlock withId(int id) {
        return new IdBlock(index, lastIndex, bits | getBit(id));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(index).writeVarLong(lastIndex - index).writeLong(bits);
    }

    public static IdBlock decode(ByteReader reader) {
        int index = reader.readVarInt(Integer.MAX_VALUE);
        return new IdBlock(index, index + reader.readVarInt(Integer.MAX_VALUE - index), reader.readLong());
    }

    private static long getBit(int id) {
        return 1L << (id % Long.SIZE);
    }
}
