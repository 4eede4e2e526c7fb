package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.HistoryRecord;
import org.jspecify.annotations.Nullable;

/** Finds keys in blocks. Replayed fills arrive in their original order, so a search resumes after the last match. */
final class BlockSearcher {
    private final BlockParser parser = new BlockParser();
    private long lastBlock = -1;
    private byte[] lastBuffer = {};

    /** Makes the next search start anew, after the contents of the buffer have changed. */
    void reset() {
        lastBlock = -1;
    }

    /** Searches block number {@code block}, at {@code blockOffset}. The record is valid until the next call. */
    @Nullable
    HistoryRecord findKey(long block, byte[] buffer, int blockOffset, byte[] key, int keyOffset, int keyLength) {
        boolean canResume = block == lastBlock && buffer == lastBuffer;
        lastBlock = block;
        lastBuffer = buffer;
        HistoryRecord record = canResume ? parser.findKey(key, keyOffset, keyLength) : null;
        if (record != null) {
            return record;
        }
        // Each record's offset depends on the previous header, so the search alone would take its misses one by one.
        Prefetch.keepLoads(Prefetch.loadRange(buffer, blockOffset, blockOffset + PAYLOAD_BYTES));
        return parser.wrap(buffer, blockOffset).findKey(key, keyOffset, keyLength);
    }
}
