package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;

/**
 * Random access to the data blocks of a sealed file, or to the flushed blocks of a scratch file; it stays valid when
 * that file is sealed. Thread-safe.
 */
public final class BlockReader implements AutoCloseable {
    private final DataFile file;
    private final String name;

    public BlockReader(DataDirectory directory, String name) {
        this(directory.openFile(name), name);
    }

    BlockReader(DataFile file, String name) {
        this.file = file;
        this.name = name;
    }

    /**
     * Reads and verifies whole blocks. The payload of the i-th starts at {@code offset + i * BLOCK_BYTES}; {@link
     * Blocks#getPayloadLength} gives its length.
     *
     * @throws io.ruthven.storage.file.CorruptFileException if a block is missing or invalid
     */
    public void readBlocks(long firstBlockIndex, int blockCount, byte[] target, int offset) {
        file.read(firstBlockIndex * BLOCK_BYTES, target, offset, blockCount * BLOCK_BYTES);
        for (int i = 0; i < blockCount; i++) {
            Blocks.verifyBlock(target, offset + i * BLOCK_BYTES, Blocks.DATA, firstBlockIndex + i, name);
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
