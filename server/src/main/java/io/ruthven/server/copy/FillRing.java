package io.ruthven.server.copy;

import io.ruthven.protocol.Bytes;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest fills of one session loop, which any loop reads without a lock. A record is the slot of its batch, its
 * index in the batch, and the fill's body. Offsets count from the first record ever written.
 */
final class FillRing {
    static final int HEADER_BYTES = Short.BYTES + 1;
    static final int MAX_BODY_BYTES = 0xFF;
    static final int RING_BYTES = 1 << 20;
    private static final int BATCH_SLOT_COUNT = 1 << 10;

    final int number;
    private final byte[] records = new byte[RING_BYTES + HEADER_BYTES + MAX_BODY_BYTES];
    private final AtomicReferenceArray<@Nullable PublishedBatch> batches = new AtomicReferenceArray<>(BATCH_SLOT_COUNT);

    /** No byte at or above this offset has been written. */
    private volatile long reservedOffset;

    private long endOffset;
    private int batchSlot;

    FillRing(int number) {
        this.number = number;
    }

    /** Starts a batch of {@code commandCount} commands, whose bodies have at most {@code byteCount} bytes. */
    PublishedBatch beginBatch(int commandCount, int byteCount) {
        reservedOffset = Math.max(reservedOffset, endOffset + byteCount + (long) commandCount * HEADER_BYTES);
        VarHandle.storeStoreFence();
        PublishedBatch batch = new PublishedBatch(endOffset, commandCount);
        batchSlot = (batchSlot + 1) % BATCH_SLOT_COUNT;
        batches.setRelease(batchSlot, batch);
        return batch;
    }

    /** Appends a fill of the newest batch, and returns the low 32 bits of its offset. */
    int appendFill(PublishedBatch batch, int commandIndex, byte[] buffer, int bodyOffset, int bodyLength) {
        int recordOffset = (int) endOffset;
        int start = recordOffset & (RING_BYTES - 1);
        Bytes.putShort(records, start, batchSlot);
        records[start + Short.BYTES] = (byte) commandIndex;
        System.arraycopy(buffer, bodyOffset, records, start + HEADER_BYTES, bodyLength);
        batch.setRecord(commandIndex, recordOffset, HEADER_BYTES + bodyLength);
        endOffset += HEADER_BYTES + bodyLength;
        return recordOffset;
    }

    /** Adds the command at {@code submissionIndex} to {@code copies} if it has the body of a usable record. */
    boolean tryAddCopy(
            int recordOffset,
            byte[] buffer,
            int bodyOffset,
            int bodyEnd,
            int submissionIndex,
            long hash,
            CopyList copies) {
        int start = recordOffset & (RING_BYTES - 1);
        int body = start + HEADER_BYTES;
        PublishedBatch batch = batches.getAcquire(Bytes.getUnsignedShort(records, start) % BATCH_SLOT_COUNT);
        int index = records[start + Short.BYTES];
        if (batch != null
                && (batch.epoch == PublishedBatch.QUEUED || batch.epoch == copies.epoch)
                && batch.isUsable(index, recordOffset, HEADER_BYTES + bodyEnd - bodyOffset)
                && Arrays.equals(records, body, body + bodyEnd - bodyOffset, buffer, bodyOffset, bodyEnd)
                && isIntact(batch)) {
            copies.addCopy(submissionIndex, hash, batch, index);
            return true;
        }
        return false;
    }

    /** As in a seqlock, the preceding reads are valid if the writer has not reserved those bytes again. */
    private boolean isIntact(PublishedBatch batch) {
        VarHandle.loadLoadFence();
        return reservedOffset - batch.startOffset <= RING_BYTES;
    }
}
