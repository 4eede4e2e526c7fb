package io.ruthven.cli.framework;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.file.OutputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries a history token from one command to the next, as a long-lived client does between its calls. Concurrent
 * commands share it through a file lock, so it is rewritten in place; a token is shorter than a disk sector.
 */
record HistoryFile(Path path) {
    private static final int MAX_FILE_BYTES = 512;

    /** A file lock excludes only other processes. */
    private static final Object PROCESS_LOCK = new Object();

    /** Returns null if the file does not exist yet or is empty. */
    @Nullable
    HistoryToken readToken() {
        if (!Files.isDirectory(path.toAbsolutePath().resolveSibling(""))) {
            throw new UsageException("--history-file " + path + ": its directory does not exist");
        }
        if (!Files.exists(path)) {
            return null;
        }
        synchronized (PROCESS_LOCK) {
            try (FileChannel file = FileChannel.open(path)) {
                file.lock(0, Long.MAX_VALUE, true);
                return parseToken(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Stores {@code token} durably, unless the file has a later position or belongs to another cluster. */
    void writeToken(HistoryToken token) throws IOException {
        synchronized (PROCESS_LOCK) {
            try (FileChannel file = FileChannel.open(
                    path,
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
                file.lock();
                HistoryToken stored = parseToken(file);
                if (stored == null
                        || (stored.clusterId().equals(token.clusterId()) && stored.position() < token.position())) {
                    byte[] line = (token + "\n").getBytes(StandardCharsets.US_ASCII);
                    Channels.newOutputStream(file.position(0)).write(line);
                    file.truncate(line.length).force(true);
                }
                if (stored == null) {
                    OutputFile.syncPath(path.toAbsolutePath().resolveSibling(""));
                }
            }
        }
    }

    private @Nullable HistoryToken parseToken(FileChannel file) throws IOException {
        String text = new String(Channels.newInputStream(file).readNBytes(MAX_FILE_BYTES), StandardCharsets.US_ASCII);
        try {
            return text.isEmpty() ? null : HistoryToken.parse(text);
        } catch (IllegalArgumentException e) {
            throw new UsageException("--history-file " + path + " does not contain a history token");
        }
    }
}
