package io.ruthven.server.staging;

import io.ruthven.runtime.Platform;
import java.util.concurrent.Executor;

/**
 * What staged plans need besides the replica's state.
 *
 * @param maxInlineRowCount the rows of an instrument above which its actions are staged. The other limits derive from it
 */
public record StagingEnvironment(Platform platform, Executor sequencer, int maxInlineRowCount) {
    /** Scanning this many positions takes about as long as planning a row. */
    private static final int POSITIONS_PER_ROW = 16;

    private static final int PART_BYTES_PER_ROW = 8;

    private static final int MIN_HEAP_BYTES_PER_ROW = 4 << 10;

    public long getMaxInlinePositionCount() {
        return (long) POSITIONS_PER_ROW * maxInlineRowCount;
    }

    /** Returns the heap that a plan may take however little is free. */
    long getMinHeapBytes() {
        return (long) MIN_HEAP_BYTES_PER_ROW * maxInlineRowCount;
    }

    int getPartBytes() {
        return PART_BYTES_PER_ROW * maxInlineRowCount;
    }
}
