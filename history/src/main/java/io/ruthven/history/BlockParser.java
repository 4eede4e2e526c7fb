package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.state.history.HistoryRecord;
import org.jspecify.annotations.Nullable;

/** Iterates over the records of one block. A returned record is valid until the next call. */
final class BlockParser {
    /** In the first four bytes of a record: the continuation bits of tag and value length, and the tag's lowest bit. */
    private static final int SHORT_HEADER_MASK = 0x80_00_81;

    private final ByteReader reader = new ByteReader(new byte[0]);
    private final HistoryRecord record = new HistoryRecord();
    private byte[] buffer = {};
    private int nextOffset;
    private int endOffset;
    private long position;
    private int tradeDate;
    private int keyOffset;
    private int keyLength;

    static long getFirstPosition(byte[] buffer, int blockOffset) {
        return Bytes.getLong(buffer, blockOffset);
    }

    BlockParser wrap(byte[] buffer, int blockOffset) {
        this.buffer = buffer;
        position = getFirstPosition(buffer, blockOffset);
        nextOffset = blockOffset + Long.BYTES;
        endOffset = blockOffset + PAYLOAD_BYTES;
        return this;
    }

    @Nullable
    HistoryRecord readNext() {
        return advance() ? getRecord() : null;
    }

    @Nullable
    HistoryRecord findKey(byte[] key, int offset, int length) {
        // Keys share their first bytes (date and source), so the last byte rejects most records.
        byte lastByte = key[offset + length - 1];
        while (advance()) {
            if (keyLength == length
                    && buffer[keyOffset + length - 1] == lastByte
                    && getRecord().hasKey(key, offset, length)) {
                return record;
            }
        }
        return null;
    }

    private boolean advance() {
        // The block's trailer follows its payload, so these four bytes are within the buffer.
        int header = nextOffset < endOffset ? Bytes.getInt(buffer, nextOffset) : 0;
        if ((header & SHORT_HEADER_MASK) == 1) {
            position += (header & 0xFF) >>> 1;
            keyLength = (header >>> Byte.SIZE) & 0xFF;
            keyOffset = nextOffset + BlockBuilder.SHORT_HEADER_BYTES;
            nextOffset = keyOffset + keyLength + ((header >>> Short.SIZE) & 0xFF);
        } else if ((byte) header != 0) {
            parseLongHeader();
        } else {
            nextOffset = endOffset;
            return false;
        }
        return true;
    }

    private void parseLongHeader() {
        long tag = reader.wrap(buffer, nextOffset, endOffset - nextOffset).readVarLong();
        position += (tag - 1) >>> 1;
        if ((tag & 1) == 0) {
            tradeDate = reader.readInt();
        }
        keyLength = reader.readUnsignedByte();
        keyOffset = reader.skip(keyLength + reader.readVarInt(PAYLOAD_BYTES));
        nextOffset = reader.getOffset();
    }

    private HistoryRecord getRecord() {
        int valueLength = nextOffset - keyOffset - keyLength;
        return record.wrap(position, tradeDate, buffer, keyOffset, keyLength, valueLength);
    }
}
