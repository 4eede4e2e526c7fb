package io.ruthven.server.store;

import io.ruthven.protocol.ByteReader;
import io.ruthven.state.catalog.CatalogEntry;
import io.ruthven.state.catalog.CatalogTable;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.BlockReader;
import io.ruthven.storage.sealed.Blocks;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a catalog file: a sealed file whose blocks form an immutable B+ tree. A block is a level byte and entries in key
 * order. An entry above the leaves holds the last key of a child and its block index. A child precedes its parent, so
 * the leaves are in key order and the root is last. Thread-safe; it keeps no handle, so a repair can replace the file.
 */
final class CatalogFile implements CatalogTable {
    static final int LEAF_LEVEL = 0;

    private static final int MAX_CACHED_BLOCK_COUNT = 256;
    private static final int READ_AHEAD_BLOCK_COUNT = 16;

    private record Block(int level, List<CatalogEntry> entries) {
        static Block decode(byte[] buffer, int offset) {
            ByteReader reader = new ByteReader(buffer, offset, Blocks.getPayloadLength(buffer, offset));
            Block block = new Block(reader.readUnsignedByte(), new ArrayList<>());
            while (reader.hasRemaining()) {
                block.entries.add(CatalogEntry.decode(reader));
            }
            return block;
        }
    }

    private final DataDirectory directory;
    private final SealedFileInfo info;
    private final Consumer<String> corruptionListener;
    private final long blockCount;

    /** The blocks that lookups have read, the least recently used first. */
    private final Map<Long, Block> cache = Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Block> eldest) {
            return size() > MAX_CACHED_BLOCK_COUNT;
        }
    });

    /** Blocks to read the footer. */
    CatalogFile(DataDirectory directory, String name, Consumer<String> corruptionListener) {
        this.directory = directory;
        this.corruptionListener = corruptionListener;
        try (SealedFile file = SealedFile.open(directory, name)) {
            info = file.getInfo();
            blockCount = file.getBlockCount();
        }
    }

    @Override
    public Iterator<CatalogEntry> scanFrom(byte[] firstKey) {
        long blockIndex = blockCount - 1;
        while (true) {
            Block block = getBlock(blockIndex);
            int index = CatalogEntry.findCeilingIndex(block.entries, firstKey);
            if (index == block.entries.size()) {
                return Collections.emptyIterator();
            }
            if (block.level == LEAF_LEVEL) {
                return new LeafIterator(block.entries.listIterator(index), blockIndex + 1);
            }
            blockIndex = new ByteReader(block.entries.get(index).value()).readVarLong();
        }
    }

    /** Reads outside the cache's lock, so that a listing never makes apply wait. */
    private Block getBlock(long blockIndex) {
        Block block = cache.get(blockIndex);
        if (block == null) {
            block = readBlocks(blockIndex, 1).get(0);
            cache.put(blockIndex, block);
        }
        return block;
    }

    private List<Block> readBlocks(long firstBlockIndex, int count) {
        byte[] buffer = new byte[count * DataFile.BLOCK_BYTES];
        try (BlockReader reader = new BlockReader(directory, info.name())) {
            reader.readBlocks(firstBlockIndex, count, buffer, 0);
        } catch (CorruptFileException e) {
            corruptionListener.accept(info.name());
            throw e;
        }
        return IntStream.range(0, count)
                .mapToObj(index -> Block.decode(buffer, index * DataFile.BLOCK_BYTES))
                .toList();
    }

    private final class LeafIterator implements Iterator<CatalogEntry> {
        private Iterator<CatalogEntry> entries;
        private long nextBlockIndex;
        /** A lookup at the end of a leaf continues in the next, so that goes through the cache. */
        private boolean isScan;

        LeafIterator(Iterator<CatalogEntry> entries, long nextBlockIndex) {
            this.entries = entries;
            this.nextBlockIndex = nextBlockIndex;
        }

        @Override
        public boolean hasNext() {
            while (!entries.hasNext() && nextBlockIndex < blockCount) {
                int count = isScan ? (int) Math.min(READ_AHEAD_BLOCK_COUNT, blockCount - nextBlockIndex) : 1;
                entries = (isScan ? readBlocks(nextBlockIndex, count) : List.of(getBlock(nextBlockIndex)))
                        .stream()
                                .filter(block -> block.level == LEAF_LEVEL)
                                .flatMap(block -> block.entries.stream())
                                .iterator();
                nextBlockIndex += count;
                isScan |= entries.hasNext();
            }
            return entries.hasNext();
        }

        @Override
        public CatalogEntry next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return entries.next();
        }
    }
}
