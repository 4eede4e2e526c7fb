package io.ruthven.state.prepare;

import io.ruthven.rows.collection.Prefetch;

/**
 * A booking's self-contained history record without its origin and result, which the sequencer inserts. {@code bytes}
 * starts with the identity, and ends with the command and then the part that follows the result.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record EncodedBooking(byte[] bytes, int idLength, int commandOffset, int tailOffset) {
    /** The caller must use the result. */
    long prefetchBytes() {
        return Prefetch.loadRange(bytes, 0, bytes.length);
    }
}
