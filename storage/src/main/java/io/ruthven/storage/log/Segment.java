package io.ruthven.storage.log;

import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileNames;

/** An open log file. Sequence numbers start at 1, ascend in the order of use and may have gaps. */
record Segment(long sequence, DataFile file) {
    static final String SUBDIRECTORY = "log";

    String getName() {
        return SealedFileNames.formatName(SUBDIRECTORY, sequence);
    }
}
