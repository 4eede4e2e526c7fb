package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

/** Locates unsigned integers of {@code valueBytes} each in consecutive blocks of an index file. None spans two blocks. */
record Column(long firstFileBlock, int valueCount, int valueBytes) {
    int getValuesPerBlock() {
        return PAYLOAD_BYTES / valueBytes;
    }

    int getBlockCount() {
        return (valueCount + getValuesPerBlock() - 1) / getValuesPerBlock();
    }

    long getEndFileBlock() {
        return firstFileBlock + getBlockCount();
    }

    /** Returns the column that starts in the block after this one. */
    Column locateNext(int nextValueCount, int nextValueBytes) {
        return new Column(getEndFileBlock(), nextValueCount, nextValueBytes);
    }
}
