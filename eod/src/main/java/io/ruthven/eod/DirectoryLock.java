package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Excludes other runs from an output directory. The operating system releases the lock of a process that dies. */
final class DirectoryLock implements Closeable {
    private static final String FILE_NAME = ".eod.lock";

    /** Closing any channel of a file releases all POSIX locks of the process on it, so a second one must not be opened. */
    private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final Path file;
    private final FileChannel channel;

    private DirectoryLock(Path directory, Path file, FileChannel channel) {
        this.directory = directory;
        this.file = file;
        this.channel = channel;
    }

    /** Creates {@code directory} if it is missing. Throws at once if another run holds it. */
    static DirectoryLock acquire(Path directory) throws IOException {
        Path file = OutputFile.createDirectories(directory).toRealPath().resolve(FILE_NAME);
        if (!LOCKED_FILES.add(file)) {
            throw describeConflict(directory);
        }
        FileChannel channel = null;
        try {
            channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null || channel.size() > 0) {
                throw describeConflict(directory);
            }
            return new DirectoryLock(directory, file, channel);
        } catch (IOException | RuntimeException e) {
            if (channel != null) {
                channel.close();
            }
            LOCKED_FILES.remove(file);
            throw e;
        }
    }

    Path getDirectory() {
        return directory;
    }

    /** Deletes the lock file, and marks it with one byte for a process that opened it just before. */
    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(file);
            OutputFile.syncPath(directory);
            channel.write(ByteBuffer.allocate(1));
        } finally {
            LOCKED_FILES.remove(file);
        }
    }

    private static EndOfDayException describeConflict(Path directory) {
        return new EndOfDayException("another eod is running in the output directory " + directory);
    }
}
