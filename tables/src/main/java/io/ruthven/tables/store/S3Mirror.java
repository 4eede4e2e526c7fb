package io.ruthven.tables.store;

import io.ruthven.export.ParallelTasks;
import io.ruthven.tables.store.S3Store.Version;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A local copy of the objects under an S3 URL, for a job that works on a directory. It replaces or deletes only an object
 * that it has downloaded or uploaded, and only while that object is unchanged.
 */
public final class S3Mirror implements Closeable {
    private static final int THREAD_COUNT = 8;

    private final S3Store store;
    private final Path directory;
    private final Consumer<String> progressListener;
    private final Map<String, Version> versions = new ConcurrentHashMap<>();

    /** {@code directory} is empty. */
    public S3Mirror(S3Url url, S3Settings settings, Path directory, Consumer<String> progressListener)
            throws IOException {
        store = S3Store.open(url, settings);
        this.directory = directory;
        this.progressListener = progressListener;
    }

    public Set<String> listKeys() throws IOException {
        return store.listObjects("").keySet();
    }

    public void downloadFiles(Collection<String> keys) throws IOException {
        ParallelTasks.processAll(keys, THREAD_COUNT, key -> {
            Path file = directory.resolve(key).normalize();
            if (!file.toString().equals(directory + "/" + key)) {
                throw new IOException(store.describeKey(key) + " is not a valid file name");
            }
            progressListener.accept("downloading " + store.describeKey(key));
            Files.createDirectories(file.getParent());
            versions.put(key, store.downloadFile(key, file));
        });
    }

    /**
     * Uploads the new and changed files, then those of them with {@code manifestNames}, and last deletes the objects whose
     * files are gone. Hidden files stay local.
     */
    public void uploadChanges(Set<String> manifestNames) throws IOException {
        SortedSet<String> keys =
                new TreeSet<>(new DirectoryStore(directory).listObjects("").keySet());
        keys.removeIf(key -> getFileName(key).startsWith(".") && !versions.containsKey(key));
        Predicate<String> isManifest = key -> manifestNames.contains(getFileName(key));
        ParallelTasks.processAll(keys.stream().filter(isManifest.negate()).toList(), THREAD_COUNT, this::uploadFile);
        ParallelTasks.processAll(keys.stream().filter(isManifest).toList(), 1, this::uploadFile);
        for (Map.Entry<String, Version> known : List.copyOf(versions.entrySet())) {
            if (!keys.contains(known.getKey())) {
                store.deleteObject(known.getKey(), known.getValue().tag());
                versions.remove(known.getKey());
            }
        }
    }

    @Override
    public void close() {
        store.close();
    }

    private void uploadFile(String key) throws IOException {
        Path file = directory.resolve(key);
        Contents contents = Contents.ofFile(file);
        Version known = versions.get(key);
        if (known == null || !known.contents().equals(contents)) {
            progressListener.accept("uploading " + store.describeKey(key));
            versions.put(key, store.uploadFile(key, file, contents, known == null ? null : known.tag()));
        }
    }

    private static String getFileName(String key) {
        return key.substring(key.lastIndexOf('/') + 1);
    }
}
