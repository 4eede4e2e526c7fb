package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.history.index.KeyHasher;
import io.ruthven.history.index.KeyScanner;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFile;

/** Reads and hashes the keys of sealed segments, from which their index files are rebuilt. */
record SegmentKeyScanner(DataDirectory directory, KeyHasher hasher) implements KeyScanner {
    private static final int MAX_BLOCKS_PER_READ = 256;

    /** A record with a key has a tag, two lengths and at least one byte. */
    private static final int MAX_KEYS_PER_BLOCK = PAYLOAD_BYTES / 4;

    @Override
    public void scanKeys(String name, BlockHandler handler) {
        BlockParser parser = new BlockParser();
        long[] hashes = new long[MAX_KEYS_PER_BLOCK];
        int[] tradeDates = new int[MAX_KEYS_PER_BLOCK];
        try (SealedFile file = SealedFile.open(directory, name)) {
            byte[] buffer = new byte[(int) Math.min(MAX_BLOCKS_PER_READ, file.getBlockCount()) * BLOCK_BYTES];
            for (long firstBlock = 0; firstBlock < file.getBlockCount(); firstBlock += MAX_BLOCKS_PER_READ) {
                int blockCount = (int) Math.min(MAX_BLOCKS_PER_READ, file.getBlockCount() - firstBlock);
                file.getBlockReader().readBlocks(firstBlock, blockCount, buffer, 0);
                for (int i = 0; i < blockCount; i++) {
                    int keyCount = hashKeys(parser.wrap(buffer, i * BLOCK_BYTES), hashes, tradeDates);
                    handler.onBlock(firstBlock + i, hashes, tradeDates, keyCount);
                }
            }
        }
    }

    private int hashKeys(BlockParser parser, long[] hashes, int[] tradeDates) {
        int keyCount = 0;
        for (HistoryRecord record = parser.readNext(); record != null; record = parser.readNext()) {
            if (record.getKeyLength() > 0) {
                hashes[keyCount] = hasher.hashKey(record.getBuffer(), record.getKeyOffset(), record.getKeyLength());
                tradeDates[keyCount++] = record.getTradeDate();
            }
        }
        return keyCount;
    }
}
