package io.ruthven.tables.store;

import io.ruthven.client.file.OutputFile.ContentWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.SortedMap;

/** Objects that appear complete or not at all, and are durable once written. A key is a relative path with slashes. */
public interface ObjectStore extends Closeable {
    @FunctionalInterface
    interface Update {
        /** Returns the new contents, or nothing to leave the object as it is. */
        Optional<byte[]> computeContents(Optional<byte[]> current) throws IOException;
    }

    /** Returns the path or URL of {@code key}. */
    String describeKey(String key);

    Optional<byte[]> readObject(String key) throws IOException;

    /**
     * Writes an object, or accepts an existing one with the same contents.
     *
     * @throws ObjectConflictException if the object exists with other contents
     */
    Contents createObject(String key, ContentWriter writer) throws IOException;

    /** Applies {@code update} atomically. It may be called several times, also with its own result. */
    void updateObject(String key, Update update) throws IOException;

    /** Returns the size of each object under {@code prefix}, which is empty or ends in a slash. It never returns a part. */
    SortedMap<String, Long> listObjects(String prefix) throws IOException;

    void deleteObject(String key) throws IOException;

    /** Returns whether {@link #renamePrefix} is supported. */
    boolean canRename();

    /** Moves all objects under one prefix to an unused one, atomically. */
    void renamePrefix(String source, String target) throws IOException;
}
