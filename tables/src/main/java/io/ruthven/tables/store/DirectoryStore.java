package io.ruthven.tables.store;

import io.ruthven.client.file.OutputFile;
import io.ruthven.client.file.OutputFile.ContentWriter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps each object in a file. Several machines may share the directory. */
public final class DirectoryStore implements ObjectStore {
    private static final String LOCK_NAME = ".lock";

    private final Path root;

    public DirectoryStore(Path directory) throws IOException {
        root = OutputFile.createDirectories(directory).toRealPath();
    }

    @Override
    public String describeKey(String key) {
        return root.resolve(key).toString();
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(root.resolve(key)));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
    }

    @Override
    public Contents createObject(String key, ContentWriter writer) throws IOException {
        Path target = root.resolve(key);
        try (OutputFile file = new OutputFile(target)) {
            Contents contents = Contents.writeFile(file.getTemporaryPath(), file.openStream(), writer);
            if (Files.exists(target) && !Contents.ofFile(target).equals(contents)) {
                throw new ObjectConflictException(describeKey(key));
            }
            file.commit();
            return contents;
        }
    }

    @Override
    public void updateObject(String key, Update update) throws IOException {
        // A file lock excludes only other processes.
        synchronized (DirectoryStore.class) {
            try (FileChannel lock =
                    FileChannel.open(root.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                Optional<byte[]> contents = update.computeContents(readObject(key));
                if (contents.isPresent()) {
                    OutputFile.writeFile(root.resolve(key), output -> output.write(contents.get()));
                }
            }
        }
    }

    @Override
    public SortedMap<String, Long> listObjects(String prefix) throws IOException {
        SortedMap<String, Long> sizes = new TreeMap<>();
        Files.walkFileTree(root.resolve(prefix), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return directory.endsWith("lost+found") ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                sizes.put(root.relativize(file).toString(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            /** Another writer may rename its temporary file during the listing. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException || file.endsWith("lost+found")) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        return sizes;
    }

    /** Deletes the object's directory with its last file. */
    @Override
    public void deleteObject(String key) throws IOException {
        Path file = root.resolve(key);
        Files.deleteIfExists(file);
        if (key.contains("/")) {
            try {
                Files.deleteIfExists(file.getParent());
            } catch (DirectoryNotEmptyException e) {
                // It has further objects.
            }
        }
    }

    @Override
    public boolean canRename() {
        return true;
    }

    @Override
    public void renamePrefix(String source, String target) throws IOException {
        Path targetParent = OutputFile.createDirectories(
                Objects.requireNonNull(root.resolve(target).getParent()));
        Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE);
        OutputFile.syncPath(targetParent);
        OutputFile.syncPath(Objects.requireNonNull(root.resolve(source).getParent()));
    }

    @Override
    public void close() {}
}
