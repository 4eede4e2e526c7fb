package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.SliceSummary;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The voters' row digest and change digest of each slice at one marker, with which a copy's report must agree. For a past cut {@code rowDigests} is empty, and each change digest includes the row digest. */
public record SliceDigests(List<Long> rowDigests, List<Long> changeDigests) {
    static SliceDigests capture(BucketDigests rows, ShardCatalog shards) {
        int sliceCount = shards.getMap().getSliceCount();
        return new SliceDigests(
                IntStream.range(0, sliceCount)
                        .mapToObj(slice -> rows.getSliceDigest(slice, sliceCount))
                        .toList(),
                IntStream.range(0, sliceCount)
                        .mapToObj(slice -> shards.getChangeDigests().getSliceDigest(slice, sliceCount))
                        .toList());
    }

    static SliceDigests fromSums(List<Long> sums) {
        return new SliceDigests(List.of(), sums);
    }

    /** Returns whether each of {@code entries} has its slice's row digest, and their change digests sum to {@code changeDigest}. */
    <T> boolean matchesReport(
            List<T> entries, ToIntFunction<T> slice, Function<T, SliceSummary> summary, long changeDigest) {
        long expectedSum =
                entries.stream().mapToInt(slice).mapToLong(changeDigests::get).sum();
        if (rowDigests.isEmpty()) {
            return entries.stream()
                                    .map(summary)
                                    .mapToLong(SliceSummary::rowDigest)
                                    .sum()
                            + changeDigest
                    == expectedSum;
        }
        return changeDigest == expectedSum
                && entries.stream()
                        .allMatch(entry -> summary.apply(entry).rowDigest() == rowDigests.get(slice.applyAsInt(entry)));
    }

    void encode(ByteWriter writer) {
        for (List<Long> digests : List.of(rowDigests, changeDigests)) {
            writer.writeList(digests, (digest, output) -> output.writeLong(digest));
        }
    }

    static SliceDigests decode(ByteReader reader) {
        return new SliceDigests(reader.readList(ByteReader::readLong), reader.readList(ByteReader::readLong));
    }
}
