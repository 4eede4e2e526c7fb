package io.ruthven.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ruthven.consensus.HardState;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.storage.log.LogReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shared memory that holds a replica's {@link ResumeRecord}, followed by the path of its data directory. */
public final class ResumeMemory {
    private static final Logger LOG = LoggerFactory.getLogger(ResumeMemory.class);
    private static final Path DIRECTORY = Path.of("/dev/shm");

    private ResumeMemory() {}

    public static Path getPath(Path dataDirectory, int replicaId) throws IOException {
        return DIRECTORY.resolve("ruthven-" + replicaId + "-" + UUID.nameUUIDFromBytes(encodePath(dataDirectory)));
    }

    /** Returns why the stopped replica's {@code log} may lack acknowledged entries, or null. Changes no file. */
    public static @Nullable String describePossibleLoss(Path dataDirectory, LogReader log) {
        HardState state = log.getHardState();
        if (log.describePossibleLoss() != null || state == null || state.clusterId() == null) {
            return log.describePossibleLoss();
        }
        try {
            Path path = getPath(dataDirectory, state.nodeId());
            byte[] bytes =
                    Arrays.copyOf(Files.exists(path) ? Files.readAllBytes(path) : new byte[0], ResumeRecord.SIZE_BYTES);
            long index = ResumeRecord.readAcknowledgedIndex(ByteBuffer.wrap(bytes), state.clusterId());
            return index > log.getLastIndex()
                    ? "the log ends at index " + log.getLastIndex() + ", but " + path
                            + " records the acknowledgement of index " + index
                    : null;
        } catch (IOException e) {
            return "the resume record is unreadable (" + e + ")";
        }
    }

    /** Returns private memory if shared memory is unavailable. Each process then rejoins through the log. */
    static ByteBuffer mapFile(Path dataDirectory, int replicaId) {
        try {
            if (!Files.getFileStore(DIRECTORY).type().equals("tmpfs")) {
                throw new IOException("it is not a tmpfs");
            }
            deleteOrphanedFiles();
            Path path = getPath(dataDirectory, replicaId);
            return ResumeRecord.setLocation(mapOwnFile(path, dataDirectory), identifyLocation(path));
        } catch (IOException e) {
            LOG.warn(
                    "Cannot keep a resume record in {}, so a restart will need a majority of other voters: {}",
                    DIRECTORY,
                    e.toString());
            return ByteBuffer.allocate(ResumeRecord.SIZE_BYTES);
        }
    }

    private static UUID identifyLocation(Path recordPath) throws IOException {
        return UUID.nameUUIDFromBytes((recordPath + MachineIdentity.readIdentity(Path.of("/"))).getBytes(UTF_8));
    }

    /** Deletes the records of data directories that no longer exist. */
    private static void deleteOrphanedFiles() throws IOException {
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(DIRECTORY, "ruthven-*-????????-????-????-????-????????????")) {
            for (Path path : paths) {
                try {
                    byte[] bytes = isOwnFile(path) ? Files.readAllBytes(path) : new byte[0];
                    int nameLength = bytes.length - ResumeRecord.SIZE_BYTES;
                    if (nameLength > 0
                            && Files.notExists(
                                    Path.of(new String(bytes, ResumeRecord.SIZE_BYTES, nameLength, UTF_8)))) {
                        Files.delete(path);
                    }
                } catch (IOException | InvalidPathException e) {
                    LOG.debug("Skipping {}: {}", path, e.toString());
                }
            }
        }
    }

    private static boolean isOwnFile(Path path) throws IOException {
        return Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    }

    private static byte[] encodePath(Path dataDirectory) throws IOException {
        return dataDirectory.toRealPath().toString().getBytes(UTF_8);
    }

    private static ByteBuffer mapOwnFile(Path path, Path dataDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(
                path,
                Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            if (!isOwnFile(path)) {
                throw new IOException(path + " belongs to another user");
            }
            // If the tmpfs is full, a write fails with an exception, but a store into the mapping with SIGBUS.
            channel.write(ByteBuffer.wrap(encodePath(dataDirectory)), ResumeRecord.SIZE_BYTES);
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, ResumeRecord.SIZE_BYTES);
        }
    }
}
