package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.protocol.Bytes;

/** Reads consecutive values of a {@link Column}. */
final class ColumnReader {
    /** Has the contract of {@link io.ruthven.storage.sealed.BlockReader#readBlocks}. */
    @FunctionalInterface
    interface BlockSource {
        void readBlocks(long firstFileBlock, int blockCount, byte[] target, int offset);
    }

    /** The part of an array that receives one read. */
    record Buffer(byte[] array, int offset, int blockCount) {}

    private final BlockSource source;
    private final Buffer buffer;
    private final byte[] array;
    private final int valueBytes;
    private final int usedBlockBytes;
    private final long endFileBlock;

    private long nextFileBlock;
    private int skippedBytes;
    private int nextBlockOffset;
    private int bufferEndOffset;
    private int offset;
    private int blockEndOffset;

    /** Prepares to read the values from {@code firstIndex} up to {@code endIndex}. */
    ColumnReader(BlockSource source, Column column, int firstIndex, int endIndex, Buffer buffer) {
        int valuesPerBlock = column.getValuesPerBlock();
        this.source = source;
        this.buffer = buffer;
        this.array = buffer.array();
        this.valueBytes = column.valueBytes();
        this.usedBlockBytes = valuesPerBlock * valueBytes;
        this.nextFileBlock = column.firstFileBlock() + firstIndex / valuesPerBlock;
        this.endFileBlock = column.firstFileBlock() + (endIndex - 1) / valuesPerBlock + 1;
        this.skippedBytes = firstIndex % valuesPerBlock * valueBytes;
    }

    long readValue() {
        if (offset == blockEndOffset) {
            advanceBlock();
        }
        // The block's trailer follows its payload, so these eight bytes are within the array.
        long word = Bytes.getLong(array, offset);
        offset += valueBytes;
        return truncateValue(word);
    }

    /** Returns the lowest number from {@code previous} on whose low bytes are the next value. */
    long readAscendingValue(long previous) {
        return previous + truncateValue(readValue() - previous);
    }

    private long truncateValue(long word) {
        return word & (-1L >>> (Long.SIZE - valueBytes * Byte.SIZE));
    }

    private void advanceBlock() {
        if (nextBlockOffset == bufferEndOffset) {
            int blockCount = (int) Math.min(buffer.blockCount(), endFileBlock - nextFileBlock);
            source.readBlocks(nextFileBlock, blockCount, array, buffer.offset());
            nextFileBlock += blockCount;
            nextBlockOffset = buffer.offset();
            bufferEndOffset = nextBlockOffset + blockCount * BLOCK_BYTES;
        }
        offset = nextBlockOffset + skippedBytes;
        blockEndOffset = nextBlockOffset + usedBlockBytes;
        nextBlockOffset += BLOCK_BYTES;
        skippedBytes = 0;
    }
}
