package io.ruthven.storage.file;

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
     * @throws CorruptFileException if the file is too short
     */
    void read(long fileOffset, byte[] target, int offset, int length);

    /** Writes exactly {@code length} bytes. Until {@link #sync}, a power loss keeps any subset of the sectors. */
    void write(long fileOffset, byte[] source, int offset, int length);

    /** Makes the contents and the size durable ({@code fdatasync}). After a failure the contents are undefined. */
    void sync();

    void truncate(long size);

    @Override
    void close();
}
