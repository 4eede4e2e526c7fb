package io.ruthven.csv;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** An input that can be read repeatedly. A pipe is copied to a private temporary file, which {@link #close} deletes. */
final class SourceFile implements AutoCloseable {
    private final Path path;
    private Path readablePath;

    SourceFile(Path path) {
        this.path = path;
        this.readablePath = path;
        try {
            if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
                readablePath = Files.createTempFile("ruthven-input-", ".csv");
                try (OutputStream copy = Files.newOutputStream(readablePath)) {
                    Files.copy(path, copy);
                }
            }
        } catch (IOException e) {
            close();
            throw createReadError(e);
        }
    }

    Path getReadablePath() {
        return readablePath;
    }

    CsvException createReadError(IOException cause) {
        String problem = cause.getMessage();
        if (cause instanceof NoSuchFileException) {
            problem = "no such file";
        } else if (cause instanceof AccessDeniedException) {
            problem = "permission denied";
        }
        return new CsvException("cannot read " + path + ": " + problem, cause);
    }

    @Override
    public void close() {
        if (!readablePath.equals(path)) {
            try {
                Files.deleteIfExists(readablePath);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
