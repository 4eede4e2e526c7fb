package partitioning;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Writes checksummed blocks to a preallocated circular file with direct I/O, and calls fdatasync after each write. */
final class LogWriter {
    private static final int BLOCK_BYTES = 4096;
    private static final int HEADER_BYTES = 16;
    private static final int BUFFER_BYTES = 8 << 20;

    private final FileChannel file;
    private final int fileBytes;
    private final int minWriteBytes;
    private final LongConsumer durableCallback;
    private final Histogram syncLatency;
    private final CRC32C checksum = new CRC32C();
    private ByteBuffer pending = allocateAlignedBuffer();
    private ByteBuffer writing = allocateAlignedBuffer();
    private long pendingCount;
    private long fileOffset;

    /** A write starts once {@code minWriteBytes} are pending. {@code durableCallback} gets the last synced count. */
    LogWriter(RoleProcess process, String name, int minWriteBytes, LongConsumer durableCallback) throws IOException {
        Path path = process.getDataFile(name);
        this.minWriteBytes = minWriteBytes;
        this.durableCallback = durableCallback;
        fileBytes = process.options.fileBytes;
        syncLatency = process.monitor.addHistogram(name);
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
        for (long offset = file.size() / BUFFER_BYTES * BUFFER_BYTES; offset < fileBytes; offset += BUFFER_BYTES) {
            file.write(writing.clear(), offset);
        }
        file.force(true);
        pending.position(HEADER_BYTES);
        RoleProcess.startThread(name + "-writer", () -> {
            while (true) {
                writePending();
            }
        });
    }

    synchronized void appendBytes(ByteBuffer source, int offset, int byteCount, long count)
            throws InterruptedException {
        while (pending.remaining() < byteCount) {
            wait();
        }
        pending.put(pending.position(), source, offset, byteCount).position(pending.position() + byteCount);
        pendingCount = count;
        if (pending.position() - HEADER_BYTES >= minWriteBytes) {
            notifyAll();
        }
    }

    private void writePending() throws Exception {
        long count;
        synchronized (this) {
            while (pending.position() - HEADER_BYTES < minWriteBytes) {
                wait();
            }
            ByteBuffer full = pending;
            pending = writing.clear().position(HEADER_BYTES);
            writing = full;
            count = pendingCount;
            notifyAll();
        }
        long startNs = System.nanoTime();
        int byteCount = writing.position();
        checksum.reset();
        checksum.update(writing.flip().position(HEADER_BYTES));
        writing.putLong(0, count).putInt(8, byteCount).putInt(12, (int) checksum.getValue());
        writing.clear().limit((byteCount + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        if (fileOffset + writing.limit() > fileBytes) {
            fileOffset = 0;
        }
        while (writing.hasRemaining()) {
            fileOffset += file.write(writing, fileOffset);
        }
        file.force(false);
        syncLatency.recordLatency(System.nanoTime() - startNs, 1);
        durableCallback.accept(count);
    }

    private static ByteBuffer allocateAlignedBuffer() {
        return ByteBuffer.allocateDirect(BUFFER_BYTES + BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .slice(0, BUFFER_BYTES);
    }
}
