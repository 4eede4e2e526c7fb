package io.ruthven.csv;

import java.io.BufferedOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** An input that can be read repeatedly. A pipe is copied to a private temporary file, which {@link #close} deletes. */
final class SourceFile implements AutoCloseable {
    private final Path path;
    private final boolean ownsCopy;
    private Path readablePath;

    /** Reads {@code copy}, which stays the caller's, but names {@code path} in messages. */
    SourceFile(Path path, Path copy) {
        this.path = path;
        this.readablePath = copy;
        this.ownsCopy = false;
    }

    SourceFile(Path path) {
        this.path = path;
        this.readablePath = path;
        this.ownsCopy = true;
        try {
            if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
                readablePath = createTemporaryFile();
                // Between two file streams, transferTo of JDK 21 seeks, which a pipe refuses. The buffer prevents that.
                try (InputStream pipe = new FileInputStream(path.toFile());
                        OutputStream copy = new BufferedOutputStream(Files.newOutputStream(readablePath))) {
                    pipe.transferTo(copy);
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

    /** The zero bytes of a line end in UTF-16 or UTF-32 are skipped. */
    boolean hasFinalLineEnd() {
        try (InputStream input = Files.newInputStream(readablePath)) {
            input.skipNBytes(Math.max(0, Files.size(readablePath) - Integer.BYTES));
            String suffix = new String(input.readNBytes(Integer.BYTES), StandardCharsets.ISO_8859_1).replace("\0", "");
            return suffix.endsWith("\n") || suffix.endsWith("\r");
        } catch (IOException e) {
            throw createReadError(e);
        }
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
        if (ownsCopy && !readablePath.equals(path)) {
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

    private Path createTemporaryFile() {
        try {
            Path copy = Files.createTempFile("ruthven-input-", ".csv");
            copy.toFile().deleteOnExit();
            return copy;
        } catch (IOException e) {
            throw new CsvException(
                    "cannot copy the pipe " + path + " to the temporary file " + e.getMessage()
                            + "; set TMPDIR to a writable directory",
                    e);
        }
    }
}
