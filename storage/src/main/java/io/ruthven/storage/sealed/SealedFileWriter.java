package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * Writes a scratch file, as a byte stream or block by block, and publishes it atomically with {@link #seal}. One
 * thread at a time may use it.
 */
public final class SealedFileWriter extends OutputStream {
    /** Bounds the data in the device's write cache, which the next log sync would have to flush. */
    private static final long SYNC_INTERVAL_BLOCKS = (16 << 20) / BLOCK_BYTES;

    private final DataDirectory directory;
    private final String scratchName;
    private final DataFile file;
    private final IoPacer pacer;
    private byte[] buffer = new byte[BLOCK_BYTES];
    private int stepBytes = IoPacer.STEP_BYTES;
    private int blockOffset;
    private int payloadLength;
    private long blockCount;
    private long syncedBlockCount;
    private long fileChecksum;
    private int formatVersion = 1;

    /** Creates the file {@code scratchName}, which belongs in {@link SealedFileNames#SCRATCH}. */
    public SealedFileWriter(DataDirectory directory, String scratchName, IoPacer pacer) {
        this.directory = directory;
        this.scratchName = scratchName;
        this.file = directory.createFile(scratchName);
        this.pacer = pacer;
    }

    /** Sets the size of the following writes. Larger ones are cheaper per byte, but delay a log sync for longer. */
    public void setStepBytes(int byteCount) {
        stepBytes = byteCount;
    }

    /** Returns the number of completed blocks. */
    public long getBlockCount() {
        return blockCount;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (blockOffset == buffer.length) {
                buffer = Arrays.copyOf(buffer, buffer.length * 2);
            }
            int byteCount = Math.min(length - done, PAYLOAD_BYTES - payloadLength);
            System.arraycopy(source, offset + done, buffer, blockOffset + payloadLength, byteCount);
            payloadLength += byteCount;
            done += byteCount;
            if (payloadLength == PAYLOAD_BYTES) {
                endBlock(Blocks.DATA);
            }
        }
    }

    /** Appends one block that holds exactly the given 1 to {@link Blocks#PAYLOAD_BYTES} bytes. */
    public void appendBlock(byte[] payload, int offset, int length) {
        if (length < 1 || length > PAYLOAD_BYTES) {
            throw new IllegalArgumentException("length " + length + " is outside 1.." + PAYLOAD_BYTES);
        }
        endBlock(Blocks.DATA);
        write(payload, offset, length);
        endBlock(Blocks.DATA);
    }

    /** Writes the completed blocks, which makes them readable but not durable. Does not affect the file's bytes. */
    @Override
    public void flush() {
        if (blockOffset > 0) {
            pacer.runStep(() -> file.write(blockCount * BLOCK_BYTES - blockOffset, buffer, 0, blockOffset));
            System.arraycopy(buffer, blockOffset, buffer, 0, payloadLength);
            blockOffset = 0;
        }
        if (blockCount - syncedBlockCount >= SYNC_INTERVAL_BLOCKS) {
            file.sync();
            syncedBlockCount = blockCount;
        }
    }

    /** Appends the footer, syncs and closes the file, and renames it to {@code name}. */
    public SealedFileInfo seal(String name) {
        return seal(name, 1);
    }

    /** A release that does not support {@code footerVersion} refuses the file by name, also during its download. */
    public SealedFileInfo seal(String name, int footerVersion) {
        endBlock(Blocks.DATA);
        formatVersion = footerVersion;
        long checksum = fileChecksum;
        ByteWriter footer = new ByteWriter().writeLong(checksum).writeString(name);
        write(footer.getArray(), 0, footer.getLength());
        endBlock(Blocks.FOOTER);
        flush();
        file.sync();
        file.close();
        directory.renameFile(scratchName, name);
        return new SealedFileInfo(name, blockCount * BLOCK_BYTES, checksum);
    }

    /** Closes the file without publishing it. */
    @Override
    public void close() {
        file.close();
    }

    private void endBlock(byte type) {
        if (payloadLength == 0) {
            return;
        }
        Blocks.writeTrailer(buffer, blockOffset, payloadLength, type, blockCount++, formatVersion);
        fileChecksum = Blocks.extendFileChecksum(fileChecksum, Blocks.getChecksum(buffer, blockOffset));
        payloadLength = 0;
        blockOffset += BLOCK_BYTES;
        if (blockOffset >= stepBytes) {
            flush();
        }
    }
}
