package io.ruthven.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A file of a {@link DiskDirectory}. Copies through a per-thread buffer with the alignment that direct I/O needs. */
final class DiskFile implements DataFile {
    private static final int MAX_TRANSFER_BYTES = 1 << 20;
    private static final int MAX_READ_BYTES = 2 * IoPacer.STEP_BYTES;

    /** Only the recovery of the log reads this much at once, and no log sync can queue behind it. */
    private static final int MIN_RECOVERY_READ_BYTES = 16 << 20;

    private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

    private final String name;
    private final Path path;
    private final FileChannel channel;
    private final Object bulkReadLock;
    private final Consumer<DiskFile> closeListener;

    DiskFile(String name, Path path, FileChannel channel, Object bulkReadLock, Consumer<DiskFile> closeListener) {
        this.name = name;
        this.path = path;
        this.channel = channel;
        this.bulkReadLock = bulkReadLock;
        this.closeListener = closeListener;
    }

    @Override
    public long getSize() {
        try {
            return channel.size() / BLOCK_BYTES * BLOCK_BYTES;
        } catch (IOException e) {
            throw DiskDirectory.describeFailure("read the size of", path, e);
        }
    }

    /** A directory's reads of more than one paced step run one at a time, which bounds the queue ahead of a log sync. */
    @Override
    public void read(long fileOffset, byte[] target, int offset, int length) {
        if (length <= IoPacer.STEP_BYTES) {
            readFully(fileOffset, target, offset, length);
            return;
        }
        synchronized (bulkReadLock) {
            readFully(fileOffset, target, offset, length);
        }
    }

    private void readFully(long fileOffset, byte[] target, int offset, int length) {
        ByteBuffer buffer = ALIGNED_BUFFER.get();
        int maxBytes = length < MIN_RECOVERY_READ_BYTES ? MAX_READ_BYTES : MAX_TRANSFER_BYTES;
        try {
            for (int done = 0; done < length; ) {
                buffer.clear().limit(Math.min(length - done, maxBytes));
                int byteCount = channel.read(buffer, fileOffset + done);
                if (byteCount <= 0 || byteCount % BLOCK_BYTES != 0) {
                    throw new CorruptFileException(name, "is shorter than " + (fileOffset + length) + " bytes");
                }
                buffer.get(0, target, offset + done, byteCount);
                done += byteCount;
            }
        } catch (ClosedChannelException e) {
            throw DiskDirectory.describeFailure("read", path, e);
        } catch (IOException e) {
            throw new CorruptFileException(
                    name, "is unreadable in the " + length + " bytes at offset " + fileOffset + ": " + e.getMessage());
        }
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        ByteBuffer buffer = ALIGNED_BUFFER.get();
        try {
            for (int done = 0; done < length; ) {
                buffer.clear()
                        .put(source, offset + done, Math.min(length - done, MAX_TRANSFER_BYTES))
                        .flip();
                done += channel.write(buffer, fileOffset + done);
            }
        } catch (IOException e) {
            throw DiskDirectory.describeFailure("write", path, e);
        }
    }

    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw DiskDirectory.describeFailure("sync", path, e);
        }
    }

    @Override
    public void truncate(long size) {
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw DiskDirectory.describeFailure("truncate", path, e);
        }
    }

    @Override
    public void close() {
        closeListener.accept(this);
        try {
            channel.close();
        } catch (IOException e) {
            throw DiskDirectory.describeFailure("close", path, e);
        }
    }
}
