package io.ruthven.cli.load.sort;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ErrorReporter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/** An unlinked file of appended blocks, which is freed even if the process is killed. Thread-safe. */
public final class TemporaryFile implements Closeable {
    private final FileChannel channel;
    private final AtomicLong length = new AtomicLong();

    public TemporaryFile() {
        try {
            Path path = Files.createTempFile("ruthven-load-", ".tmp");
            try {
                channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
            } finally {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw createError("write", e);
        }
    }

    /** Returns the offset at which the first {@code byteCount} bytes of {@code array} were written. */
    public long appendBlock(byte[] array, int byteCount) {
        long offset = length.getAndAdd(byteCount);
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(array, 0, byteCount); buffer.hasRemaining(); ) {
                channel.write(buffer, offset + buffer.position());
            }
        } catch (IOException e) {
            throw createError("write", e);
        }
        return offset;
    }

    public void readBlock(long offset, byte[] array, int arrayOffset, int byteCount) {
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(array, arrayOffset, byteCount); buffer.hasRemaining(); ) {
                if (channel.read(buffer, offset + buffer.position() - arrayOffset) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw createError("read", e);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static CommandFailedException createError(String operation, IOException cause) {
        return new CommandFailedException(
                "cannot " + operation + " a temporary file in " + System.getProperty("java.io.tmpdir") + ": "
                        + ErrorReporter.describeFailure(cause)
                        + "; set TMPDIR to another directory. Loading the file again is safe",
                cause);
    }
}
