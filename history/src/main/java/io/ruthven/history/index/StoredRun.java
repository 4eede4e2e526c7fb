package io.ruthven.history.index;

import static io.ruthven.history.index.IndexFileWriter.WORDS_PER_BLOCK;

import io.ruthven.protocol.Bytes;
import io.ruthven.storage.sealed.BlockReader;

/** Locates the sorted entries of one run in an index file. Immutable. */
public final class StoredRun {
    private final long firstBlock;
    private final long firstFileBlock;
    private final int entryCount;
    private final long[] fences;

    /**
     * Describes a run.
     *
     * @param firstBlock the history block with index 0
     * @param fences the first entry of each file block from {@code firstFileBlock} on
     */
    StoredRun(long firstBlock, long firstFileBlock, int entryCount, long[] fences) {
        this.firstBlock = firstBlock;
        this.firstFileBlock = firstFileBlock;
        this.entryCount = entryCount;
        this.fences = fences;
    }

    public long getFirstBlock() {
        return firstBlock;
    }

    /** Returns the history blocks that may hold a key with this hash. Nearly always reads one block into buffer. */
    public long[] findBlocks(long hash, BlockReader indexFile, byte[] buffer) {
        long fingerprint = Entries.getFingerprint(hash);
        Candidates candidates = new Candidates();
        int lastFence = findFence(fingerprint + 1);
        for (int fence = findFence(fingerprint); fence <= lastFence; fence++) {
            indexFile.readBlocks(firstFileBlock + fence, 1, buffer, 0);
            int wordCount = Math.min(WORDS_PER_BLOCK, entryCount - fence * WORDS_PER_BLOCK);
            for (int i = 0; i < wordCount; i++) {
                long entry = Bytes.getLong(buffer, i * Long.BYTES);
                if (Entries.getFingerprint(entry) == fingerprint) {
                    candidates.addBlock(firstBlock + Entries.getBlockIndex(entry));
                }
            }
        }
        return candidates.copyBlocks();
    }

    /** Returns the index of the last fence below {@code fingerprint}, or 0. Earlier blocks hold only lower ones. */
    int findFence(long fingerprint) {
        int low = 0;
        int high = fences.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (Entries.getFingerprint(fences[middle]) < fingerprint) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    long getFirstFileBlock() {
        return firstFileBlock;
    }

    int getEntryCount() {
        return entryCount;
    }
}
