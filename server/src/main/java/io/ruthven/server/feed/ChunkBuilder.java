package io.ruthven.server.feed;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.RoutingSink;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes changes into one buffer per bucket. Reusable. */
final class ChunkBuilder implements RoutingSink {
    /** A busy account can fill a chunk alone, but its bucket does not keep such a buffer. */
    private static final int MAX_RETAINED_BUCKET_BYTES = 64 << 10;

    private final ChangeCodec[] buckets = new ChangeCodec[Slices.BUCKET_COUNT];

    // The size of the last change is added when the next one selects its bucket.
    private ByteWriter lastWriter = new ByteWriter(0);
    private int byteCountWithoutLastWriter;

    ChunkBuilder() {
        Arrays.setAll(buckets, bucket -> new ChangeCodec(new ByteWriter()));
    }

    @Override
    public void checkChanges(int bucket, int check) {
        selectBucket(bucket).checkChanges(bucket, check);
    }

    @Override
    public void finishStaging(int bucket, int epochDay) {
        selectBucket(bucket).finishStaging(bucket, epochDay);
    }

    int getByteCount() {
        return byteCountWithoutLastWriter + lastWriter.getLength();
    }

    /** Returns the changes since the previous call. */
    FeedChunk takeChunk(FeedOffset start, FeedOffset end, @Nullable FeedEvent event) {
        byte[] bytes = new byte[getByteCount()];
        int[] offsets = new int[Slices.BUCKET_COUNT + 1];
        for (int bucket = 0; bucket < Slices.BUCKET_COUNT; bucket++) {
            ByteWriter writer = buckets[bucket].writer();
            System.arraycopy(writer.getArray(), 0, bytes, offsets[bucket], writer.getLength());
            offsets[bucket + 1] = offsets[bucket] + writer.getLength();
            writer.clear();
            if (writer.getArray().length > MAX_RETAINED_BUCKET_BYTES) {
                buckets[bucket] = new ChangeCodec(new ByteWriter());
            }
        }
        byteCountWithoutLastWriter = 0;
        return new FeedChunk(start, end, bytes, offsets, event);
    }

    @Override
    public ChangeCodec selectSink(int accountId) {
        return selectBucket(Slices.getBucket(accountId));
    }

    private ChangeCodec selectBucket(int bucket) {
        ChangeCodec codec = buckets[bucket];
        byteCountWithoutLastWriter = getByteCount() - codec.writer().getLength();
        lastWriter = codec.writer();
        return codec;
    }
}
