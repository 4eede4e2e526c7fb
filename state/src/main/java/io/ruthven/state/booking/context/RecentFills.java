package io.ruthven.state.booking.context;

import io.ruthven.protocol.Bytes;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Arrays;

/**
 * Caches the bytes and positions of the newest applied fills that no amendment has changed. It recognizes the copy that a
 * redundant gateway delivers without a search of the history. A miss proves nothing, so no result depends on its contents.
 *
 * <p>A slot holds the offset of a record in a ring. Offsets count from the first record ever written, which shows
 * whether the ring has overwritten it.
 */
public final class RecentFills {
    public static final long NO_POSITION = 0;

    /** Roughly the fills that the ring holds. Caching stops this many positions after the last copy, and then costs nothing. */
    private static final int WINDOW_POSITIONS = 1 << 14;

    private static final int SLOT_BITS = 16;
    private static final int RING_BYTES = 1 << 20;
    private static final int MAX_RECORD_BYTES = Long.BYTES + 0xFF;

    private long[] slots = {};
    private byte[] ring = {};

    /** Starts so that an empty slot refers to an overwritten record. */
    private long endOffset = 2L * RING_BYTES;

    private long lastActivePosition;

    /** Reports a duplicate at {@code position}. One that closely follows its original activates the cache. */
    void recordDuplicate(long position, long originalPosition) {
        if (position - originalPosition < WINDOW_POSITIONS) {
            lastActivePosition = position + WINDOW_POSITIONS;
            if (slots.length == 0) {
                slots = new long[1 << SLOT_BITS];
                ring = new byte[RING_BYTES + MAX_RECORD_BYTES];
            }
        }
    }

    /** Adds the fills of {@code batch} from {@code start} to {@code end} exclusive, at consecutive positions. */
    public void addFills(PreparedBatch batch, int start, int end, long firstPosition) {
        if (firstPosition > lastActivePosition) {
            return;
        }
        FillList fills = batch.getFills();
        for (int index = start; index < end; index++) {
            int offset = (int) endOffset & (RING_BYTES - 1);
            Bytes.putLong(ring, offset, firstPosition + index - start);
            System.arraycopy(
                    batch.getBuffer(),
                    fills.getKeyOffset(index),
                    ring,
                    offset + Long.BYTES,
                    fills.getBodyLength(index));
            slots[getSlot(fills.getHash(index))] = endOffset;
            endOffset += Long.BYTES + fills.getBodyLength(index);
        }
    }

    /** Returns the position of the fill that has the bytes of the fill at {@code index}, or {@link #NO_POSITION}. */
    public long findPosition(PreparedBatch batch, int index) {
        FillList fills = batch.getFills();
        long recordOffset = slots.length == 0 ? 0 : slots[getSlot(fills.getHash(index))];
        if (endOffset - recordOffset > RING_BYTES) {
            return NO_POSITION;
        }
        int body = ((int) recordOffset & (RING_BYTES - 1)) + Long.BYTES;
        int start = fills.getKeyOffset(index);
        int length = fills.getBodyLength(index);
        // No body is a prefix of another, so a record needs no length.
        return Arrays.equals(ring, body, body + length, batch.getBuffer(), start, start + length)
                ? Bytes.getLong(ring, body - Long.BYTES)
                : NO_POSITION;
    }

    void evictFill(long keyHash) {
        if (slots.length > 0) {
            slots[getSlot(keyHash)] = 0;
        }
    }

    /** The hashes of consecutive IDs differ only in their low bits, which the multiplication spreads. */
    private static int getSlot(long keyHash) {
        return (int) ((keyHash * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
