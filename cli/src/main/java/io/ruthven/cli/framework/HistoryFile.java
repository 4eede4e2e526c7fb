package io.ruthven.cli.framework;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.file.OutputFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Carries a history token from one command to the next, as a long-lived client does between its calls. */
record HistoryFile(Path path) {
    /** Returns null if the file does not exist yet. */
    @Nullable
    HistoryToken readToken() {
        try {
            if (!Files.isDirectory(path.toAbsolutePath().resolveSibling(""))) {
                throw new UsageException("--history-file " + path + ": its directory does not exist");
            }
            return Files.exists(path) ? HistoryToken.parse(Files.readString(path)) : null;
        } catch (IllegalArgumentException e) {
            throw new UsageException("--history-file " + path + " does not contain a history token");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void writeToken(HistoryToken token) throws IOException {
        try (OutputFile file = new OutputFile(path)) {
            try (OutputStream output = file.openStream()) {
                output.write((token + "\n").getBytes(StandardCharsets.US_ASCII));
            }
            file.commit();
        }
    }
}
