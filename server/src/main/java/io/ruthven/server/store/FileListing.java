package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A replica's newest checkpoint. A checkpoint that lists its own files is reduced to its position and its own file, so
 * the message has a fixed size and the list travels in the chunks of that file.
 */
record FileListing(boolean isBusy, CheckpointHeader checkpoint, NavigableMap<String, SealedFileInfo> files) {
    /** {@code directory} must expect every file of {@code header}. */
    static FileListing describeCheckpoint(CheckpointHeader header, VerifiedDirectory directory) {
        CheckpointHeader listed = header.contents() == null
                ? header
                : new CheckpointHeader(header.metadata(), header.position(), List.of(header.position()), List.of());
        FileListing listing = new FileListing(false, listed, new TreeMap<>());
        listed.listHotNames().forEach(name -> listing.files.put(name, directory.resolveExpectedFile(name)));
        return listing;
    }

    byte[] toBytes() {
        ByteWriter writer = new ByteWriter().writeBoolean(isBusy);
        checkpoint.encode(writer);
        writer.writeList(files.values(), SealedFileInfo::encode);
        return writer.toByteArray();
    }

    static FileListing decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        FileListing listing =
                new FileListing(reader.readBoolean(), CheckpointHeader.decodeVersion1(reader), new TreeMap<>());
        for (SealedFileInfo file : reader.readList(SealedFileInfo::decode)) {
            if (file.size() <= 0 || file.size() % DataFile.BLOCK_BYTES != 0) {
                throw new MalformedDataException("file " + file.name() + " has the invalid size " + file.size());
            }
            listing.files.put(file.name(), file);
        }
        reader.requireEnd();
        return listing;
    }
}
