package io.ruthven.storage.log;

import org.jspecify.annotations.Nullable;

/**
 * The newest segment that is known to have held a synced batch. No later segment refers to it, so only this record in
 * the hard state reveals that its file is lost or truncated.
 *
 * @param size the durable size of its file in bytes, which later batches do not change
 */
record UsedSegment(long sequence, long size) {
    static final UsedSegment NONE = new UsedSegment(BlockHeader.NO_SEGMENT, 0);

    static UsedSegment describeSegment(@Nullable Segment segment) {
        return segment == null
                ? NONE
                : new UsedSegment(segment.sequence(), segment.file().getSize());
    }
}
