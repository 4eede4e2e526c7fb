package io.ruthven.storage.file;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A file that bypasses the page cache. Every file offset, length and size is a multiple of {@link #BLOCK_BYTES}.
 * Thread-safe.
 */
public interface DataFile extends AutoCloseable {
    int BLOCK_BYTES = 4096;

    long getSize();

    /**
     * Reads exactly {@code length} bytes.
     *
     * @throws CorruptFileException if the file is too short or a sector is unreadable
     */
    void read(long fileOffset, byte[] target, int offset, int length);

    /** Does {@link #read}, but returns zeros, which fail every checksum, for each block that is unreadable. */
    default void readOrZero(long fileOffset, byte[] target, int offset, int length) {
        readOrZero(fileOffset, target, offset, length, blockIndex -> {});
    }

    /** Also passes the index of each unreadable block to {@code errorListener}. */
    default void readOrZero(long fileOffset, byte[] target, int offset, int length, LongConsumer errorListener) {
        try {
            read(fileOffset, target, offset, length);
        } catch (CorruptFileException e) {
            int half = length / BLOCK_BYTES / 2 * BLOCK_BYTES;
            if (half == 0) {
                Arrays.fill(target, offset, offset + length, (byte) 0);
                errorListener.accept(fileOffset / BLOCK_BYTES);
            } else {
                readOrZero(fileOffset, target, offset, half, errorListener);
                readOrZero(fileOffset + half, target, offset + half, length - half, errorListener);
            }
        }
    }

    /** Writes exactly {@code length} bytes. Until {@link #sync}, a power loss keeps any subset of the sectors. */
    void write(long fileOffset, byte[] source, int offset, int length);

    /** Makes the contents and the size durable ({@code fdatasync}). After a failure the contents are undefined. */
    void sync();

    void truncate(long size);

    @Override
    void close();
}
