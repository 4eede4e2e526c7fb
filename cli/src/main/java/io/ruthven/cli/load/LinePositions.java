package io.ruthven.cli.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** Log positions by line number. They are in a temporary file, so that a load's memory does not grow with its input. */
final class LinePositions implements Closeable {
    private @Nullable FileChannel file;
    private @Nullable IOException writeError;

    /** Runs in a result listener, so {@link #getPosition} throws its error. */
    void putPosition(long lineNumber, long position) {
        try {
            if (file == null) {
                file = FileChannel.open(Files.createTempFile("ruthven-", ".positions"), READ, WRITE, DELETE_ON_CLOSE);
            }
            file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, position), lineNumber * Long.BYTES);
        } catch (IOException e) {
            writeError = e;
        }
    }

    /** Returns 0 for a line without a position. */
    long getPosition(long lineNumber) {
        if (writeError != null) {
            throw new UncheckedIOException(writeError);
        }
        try {
            ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
            return file == null || file.read(bytes, lineNumber * Long.BYTES) < 0 ? 0 : bytes.getLong(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
