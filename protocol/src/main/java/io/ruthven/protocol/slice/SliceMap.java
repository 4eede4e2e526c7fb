package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** For each slice, the ascending IDs of the shard servers that hold a copy. */
public record SliceMap(List<List<Integer>> shardIdsBySlice) {
    /** One slice, which the voters hold. */
    public static final SliceMap UNSHARDED = new SliceMap(List.of(List.of()));

    public SliceMap {
        shardIdsBySlice = shardIdsBySlice.stream().map(List::copyOf).toList();
    }

    public boolean isSharded() {
        return !equals(UNSHARDED);
    }

    public int getSliceCount() {
        return shardIdsBySlice.size();
    }

    public List<Integer> getShardIds(int slice) {
        return shardIdsBySlice.get(slice);
    }

    /** Returns the slices of one shard server in ascending order. */
    public List<Integer> listSlices(int shardId) {
        return IntStream.range(0, getSliceCount())
                .filter(slice -> getShardIds(slice).contains(shardId))
                .boxed()
                .toList();
    }

    /**
     * Returns for each slice its shard servers in the order of preference. Each server is first, second and third for
     * about as many slices. Servers render in this order, so a client waits least for the first copy.
     */
    public List<List<Integer>> rankCopies() {
        Map<List<Integer>, Integer> rotations = new HashMap<>();
        List<List<Integer>> rankedIds = new ArrayList<>();
        for (List<Integer> shardIds : shardIdsBySlice) {
            // Slices with the same servers take turns. Each such group starts at another turn, to spread the
            // remainders.
            int rotation = rotations.merge(shardIds, rotations.size(), (previous, initial) -> previous + 1);
            List<Integer> ranked = new ArrayList<>(shardIds);
            Collections.rotate(ranked, rotation);
            rankedIds.add(ranked);
        }
        return rankedIds;
    }

    public void encode(ByteWriter writer) {
        writer.writeList(
                shardIdsBySlice, (shardIds, output) -> output.writeList(shardIds, (id, out) -> out.writeByte(id)));
    }

    public static SliceMap decode(ByteReader reader) {
        SliceMap map = new SliceMap(reader.readList(input -> input.readList(ByteReader::readUnsignedByte)));
        if (!Slices.isValidCount(map.getSliceCount())) {
            throw new MalformedDataException("slice count " + map.getSliceCount() + " is not a power of two up to 256");
        }
        return map;
    }
}
