package io.ruthven.storage.log;

import org.jspecify.annotations.Nullable;

/**
 * The newest segment that is known to have held a synced batch. No later segment refers to it, so only this record in
 * the hard state reveals that its file or its last batches are lost.
 *
 * @param size the durable size of its file in bytes, which later batches do not change
 * @param blockCount a lower bound on the number of blocks in its synced batches
 */
record UsedSegment(long sequence, long size, int blockCount) {
    static final UsedSegment NONE = new UsedSegment(BlockHeader.NO_SEGMENT, 0, 0);

    static UsedSegment describeSegment(@Nullable Segment segment, int blockCount) {
        return segment == null
                ? NONE
                : new UsedSegment(segment.sequence(), segment.file().getSize(), blockCount);
    }
}
