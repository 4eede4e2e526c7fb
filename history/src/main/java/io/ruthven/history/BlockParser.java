package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.state.history.HistoryRecord;
import org.jspecify.annotations.Nullable;

/** Iterates over the records of one block. A returned record is valid until the next call. */
final class BlockParser {
    private final ByteReader reader = new ByteReader(new byte[0]);
    private final HistoryRecord record = new HistoryRecord();
    private long position;
    private int tradeDate;
    private int keyOffset;
    private int keyLength;

    static long getFirstPosition(byte[] buffer, int blockOffset) {
        return Bytes.getLong(buffer, blockOffset);
    }

    BlockParser wrap(byte[] buffer, int blockOffset) {
        position = reader.wrap(buffer, blockOffset, PAYLOAD_BYTES).readLong();
        return this;
    }

    @Nullable
    HistoryRecord readNext() {
        return advance() ? getRecord() : null;
    }

    @Nullable
    HistoryRecord findKey(byte[] key, int offset, int length) {
        byte[] buffer = reader.getArray();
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
        long tag = reader.hasRemaining() ? reader.readVarLong() : 0;
        if (tag == 0) {
            reader.skip(reader.getRemaining());
            return false;
        }
        position += (tag - 1) >>> 1;
        if ((tag & 1) == 0) {
            tradeDate = reader.readInt();
        }
        keyLength = reader.readUnsignedByte();
        keyOffset = reader.skip(keyLength + reader.readVarInt(PAYLOAD_BYTES));
        return true;
    }

    private HistoryRecord getRecord() {
        int valueLength = reader.getOffset() - keyOffset - keyLength;
        return record.wrap(position, tradeDate, reader.getArray(), keyOffset, keyLength, valueLength);
    }
}
