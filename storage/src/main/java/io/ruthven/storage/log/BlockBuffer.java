package io.ruthven.storage.log;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.Blocks;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A reusable range of a segment's blocks in memory, which converts between blocks and batches. Not thread-safe. */
final class BlockBuffer {
    private static final int CONTENT_BYTES = Blocks.PAYLOAD_BYTES - BlockHeader.BYTES;

    /** A batch and the index of the block that follows it. */
    record StoredBatch(Batch batch, int endBlock) {}

    private final ByteWriter content = new ByteWriter();
    private final ByteWriter blocks = new ByteWriter();
    private final BitSet unreadableBlocks = new BitSet();
    private long sequence;
    private String fileName = "";
    private int firstBlock;
    private int endBlock;

    /** Encodes {@code batch} for {@link #writeBlocks} and returns the number of blocks that it needs. */
    int encodeBatch(Batch batch) {
        content.clear();
        batch.encode(content);
        return (content.getLength() + CONTENT_BYTES - 1) / CONTENT_BYTES;
    }

    void writeBlocks(DataFile file, BlockHeader header) {
        blocks.reserve(header.blockCount() * BLOCK_BYTES);
        byte[] array = blocks.getArray();
        for (int i = 0; i < header.blockCount(); i++) {
            int offset = i * BLOCK_BYTES;
            int length = Math.min(CONTENT_BYTES, content.getLength() - i * CONTENT_BYTES);
            header.encode(array, offset);
            System.arraycopy(content.getArray(), i * CONTENT_BYTES, array, offset + BlockHeader.BYTES, length);
            Blocks.writeTrailer(array, offset, BlockHeader.BYTES + length, Blocks.LOG, (long) header.firstBlock() + i);
        }
        file.write((long) header.firstBlock() * BLOCK_BYTES, array, 0, header.blockCount() * BLOCK_BYTES);
    }

    /** Reads the blocks from {@code firstBlock} up to {@code blockLimit} or the end of the file. */
    void readBlocks(Segment segment, int firstBlock, int blockLimit) {
        this.sequence = segment.sequence();
        this.fileName = segment.getName();
        this.firstBlock = firstBlock;
        this.endBlock = (int) Math.min(blockLimit, segment.file().getSize() / BLOCK_BYTES);
        unreadableBlocks.clear();
        if (endBlock > firstBlock) {
            int length = Math.multiplyExact(endBlock - firstBlock, BLOCK_BYTES);
            blocks.reserve(length);
            segment.file()
                    .readOrZero(
                            (long) firstBlock * BLOCK_BYTES,
                            blocks.getArray(),
                            0,
                            length,
                            blockIndex -> unreadableBlocks.set((int) blockIndex));
        }
    }

    /** Returns null if the block is invalid, stale or beyond the range that was read. */
    @Nullable
    BlockHeader decodeHeader(int blockIndex) {
        int offset = getOffset(blockIndex);
        if (blockIndex >= endBlock
                || !Blocks.isValid(blocks.getArray(), offset, Blocks.LOG, blockIndex, fileName)
                || Blocks.getPayloadLength(blocks.getArray(), offset) < BlockHeader.BYTES) {
            return null;
        }
        BlockHeader header = BlockHeader.decode(blocks.getArray(), offset);
        return header.sequence() == sequence ? header : null;
    }

    /** Returns the batch that starts at {@code blockIndex}, or null unless all of its blocks are valid. */
    @Nullable
    StoredBatch decodeBatch(int blockIndex) {
        BlockHeader header = decodeHeader(blockIndex);
        if (header == null || header.firstBlock() != blockIndex) {
            return null;
        }
        content.clear();
        for (int i = 0; i < header.blockCount(); i++) {
            if (i > 0 && !header.equals(decodeHeader(blockIndex + i))) {
                return null;
            }
            int offset = getOffset(blockIndex + i);
            int length = Blocks.getPayloadLength(blocks.getArray(), offset) - BlockHeader.BYTES;
            content.writeRaw(blocks.getArray(), offset + BlockHeader.BYTES, length);
        }
        try {
            Batch batch = Batch.decode(new ByteReader(content.getArray(), 0, content.getLength()));
            return new StoredBatch(batch, blockIndex + header.blockCount());
        } catch (MalformedDataException e) {
            return null;
        }
    }

    /** Returns whether a batch starts after {@code blockIndex}, which proves that the batch there was synced. */
    boolean hasBatchAfter(int blockIndex) {
        for (int i = blockIndex + 1; i < endBlock; i++) {
            BlockHeader header = decodeHeader(i);
            if (header != null && header.firstBlock() > blockIndex) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if the blocks from {@code blockIndex} on look unused: zeros, or those of a recycled segment. */
    boolean hasBatchRemains(int blockIndex) {
        if (blockIndex >= endBlock) {
            return false;
        }
        byte[] array = blocks.getArray();
        int offset = getOffset(blockIndex);
        boolean isCorrupt = !Blocks.isValid(array, offset, Blocks.LOG, blockIndex, fileName)
                && IntStream.range(offset, offset + BLOCK_BYTES).anyMatch(index -> array[index] != 0);
        return isCorrupt || IntStream.range(blockIndex, endBlock).anyMatch(index -> decodeHeader(index) != null);
    }

    /** Returns whether a read error hides all or part of a batch that may start at {@code blockIndex}. */
    boolean isBatchUnreadable(int blockIndex) {
        BlockHeader header = decodeHeader(blockIndex);
        int unreadableIndex = unreadableBlocks.nextSetBit(blockIndex);
        return unreadableIndex >= 0 && unreadableIndex - blockIndex < (header == null ? 1 : header.blockCount());
    }

    private int getOffset(int blockIndex) {
        return (blockIndex - firstBlock) * BLOCK_BYTES;
    }
}
