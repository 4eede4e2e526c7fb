package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import java.io.InputStream;

/** Streams the payloads of a sealed file. The file's checksum is verified before its last block is returned. */
public final class PayloadInputStream extends InputStream {
    private final SealedFile file;
    private final IoPacer pacer;
    private final byte[] buffer;
    private long nextBlockIndex;
    private long fileChecksum;
    private int bufferLimit;
    private int nextBlockOffset;
    private int offset;
    private int payloadLimit;

    PayloadInputStream(SealedFile file, IoPacer pacer) {
        this.file = file;
        this.pacer = pacer;
        this.buffer = new byte[(int) Math.min(IoPacer.STEP_BYTES, file.getBlockCount() * BLOCK_BYTES)];
    }

    @Override
    public int read() {
        return advanceToPayload() ? Byte.toUnsignedInt(buffer[offset++]) : -1;
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) {
        if (length > 0 && !advanceToPayload()) {
            return -1;
        }
        int byteCount = Math.min(length, payloadLimit - offset);
        System.arraycopy(buffer, offset, target, targetOffset, byteCount);
        offset += byteCount;
        return byteCount;
    }

    /** Verifies and discards the rest of the file. */
    public void skipToEnd() {
        while (advanceToPayload()) {
            offset = payloadLimit;
        }
    }

    private boolean advanceToPayload() {
        while (offset == payloadLimit) {
            if (nextBlockOffset == bufferLimit) {
                if (nextBlockIndex == file.getBlockCount()) {
                    return false;
                }
                pacer.runStep(this::fillBuffer);
            }
            offset = nextBlockOffset;
            payloadLimit = offset + Blocks.getPayloadLength(buffer, offset);
            nextBlockOffset += BLOCK_BYTES;
        }
        return true;
    }

    private void fillBuffer() {
        int blockCount = (int) Math.min(buffer.length / BLOCK_BYTES, file.getBlockCount() - nextBlockIndex);
        file.getBlockReader().readBlocks(nextBlockIndex, blockCount, buffer, 0);
        nextBlockIndex += blockCount;
        nextBlockOffset = 0;
        bufferLimit = blockCount * BLOCK_BYTES;
        for (int blockOffset = 0; blockOffset < bufferLimit; blockOffset += BLOCK_BYTES) {
            fileChecksum = Blocks.extendFileChecksum(fileChecksum, Blocks.getChecksum(buffer, blockOffset));
        }
        if (nextBlockIndex == file.getBlockCount()
                && fileChecksum != file.getInfo().checksum()) {
            throw new CorruptFileException(file.getInfo().name(), "fails the checksum in its footer");
        }
    }
}
