package io.ruthven.client.file;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file that appears complete or not at all. The contents go to a temporary file in the target's directory, which
 * {@link #commit} makes durable and renames. Closing without a commit deletes the temporary file, as does
 * the exit of the JVM. After SIGKILL, the next process that writes the target deletes it.
 *
 * <p>New files and directories are private to their owner. A directory with the set-group-ID bit is meant for sharing,
 * so its group may read them too.
 */
public final class OutputFile implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int BACKGROUND_SYNC_BYTES = 8 << 20;

    private static final int SET_GROUP_ID_BIT = 1 << 10;
    private static final Pattern TEMPORARY_NAME =
            Pattern.compile("\\.ruthven-(?<pid>\\d{1,10})-(?<target>\\w+)-\\w+\\.tmp");
    private static final Duration ABANDONED_FILE_AGE = Duration.ofDays(1);
    private static final Set<Path> UNCOMMITTED_FILES = ConcurrentHashMap.newKeySet();

    /** Has no temporary file of another process. This saves a periodic job from listing its directory for each file. */
    private static volatile @Nullable Path lastCleanDirectory;

    static {
        try {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> UNCOMMITTED_FILES.forEach(
                                    path -> path.toFile().delete()),
                            "output-cleanup"));
        } catch (IllegalStateException e) {
            // The first user is a shutdown hook, which runs to its end and so closes its own files.
        }
    }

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
        if (Files.isSymbolicLink(target)) {
            // Replacing the link leaves its target stale, and following it may overwrite an archived file.
            throw new FileSystemException(
                    target.toString(), null, "the output is a symbolic link; name its target, or delete the link");
        }
        if (Files.exists(target) && !Files.isRegularFile(target)) {
            throw new FileSystemException(target.toString(), null, "the output exists and is not a regular file");
        }
        this.target = target;
        directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
        createDirectories(directory);
        String targetTag =
                Integer.toHexString(String.valueOf(target.getFileName()).hashCode());
        deleteAbandonedFiles(targetTag);
        String suffix = Long.toHexString(ThreadLocalRandom.current().nextLong());
        temporaryPath = directory.resolve(
                ".ruthven-" + ProcessHandle.current().pid() + "-" + targetTag + "-" + suffix + ".tmp");
        Files.createFile(temporaryPath, selectMode(directory, "rw-------", "rw-r-----"));
        UNCOMMITTED_FILES.add(temporaryPath);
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
            Files.createDirectories(directory, selectMode(parent, "rwx------", "rwxr-x---"));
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

    /** Makes the contents a hard link to {@code original}, instead of a stream. Returns false if the file system refuses. */
    public boolean tryLinkTo(Path original) throws IOException {
        Files.delete(temporaryPath);
        try {
            Files.createLink(temporaryPath, original);
            return true;
        } catch (FileSystemException | UnsupportedOperationException e) {
            Files.createFile(temporaryPath, selectMode(directory, "rw-------", "rw-r-----"));
            return false;
        }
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
        UNCOMMITTED_FILES.remove(temporaryPath);
    }

    /** A process ID says nothing about another machine, so the file of another target must also be old. */
    private void deleteAbandonedFiles(String targetTag) throws IOException {
        if (directory.equals(lastCleanDirectory)) {
            return;
        }
        boolean isClean = true;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Matcher name = TEMPORARY_NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches() && !UNCOMMITTED_FILES.contains(file)) {
                    isClean &=
                            ProcessHandle.of(Long.parseLong(name.group("pid"))).isEmpty()
                                    && (name.group("target").equals(targetTag)
                                            || System.currentTimeMillis()
                                                            - file.toFile().lastModified()
                                                    > ABANDONED_FILE_AGE.toMillis())
                                    && file.toFile().delete();
                }
            }
        }
        lastCleanDirectory = isClean ? directory : null;
    }

    private static FileAttribute<?>[] selectMode(Path parent, String privateMode, String sharedMode)
            throws IOException {
        if (!parent.getFileSystem().supportedFileAttributeViews().contains("unix")) {
            return new FileAttribute<?>[0];
        }
        boolean isShared = ((int) Files.getAttribute(parent, "unix:mode") & SET_GROUP_ID_BIT) != 0;
        return new FileAttribute<?>[] {
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(isShared ? sharedMode : privateMode))
        };
    }

    /** Makes the contents of a file, or the names in a directory, durable. */
    public static void syncPath(Path path) throws IOException {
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
