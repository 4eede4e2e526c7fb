package io.ruthven.client.file;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that appears complete or not at all. The contents go to a temporary file in the target's directory, which
 * {@link #commit} makes durable and renames. Closing without a commit deletes the temporary file.
 */
public final class OutputFile implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int BACKGROUND_SYNC_BYTES = 8 << 20;

    /** Writes the contents of a file. */
    @FunctionalInterface
    public interface ContentWriter {
        void writeContents(OutputStream output) throws IOException;
    }

    private final Path target;
    private final Path directory;
    private final Path temporaryPath;
    private CompletableFuture<?> backgroundSync = CompletableFuture.completedFuture(null);

    /** Creates the missing parent directories of {@code target} and an empty temporary file. */
    public OutputFile(Path target) throws IOException {
        if (Files.exists(target) && !Files.isRegularFile(target)) {
            throw new FileSystemException(target.toString(), null, "the output exists and is not a regular file");
        }
        this.target = target;
        directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
        createDirectories(directory);
        String suffix = Long.toHexString(ThreadLocalRandom.current().nextLong());
        temporaryPath = Files.createFile(directory.resolve(".ruthven-" + suffix + ".tmp"));
    }

    /** Writes {@code target} through a buffered stream and commits it unless {@code writer} throws. */
    public static void writeFile(Path target, ContentWriter writer) throws IOException {
        try (OutputFile file = new OutputFile(target)) {
            try (OutputStream output = file.openStream()) {
                writer.writeContents(output);
            }
            file.commit();
        }
    }

    /** Creates {@code directory} and its missing parents durably: a power loss would take their files with them. */
    public static Path createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = createDirectories(
                    Objects.requireNonNull(directory.toAbsolutePath().getParent()));
            Files.createDirectories(directory);
            syncPath(parent);
        }
        return directory;
    }

    /** Returns the file to write, for callers that need a channel or a path instead of a stream. */
    public Path getTemporaryPath() {
        return temporaryPath;
    }

    /** Opens a buffered stream, which the caller closes before {@link #commit}. */
    public OutputStream openStream() throws IOException {
        return new BufferedOutputStream(new SyncingStream(Files.newOutputStream(temporaryPath)), BUFFER_BYTES);
    }

    /** Replaces the target atomically. The contents and the name are durable on return. */
    public void commit() throws IOException {
        syncPath(temporaryPath);
        try {
            // The kernel may report a write error to the background sync alone.
            backgroundSync.join();
        } catch (CompletionException e) {
            throw new IOException("cannot sync " + target + ": " + e.getMessage(), e);
        }
        Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(temporaryPath);
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Syncs a large file in the background while it is being written, so that {@link #commit} has little left to do. */
    private final class SyncingStream extends FilterOutputStream {
        private long unsyncedBytes;

        SyncingStream(OutputStream output) {
            super(output);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            unsyncedBytes += length;
            if (unsyncedBytes >= BACKGROUND_SYNC_BYTES && backgroundSync.isDone()) {
                unsyncedBytes = 0;
                backgroundSync =
                        backgroundSync.thenRunAsync(this::syncFile, task -> new Thread(task, "file-sync").start());
            }
        }

        private void syncFile() {
            try {
                syncPath(temporaryPath);
            } catch (IOException e) {
                throw new CompletionException(e.getMessage(), e);
            }
        }
    }
}
