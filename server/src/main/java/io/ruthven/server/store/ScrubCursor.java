package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;

/**
 * The progress of the scrub, which survives a restart.
 *
 * @param newestPosition files above it have never been read
 * @param lastName the last file that the current pass has read, or an empty string between passes
 * @param passEndMicros when the last pass ended, or else when this disk was first used
 */
record ScrubCursor(long newestPosition, String lastName, long passEndMicros) {
    private static final String NAME = "scrub/cursor";

    /** Starts again if the file is missing or corrupt. */
    static ScrubCursor loadCursor(DataDirectory disk, long nowMicros) {
        try (SealedFile file = SealedFile.open(disk, NAME)) {
            ByteReader reader = new ByteReader(file.openStream(IoPacer.UNPACED).readAllBytes());
            return new ScrubCursor(reader.readVarLong(), reader.readString(), reader.readLong());
        } catch (CorruptFileException | IOException e) {
            return new ScrubCursor(0, "", nowMicros);
        }
    }

    void saveCursor(DataDirectory disk) {
        ByteWriter fields = new ByteWriter()
                .writeVarLong(newestPosition)
                .writeString(lastName)
                .writeLong(passEndMicros);
        try (SealedFileWriter writer = new SealedFileWriter(disk, DataDirectory.SCRATCH + "/scrub", IoPacer.UNPACED)) {
            writer.write(fields.getArray(), 0, fields.getLength());
            writer.seal(NAME);
        }
    }
}
