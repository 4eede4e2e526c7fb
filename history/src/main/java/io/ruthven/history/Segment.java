package io.ruthven.history;

import io.ruthven.state.catalog.StoredFile;
import io.ruthven.storage.file.DataFile;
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

    /** The two files of a segment. */
    enum FileType {
        HISTORY(SealedFileNames.HISTORY),
        INDEX(SealedFileNames.INDEX);

        private final String subdirectory;

        FileType(String subdirectory) {
            this.subdirectory = subdirectory;
        }

        String formatName(long endPosition) {
            return SealedFileNames.formatName(subdirectory, endPosition);
        }
    }

    /** Numbers the blocks of a segment that is not in memory below 0, where no segment in memory has any. */
    static Segment describeStoredFile(StoredFile file) {
        return new Segment(file.startPosition(), file.position(), -file.size() / DataFile.BLOCK_BYTES, -1);
    }

    String getFileName(FileType type) {
        return type.formatName(endPosition);
    }

    String getScratchName(FileType type) {
        return SealedFileNames.SCRATCH + "/" + type.subdirectory + "-after-" + startPosition;
    }
}
