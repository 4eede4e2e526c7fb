package io.ruthven.server.feed;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.Slices;
import org.jspecify.annotations.Nullable;

/**
 * The encoded changes of consecutive records, ordered by bucket, from which any subscriber's sections are copied.
 * Immutable. One that starts within a command ends within it or at its end.
 *
 * @param bucketOffsets the start of each bucket in {@code bytes}, and their length
 * @param event the command that ends the chunk
 */
@SuppressWarnings("ArrayRecordComponent")
record FeedChunk(
        FeedOffset start,
        FeedOffset end,
        byte[] bytes,
        int[] bucketOffsets,
        @Nullable FeedEvent event) {
    private static final int OVERHEAD_BYTES = 4 << 10;

    int getMemoryBytes() {
        return bytes.length + OVERHEAD_BYTES;
    }

    int countBytes(int slice, int sliceCount) {
        int byteCount = 0;
        for (int bucket = slice; bucket < Slices.BUCKET_COUNT; bucket += sliceCount) {
            byteCount += bucketOffsets[bucket + 1] - bucketOffsets[bucket];
        }
        return byteCount;
    }

    void writeChanges(int slice, int sliceCount, ByteWriter writer) {
        for (int bucket = slice; bucket < Slices.BUCKET_COUNT; bucket += sliceCount) {
            writer.writeRaw(bytes, bucketOffsets[bucket], bucketOffsets[bucket + 1] - bucketOffsets[bucket]);
        }
    }
}
