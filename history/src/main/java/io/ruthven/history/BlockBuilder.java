package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.Bytes;

/** Encodes records into one block, in the format of docs/history.md. {@link BlockParser} is its inverse. */
final class BlockBuilder {
    /** A 64-bit tag, a trade date, the key length and the value length. */
    private static final int MAX_RECORD_HEADER_BYTES = 10 + Integer.BYTES + 1 + 2;

    private byte[] buffer = {};
    private int blockOffset;
    private int offset;
    private long lastPosition;
    private int lastTradeDate;

    void startBlock(byte[] buffer, int blockOffset) {
        this.buffer = buffer;
        this.blockOffset = blockOffset;
        this.offset = blockOffset;
    }

    int getLength() {
        return offset - blockOffset;
    }

    boolean hasCapacity(int recordBytes) {
        return getLength() + MAX_RECORD_HEADER_BYTES + recordBytes <= PAYLOAD_BYTES;
    }

    void writeHeader(long position, int tradeDate, int keyLength, int valueLength) {
        boolean hasDate = tradeDate != lastTradeDate;
        if (offset == blockOffset) {
            Bytes.putLong(buffer, offset, position);
            offset += Long.BYTES;
            lastPosition = position;
            hasDate = true;
        }
        writeVarLong(1 + ((position - lastPosition) << 1) + (hasDate ? 1 : 0));
        if (hasDate) {
            Bytes.putInt(buffer, offset, tradeDate);
            offset += Integer.BYTES;
            lastTradeDate = tradeDate;
        }
        buffer[offset++] = (byte) keyLength;
        writeVarLong(valueLength);
        lastPosition = position;
    }

    /** Appends bytes and a zero tag after them, which ends the block unless more bytes overwrite it. */
    void writeBytes(byte[] source, int sourceOffset, int length) {
        System.arraycopy(source, sourceOffset, buffer, offset, length);
        offset += length;
        buffer[offset] = 0;
    }

    private void writeVarLong(long value) {
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            buffer[offset++] = (byte) (remaining | 0x80);
        }
        buffer[offset++] = (byte) remaining;
    }
}
