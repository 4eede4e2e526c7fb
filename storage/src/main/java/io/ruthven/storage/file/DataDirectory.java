package io.ruthven.storage.file;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The files of one replica, named {@code subdirectory/file}. Thread-safe. An I/O error is an {@link
 * java.io.UncheckedIOException}.
 */
public interface DataDirectory extends AutoCloseable {
    /** The subdirectory for incomplete files. */
    String SCRATCH = "scratch";

    /** Creates an empty file, replacing any file with that name. Only {@link #renameFile} makes a name durable. */
    DataFile createFile(String name);

    /**
     * Opens an existing file for reading and writing. The handle stays valid when the file is renamed.
     *
     * @throws CorruptFileException if the file does not exist
     */
    DataFile openFile(String name);

    /** Does {@link #openFile} for a file that this process may be unable to write. */
    default DataFile openFileForReading(String name) {
        return openFile(name);
    }

    boolean hasFile(String name);

    /** Returns false if the directory itself is absent, so that the absence of a file means nothing. */
    default boolean isMounted() {
        return true;
    }

    /** Returns a {@link #hasFile} for one name, which is cheap enough to follow each sync of the log. */
    default BooleanSupplier createPresenceCheck(String name) {
        return () -> hasFile(name);
    }

    /** Returns the full names of the files in {@code subdirectory}, in ascending order. */
    List<String> listFiles(String subdirectory);

    /** Renames atomically and durably, replacing any file named {@code targetName}. */
    void renameFile(String sourceName, String targetName);

    /** Makes {@code name} durable, although another process or a failed {@link #renameFile} has published it. */
    default void syncName(String name) {}

    /** Deletes the file durably, if it exists. */
    void deleteFile(String name);

    /**
     * Removes the name at once and frees the space in steps, because a file system that discards a large extent stalls
     * every sync meanwhile. Open handles see the file shrink.
     */
    default void deleteFileGradually(String name, IoPacer pacer) {
        long stepBytes = 4 << 20;
        String scratchName = SCRATCH + "/deleted-" + name.replace('/', '-');
        renameFile(name, scratchName);
        try (DataFile file = openFile(scratchName)) {
            while (file.getSize() > stepBytes) {
                pacer.runStep(() -> {
                    file.truncate(file.getSize() - stepBytes);
                    file.sync();
                });
            }
        }
        deleteFile(scratchName);
    }

    long getFreeBytes();

    /** Closes every open file and releases the directory. */
    @Override
    void close();
}
