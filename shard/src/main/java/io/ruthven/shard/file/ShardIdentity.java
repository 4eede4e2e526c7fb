package io.ruthven.shard.file;

import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster and the shard server that own a data directory. Its methods block for file I/O. */
public record ShardIdentity(UUID clusterId, int shardId) {
    private static final String FILE_NAME = SealedFileNames.SHARD_IDENTITY;

    /** Returns null for a new directory. Throws {@link ConfigException} if it belongs to a server other than {@code shardId}. */
    public static @Nullable ShardIdentity readFile(DataDirectory directory, int shardId) {
        if (Stream.concat(Stream.of("log"), SealedFileNames.SUBDIRECTORIES.stream())
                .anyMatch(subdirectory -> !directory.listFiles(subdirectory).isEmpty())) {
            throw new ConfigException("the data directory belongs to a replica, not to shard server " + shardId);
        }
        if (!directory.hasFile(FILE_NAME)) {
            return null;
        }
        try (SealedFile file = SealedFile.open(directory, FILE_NAME)) {
            ByteReader reader = new ByteReader(file.openStream(IoPacer.UNPACED).readAllBytes());
            ShardIdentity identity = new ShardIdentity(reader.readUuid(), reader.readUnsignedByte());
            if (identity.shardId != shardId) {
                throw new ConfigException(
                        "the data directory belongs to shard server " + identity.shardId + ", not " + shardId);
            }
            return identity;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void writeFile(DataDirectory directory) {
        ByteWriter contents = new ByteWriter().writeUuid(clusterId).writeByte(shardId);
        try (SealedFileWriter writer =
                new SealedFileWriter(directory, DataDirectory.SCRATCH + "/identity", IoPacer.UNPACED)) {
            writer.write(contents.getArray(), 0, contents.getLength());
            writer.seal(FILE_NAME);
        }
    }
}
