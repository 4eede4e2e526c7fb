package io.ruthven.state.history;

import java.util.Arrays;

/** A flyweight over one record. The value directly follows the key in the buffer. */
public final class HistoryRecord {
    private long position;
    private int tradeDate;
    private byte[] buffer = {};
    private int keyOffset;
    private int keyLength;
    private int valueLength;

    public HistoryRecord wrap(
            long position, int tradeDate, byte[] buffer, int keyOffset, int keyLength, int valueLength) {
        this.position = position;
        this.tradeDate = tradeDate;
        this.buffer = buffer;
        this.keyOffset = keyOffset;
        this.keyLength = keyLength;
        this.valueLength = valueLength;
        return this;
    }

    public long getPosition() {
        return position;
    }

    public int getTradeDate() {
        return tradeDate;
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public int getValueOffset() {
        return keyOffset + keyLength;
    }

    public int getValueLength() {
        return valueLength;
    }

    public boolean hasKey(byte[] key, int offset, int length) {
        return Arrays.equals(buffer, keyOffset, keyOffset + keyLength, key, offset, offset + length);
    }

    /** Only a fill's record can start with a fill's body, because no account ID starts with the zero tag of the others. */
    public boolean startsWith(byte[] bytes, int offset, int length) {
        return length <= keyLength + valueLength
                && Arrays.equals(buffer, keyOffset, keyOffset + length, bytes, offset, offset + length);
    }

    /** Returns an equal record with a buffer of its own. */
    public HistoryRecord copy() {
        byte[] bytes = Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength + valueLength);
        return new HistoryRecord().wrap(position, tradeDate, bytes, 0, keyLength, valueLength);
    }
}
