package io.ruthven.cli.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A directory that is deleted on {@link #close} or when the JVM is interrupted, after its users are stopped. */
public final class TemporaryDirectory implements AutoCloseable {
    private final Path path;
    private final List<Runnable> stopActions = new ArrayList<>();
    private boolean isRetained;

    public TemporaryDirectory(Path parent, String prefix) throws IOException {
        if (!Files.isDirectory(parent)) {
            Files.createDirectories(parent);
        }
        path = Files.createTempDirectory(parent, prefix).toRealPath();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    static Path getDefaultParent() {
        return Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
    }

    public Path getPath() {
        return path;
    }

    /** Registers an action that stops processes which write to this directory. */
    public synchronized void addStopAction(Runnable action) {
        stopActions.add(0, action);
    }

    synchronized void retainFiles() {
        isRetained = true;
    }

    @Override
    public synchronized void close() {
        stopActions.forEach(Runnable::run);
        stopActions.clear();
        if (!isRetained && Files.exists(path)) {
            deleteRecursively(path);
        }
    }

    public static void deleteRecursively(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
