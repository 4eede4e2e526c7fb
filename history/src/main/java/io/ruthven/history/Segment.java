package io.ruthven.history;

import io.ruthven.storage.sealed.SealedFileNames;

/**
 * A history segment and its blocks. Block numbers count through all segments of one process and are never stored.
 *
 * @param startPosition exclusive
 * @param endPosition inclusive, or {@link #OPEN}
 * @param endBlock exclusive, or {@link #OPEN}
 */
record Segment(long startPosition, long endPosition, long firstBlock, long endBlock) {
    static final long OPEN = Long.MAX_VALUE;

    String getFileName() {
        return SealedFileNames.formatName(SealedFileNames.HISTORY, endPosition);
    }

    String getScratchName() {
        return SealedFileNames.SCRATCH + "/history-after-" + startPosition;
    }

    String getIndexFileName() {
        return SealedFileNames.formatName(SealedFileNames.INDEX, endPosition);
    }
}
