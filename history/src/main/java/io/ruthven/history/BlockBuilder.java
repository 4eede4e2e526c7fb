package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.Bytes;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.RecordBatch;

/** Encodes records into one block, in the format of docs/history.md. {@link BlockParser} is its inverse. */
final class BlockBuilder {
    /** A 64-bit tag, a trade date, the key length and the value length. */
    private static final int MAX_RECORD_HEADER_BYTES = 10 + Integer.BYTES + 1 + 2;

    /** The header of nearly every fill: one byte each for the tag and the two lengths, and no date. */
    static final int SHORT_HEADER_BYTES = RecordBatch.GAP_BYTES;

    /** The tag of a record that has the next position and the same date. */
    private static final int NEXT_POSITION_TAG = 3;

    private static final int MAX_ONE_BYTE_VARINT = 0x7F;

    private byte[] buffer = {};
    private int blockOffset;
    private int offset;
    private long lastPosition;
    private int lastTradeDate;

    /** Keeps the compiler from removing prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    void startBlock(byte[] buffer, int blockOffset) {
        this.buffer = buffer;
        this.blockOffset = blockOffset;
        this.offset = blockOffset;
        // Loads miss the cache in parallel, whereas stores that miss it fill the store buffer.
        prefetchSink = Prefetch.loadRange(buffer, blockOffset, blockOffset + PAYLOAD_BYTES);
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
        int start = offset;
        offset = start + headLength + tailLength;
        System.arraycopy(head, headOffset, buffer, start, headLength);
        System.arraycopy(tail, 0, buffer, start + headLength, tailLength);
        buffer[offset] = 0;
    }

    /** Writes the record at {@code start}, and the following ones that fit and have its date. Returns the next index. */
    int writeRecords(RecordBatch records, int start, int end, long firstPosition, long timestamp) {
        int sourceOffset = records.getKeyOffset(start);
        int keyLength = records.getKeyLength(start);
        writeHeader(
                firstPosition,
                records.getTradeDate(start),
                keyLength,
                records.getEndOffset(start) - sourceOffset - keyLength);
        int shift = offset - sourceOffset;
        int maxEndOffset = blockOffset + PAYLOAD_BYTES - MAX_RECORD_HEADER_BYTES + SHORT_HEADER_BYTES - shift;
        int next = start + 1;
        while (next < end
                && records.getEndOffset(next) <= maxEndOffset
                && records.getTradeDate(next) == lastTradeDate) {
            next++;
        }
        System.arraycopy(
                records.getBuffer(), sourceOffset, buffer, offset, records.getEndOffset(next - 1) - sourceOffset);
        completeRecords(records, start, next, shift, timestamp);
        lastPosition += next - start - 1;
        return next;
    }

    /** Stores the timestamps of copied records, whose offsets grew by {@code shift}, and the headers between them. */
    private void completeRecords(RecordBatch records, int start, int end, int shift, long timestamp) {
        byte[] target = buffer;
        int endOffset = records.getEndOffset(start) + shift;
        for (int index = start + 1; index < end; index++) {
            int keyLength = records.getKeyLength(index);
            int nextEndOffset = records.getEndOffset(index) + shift;
            Bytes.putLong(target, endOffset - Long.BYTES, timestamp);
            target[endOffset] = NEXT_POSITION_TAG;
            target[endOffset + 1] = (byte) keyLength;
            target[endOffset + 2] = (byte) (nextEndOffset - endOffset - SHORT_HEADER_BYTES - keyLength);
            endOffset = nextEndOffset;
        }
        Bytes.putLong(target, endOffset - Long.BYTES, timestamp);
        target[endOffset] = 0;
        offset = endOffset;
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
