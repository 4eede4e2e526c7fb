package io.ruthven.storage.log;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;

/**
 * The start of every log block. Because each block describes itself, recovery can classify the blocks that follow an
 * invalid one, and no client data can imitate a block.
 *
 * @param sequence the segment's sequence number, which invalidates the old blocks of a recycled file
 * @param firstBlock the first block of the batch that this block belongs to
 * @param blockCount the number of blocks in that batch
 * @param previousSequence the segment that this one continues, or {@link #NO_SEGMENT}
 * @param previousBlockCount the number of blocks of that segment that belong to the log
 */
record BlockHeader(long sequence, int firstBlock, int blockCount, long previousSequence, int previousBlockCount) {
    static final int BYTES = 28;
    static final long NO_SEGMENT = 0;

    void encode(byte[] buffer, int offset) {
        Bytes.putLong(buffer, offset, sequence);
        Bytes.putInt(buffer, offset + 8, firstBlock);
        Bytes.putInt(buffer, offset + 12, blockCount);
        Bytes.putLong(buffer, offset + 16, previousSequence);
        Bytes.putInt(buffer, offset + 24, previousBlockCount);
    }

    static BlockHeader decode(byte[] buffer, int offset) {
        ByteReader reader = new ByteReader(buffer, offset, BYTES);
        return new BlockHeader(
                reader.readLong(), reader.readInt(), reader.readInt(), reader.readLong(), reader.readInt());
    }
}
