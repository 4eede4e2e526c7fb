package io.ruthven.state.history;

/**
 * Records with keys, consecutive in one buffer, so that a history can copy many at once. A value has 8 to 127 bytes, of
 * which the last 8 are left for a timestamp. An unused gap precedes each record.
 */
public interface RecordBatch {
    int GAP_BYTES = 3;

    byte[] getBuffer();

    int getKeyOffset(int index);

    int getKeyLength(int index);

    /** Returns the offset after the value, which follows the key. */
    int getEndOffset(int index);

    int getTradeDate(int index);

    long[] getHashes();
}
