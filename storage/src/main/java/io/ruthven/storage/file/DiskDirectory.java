package io.ruthven.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory on a real file system, locked against other processes. Uses direct I/O where it is supported. */
public final class DiskDirectory implements DataDirectory {
    private static final String LOCK_NAME = "lock";
    private static final Logger LOG = LoggerFactory.getLogger(DiskDirectory.class);

    private static final FileAttribute<?> PRIVATE_FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    private static final FileAttribute<?> PRIVATE_DIRECTORY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path root;
    private final @Nullable FileChannel lockChannel;
    private final Set<OpenOption> openOptions;
    private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();
    private final Object bulkReadLock = new Object();

    private DiskDirectory(Path root, @Nullable FileChannel lockChannel, Set<OpenOption> openOptions) {
        this.root = root;
        this.lockChannel = lockChannel;
        this.openOptions = openOptions;
    }

    /**
     * Creates the directory if it is missing and locks it.
     *
     * @throws UncheckedIOException if another process holds the lock
     */
    public static DiskDirectory open(Path path) {
        Path root = path.toAbsolutePath();
        try {
            createDirectories(root);
            Path lockPath = root.resolve(LOCK_NAME);
            // Closing any descriptor of a file releases its POSIX lock, so the probe precedes the lock.
            Set<OpenOption> openOptions = probeOpenOptions(lockPath);
            syncExistingNames(root);
            return new DiskDirectory(root, acquireLock(lockPath), openOptions);
        } catch (IOException e) {
            throw describeFailure("open data directory", root, e);
        }
    }

    /** Opens a directory without a lock, for example a backup on read-only media. */
    public static DiskDirectory openReadOnly(Path path) {
        return new DiskDirectory(path.toAbsolutePath(), null, Set.of(READ));
    }

    /** Opens a directory that other processes write too. Does no I/O, so the directory may be unreachable now. */
    public static DiskDirectory openShared(Path path) {
        return new DiskDirectory(path.toAbsolutePath(), null, Set.of(READ, WRITE));
    }

    @Override
    public DataFile createFile(String name) {
        Path path = root.resolve(name);
        try {
            createSubdirectory(getParent(path));
            Files.deleteIfExists(path);
            Files.createFile(path, PRIVATE_FILE);
        } catch (IOException e) {
            throw describeFailure("create", path, e);
        }
        return openFile(name);
    }

    @Override
    public DataFile openFile(String name) {
        return openFile(name, openOptions);
    }

    @Override
    public DataFile openFileForReading(String name) {
        return openFile(name, Set.of(READ));
    }

    @Override
    public boolean isMounted() {
        return Files.isDirectory(root);
    }

    private DataFile openFile(String name, Set<OpenOption> options) {
        Path path = root.resolve(name);
        try {
            DiskFile file = new DiskFile(name, path, FileChannel.open(path, options), bulkReadLock, openFiles::remove);
            openFiles.add(file);
            return file;
        } catch (NoSuchFileException e) {
            throw new CorruptFileException(name, "is missing");
        } catch (IOException e) {
            throw describeFailure("open", path, e);
        }
    }

    @Override
    public boolean hasFile(String name) {
        return Files.isRegularFile(root.resolve(name));
    }

    /**
     * Calls {@code access}, without allocation. After a {@code stat}, Linux 6.13 and later give the next write a
     * fine-grained timestamp, and its sync may then write the inode too.
     */
    @Override
    public BooleanSupplier createPresenceCheck(String name) {
        return root.resolve(name).toFile()::canRead;
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        Path path = root.resolve(subdirectory);
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> subdirectory + "/" + file.getFileName())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw describeFailure("list", path, e);
        }
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        Path source = root.resolve(sourceName);
        Path target = root.resolve(targetName);
        try {
            createSubdirectory(getParent(target));
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(getParent(target));
            if (!getParent(source).equals(getParent(target))) {
                syncDirectory(getParent(source));
            }
        } catch (IOException e) {
            throw describeFailure("rename", source, e);
        }
    }

    @Override
    public void syncName(String name) {
        Path path = root.resolve(name);
        try {
            for (Path child = path; !child.equals(root); child = getParent(child)) {
                syncDirectory(getParent(child));
            }
        } catch (IOException e) {
            throw describeFailure("sync the name of", path, e);
        }
    }

    @Override
    public void deleteFile(String name) {
        Path path = root.resolve(name);
        try {
            if (Files.deleteIfExists(path)) {
                syncDirectory(getParent(path));
            }
        } catch (IOException e) {
            throw describeFailure("delete", path, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return root.toFile().getUsableSpace();
    }

    @Override
    public void close() {
        openFiles.forEach(DiskFile::close);
        try {
            if (lockChannel != null) {
                lockChannel.close();
            }
        } catch (IOException e) {
            throw describeFailure("unlock", root, e);
        }
    }

    static UncheckedIOException describeFailure(String operation, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + operation + " " + path + ": " + cause.getMessage(), cause);
    }

    private static Set<OpenOption> probeOpenOptions(Path path) {
        try {
            // A static reference to this JDK-specific option causes a compiler warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            FileChannel.open(path, CREATE, WRITE, direct).close();
            long alignment = Files.getFileStore(path).getBlockSize();
            if (DataFile.BLOCK_BYTES % alignment != 0) {
                throw new IOException("the block size is " + alignment);
            }
            return Set.of(READ, WRITE, direct);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
            LOG.warn("Direct I/O is unavailable in {} ({}); using the page cache", getParent(path), e.getMessage());
            return Set.of(READ, WRITE);
        }
    }

    /**
     * Returns whether no other process has opened the directory {@code root}, which this process must not have open.
     * Two concurrent probes would cause an {@link OverlappingFileLockException}.
     */
    public static synchronized boolean isUnlocked(Path root) {
        try (FileChannel channel = FileChannel.open(root.resolve(LOCK_NAME), WRITE)) {
            return channel.tryLock() != null;
        } catch (IOException lockFileIsMissing) {
            return true;
        }
    }

    private static FileChannel acquireLock(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path, CREATE, WRITE);
        boolean locked;
        try {
            locked = channel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            locked = false;
        }
        if (!locked) {
            channel.close();
            throw new IOException("another process is using it");
        }
        return channel;
    }

    /** A process that was killed before a directory sync leaves a name that is visible but not durable. */
    private static void syncExistingNames(Path root) throws IOException {
        List<Path> directories = new ArrayList<>();
        try (Stream<Path> entries = Files.list(root)) {
            entries.filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                    .forEach(directories::add);
        }
        Stream.iterate(root, Objects::nonNull, Path::getParent).forEach(directories::add);
        Object device = Files.getAttribute(root, "unix:dev");
        for (Path directory : directories) {
            if (Files.isReadable(directory)
                    && Files.isWritable(directory)
                    && device.equals(Files.getAttribute(directory, "unix:dev"))) {
                syncDirectory(directory);
            }
        }
    }

    /** A root that has been deleted or unmounted is not created again. */
    private void createSubdirectory(Path directory) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException("directory " + root + " does not exist");
        }
        createDirectories(directory);
    }

    /** Durably creates the absolute path {@code directory} and its missing parents, accessible only to their owner. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory, PRIVATE_DIRECTORY);
            syncDirectory(getParent(directory));
        }
    }

    /** Makes the creation and deletion of the entries of {@code directory} durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }
}
