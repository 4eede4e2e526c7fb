package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * The condition of one replica's files.
 *
 * @param corruptFileCount files that await repair
 * @param missingFileCount cold files that are neither on its disk nor in the archive
 * @param repairedFileCount files repaired since the process started
 * @param scrubAgeSeconds the time since the scrub last completed a pass
 */
public record StorageStatus(
        long corruptFileCount, long missingFileCount, long repairedFileCount, long scrubAgeSeconds) {
    /** Returns whether the replica can supply every retained file. */
    public boolean isComplete() {
        return corruptFileCount == 0 && missingFileCount == 0;
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(corruptFileCount).writeVarLong(missingFileCount);
        writer.writeVarLong(repairedFileCount).writeVarLong(scrubAgeSeconds);
    }

    static StorageStatus decode(ByteReader reader) {
        return new StorageStatus(
                reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
}
