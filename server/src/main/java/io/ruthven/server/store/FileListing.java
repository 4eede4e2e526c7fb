package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A replica's newest checkpoint and the intact files that it offers, by name. */
record FileListing(boolean isLeader, CheckpointHeader checkpoint, NavigableMap<String, SealedFileInfo> files) {
    byte[] toBytes() {
        ByteWriter writer = new ByteWriter().writeBoolean(isLeader);
        checkpoint.encode(writer);
        writer.writeList(files.values(), SealedFileInfo::encode);
        return writer.toByteArray();
    }

    static FileListing decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        FileListing listing = new FileListing(reader.readBoolean(), CheckpointHeader.decode(reader), new TreeMap<>());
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
