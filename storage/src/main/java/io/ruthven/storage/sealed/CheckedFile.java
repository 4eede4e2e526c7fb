package io.ruthven.storage.sealed;

import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import java.util.Arrays;

/** A handle whose reads fail for a block that is not the expected one. The caller still verifies each block's own checksum. */
record CheckedFile(DataFile file, String name, Expectation expectation) implements DataFile {
    /** Knows which blocks belong in one file. Thread-safe. */
    interface Expectation {
        boolean matchesBlock(int blockIndex, byte[] buffer, int offset);

        default void recordBlock(int blockIndex, byte[] buffer, int offset) {
            throw new UnsupportedOperationException("a sealed file is immutable");
        }
    }

    /** The blocks of a sealed file. Its footer starts with the file's checksum. */
    record SealedBlocks(SealedFileInfo info, BlockChecksums table) implements Expectation {
        @Override
        public boolean matchesBlock(int blockIndex, byte[] buffer, int offset) {
            return blockIndex < info.getBlockCount()
                    ? Blocks.getChecksum(buffer, offset) == table.getChecksum(blockIndex)
                    : Bytes.getLong(buffer, offset) == info.checksum();
        }
    }

    /** The blocks that this process has written to a scratch file. */
    static final class WrittenBlocks implements Expectation {
        private int[] checksums = new int[16];
        private int blockCount;

        @Override
        public synchronized boolean matchesBlock(int blockIndex, byte[] buffer, int offset) {
            return blockIndex < blockCount && checksums[blockIndex] == Blocks.getChecksum(buffer, offset);
        }

        @Override
        public synchronized void recordBlock(int blockIndex, byte[] buffer, int offset) {
            if (blockIndex >= checksums.length) {
                checksums = Arrays.copyOf(checksums, 2 * blockIndex);
            }
            checksums[blockIndex] = Blocks.getChecksum(buffer, offset);
            blockCount = Math.max(blockCount, blockIndex + 1);
        }

        /** Requires that the last block is the footer. */
        synchronized BlockChecksums toTable() {
            return new BlockChecksums(Arrays.copyOf(checksums, blockCount - 1));
        }
    }

    @Override
    public void read(long fileOffset, byte[] target, int offset, int length) {
        file.read(fileOffset, target, offset, length);
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            int blockIndex = (int) ((fileOffset + done) / BLOCK_BYTES);
            if (!expectation.matchesBlock(blockIndex, target, offset + done)) {
                throw new CorruptFileException(name, "has other contents than expected in block " + blockIndex);
            }
        }
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        for (int done = 0; done < length; done += BLOCK_BYTES) {
            expectation.recordBlock((int) ((fileOffset + done) / BLOCK_BYTES), source, offset + done);
        }
        file.write(fileOffset, source, offset, length);
    }

    @Override
    public long getSize() {
        return file.getSize();
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void truncate(long size) {
        file.truncate(size);
    }

    @Override
    public void close() {
        file.close();
    }
}
