package io.ruthven.server.store;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.catalog.CatalogEntry;
import io.ruthven.storage.sealed.Blocks;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Writes the blocks of a {@link CatalogFile} in one pass. It holds one open block for each level of the tree. */
final class CatalogFileWriter {
    private static final class OpenBlock {
        final ByteWriter payload = new ByteWriter();
        byte[] lastKey = {};
    }

    private final SealedFileWriter file;
    private final List<OpenBlock> openBlocks = new ArrayList<>();

    CatalogFileWriter(SealedFileWriter file) {
        this.file = file;
        addLevel();
    }

    void writeEntries(Iterator<CatalogEntry> sortedEntries) {
        sortedEntries.forEachRemaining(entry -> addEntry(CatalogFile.LEAF_LEVEL, entry));
        for (int level = 0; level < openBlocks.size() - 1; level++) {
            closeBlock(level);
        }
        appendBlock(openBlocks.get(openBlocks.size() - 1));
    }

    private void addEntry(int level, CatalogEntry entry) {
        if (level == openBlocks.size()) {
            addLevel();
        }
        OpenBlock block = openBlocks.get(level);
        int previousLength = block.payload.getLength();
        entry.encode(block.payload);
        if (block.payload.getLength() > Blocks.PAYLOAD_BYTES) {
            block.payload.setLength(previousLength);
            closeBlock(level);
            entry.encode(block.payload);
        }
        block.lastKey = entry.key();
    }

    private void addLevel() {
        OpenBlock block = new OpenBlock();
        block.payload.writeByte(openBlocks.size());
        openBlocks.add(block);
    }

    private void closeBlock(int level) {
        OpenBlock block = openBlocks.get(level);
        byte[] blockIndex = new ByteWriter().writeVarLong(file.getBlockCount()).toByteArray();
        appendBlock(block);
        addEntry(level + 1, new CatalogEntry(block.lastKey, blockIndex));
    }

    private void appendBlock(OpenBlock block) {
        file.appendBlock(block.payload.getArray(), 0, block.payload.getLength());
        block.payload.setLength(Byte.BYTES);
    }
}
