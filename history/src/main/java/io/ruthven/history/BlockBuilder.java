package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.Bytes;

/** Encodes records into one block, in the format of docs/history.md. {@link BlockParser} is its inverse. */
final class BlockBuilder {
    /** A 64-bit tag, a trade date, the key length and the value length. */
    private static final int MAX_RECORD_HEADER_BYTES = 10 + Integer.BYTES + 1 + 2;

    /** The header of nearly every fill: one byte each for the tag and the two lengths, and no date. */
    static final int SHORT_HEADER_BYTES = 3;

    private static final int MAX_ONE_BYTE_VARINT = 0x7F;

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
        long tag = 1 + ((position - lastPosition) << 1);
        if (offset != blockOffset && tradeDate == lastTradeDate && ((tag | valueLength) & ~MAX_ONE_BYTE_VARINT) == 0) {
            Bytes.putInt(buffer, offset, (int) tag | (keyLength << Byte.SIZE) | (valueLength << Short.SIZE));
            offset += SHORT_HEADER_BYTES;
        } else {
            writeLongHeader(position, tradeDate, keyLength, valueLength);
        }
        lastPosition = position;
    }

    /** Appends a record's bytes and a zero tag after them, which ends the block unless another record overwrites it. */
    void writeBody(byte[] head, int headOffset, int headLength, byte[] tail, int tailLength) {
        byte[] target = buffer;
        int start = offset;
        offset = start + headLength + tailLength;
        target[offset] = 0;
        System.arraycopy(head, headOffset, target, start, headLength);
        // The caller has just stored the tail field by field. A vector load of it would wait until every earlier
        // store has left the store buffer, including those that miss the cache.
        for (int index = 0; index < tailLength; index++) {
            target[start + headLength + index] = tail[index];
        }
    }

    private void writeLongHeader(long position, int tradeDate, int keyLength, int valueLength) {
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
    }

    private void writeVarLong(long value) {
        long remaining = value;
        for (; (remaining & ~MAX_ONE_BYTE_VARINT) != 0; remaining >>>= 7) {
            buffer[offset++] = (byte) (remaining | 0x80);
        }
        buffer[offset++] = (byte) remaining;
    }
}
