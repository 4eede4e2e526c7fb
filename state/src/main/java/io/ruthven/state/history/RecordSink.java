package io.ruthven.state.history;

import io.ruthven.protocol.ByteWriter;

/** Receives history records of one position. */
@FunctionalInterface
public interface RecordSink {
    /** {@code record} holds the key and then the value, until this method returns. */
    void addRecord(int tradeDate, int keyLength, ByteWriter record);
}
