package io.ruthven.history.index;

import io.ruthven.storage.sealed.BlockReader;

/** Locates the sorted entries of one run in an index file. Immutable. */
public final class StoredRun {
    /** The entries from {@code firstIndex}, which has {@code firstFingerprint}, up to {@code endIndex}. */
    record EntryRange(int firstIndex, int endIndex, long firstFingerprint) {}

    private final long firstBlock;
    private final Column fingerprints;
    private final long[] fences;

    /**
     * Describes a run.
     *
     * @param firstBlock the history block with index 0
     * @param fingerprints the low bytes of each fingerprint. The column of the block fields follows it
     * @param fences the first entry of each file block of {@code fingerprints}
     */
    StoredRun(long firstBlock, Column fingerprints, long[] fences) {
        this.firstBlock = firstBlock;
        this.fingerprints = fingerprints;
        this.fences = fences;
    }

    public long getFirstBlock() {
        return firstBlock;
    }

    /** Returns the history blocks that may hold a key with this hash. Nearly always reads two blocks into buffer. */
    public long[] findBlocks(long hash, BlockReader indexFile, byte[] buffer) {
        long fingerprint = Entries.getFingerprint(hash);
        Candidates candidates = new Candidates();
        EntryRange range = findEntries(fingerprint, fingerprint + 1);
        ColumnReader.Buffer block = new ColumnReader.Buffer(buffer, 0, 1);
        ColumnReader reader =
                new ColumnReader(indexFile::readBlocks, fingerprints, range.firstIndex, range.endIndex, block);
        long current = range.firstFingerprint;
        int matchCount = 0;
        int endIndex = range.firstIndex;
        for (; endIndex < range.endIndex; endIndex++) {
            current = reader.readAscendingValue(current);
            if (current > fingerprint) {
                break;
            }
            matchCount += current == fingerprint ? 1 : 0;
        }
        reader = new ColumnReader(indexFile::readBlocks, getBlockFields(), endIndex - matchCount, endIndex, block);
        for (int i = 0; i < matchCount; i++) {
            candidates.addBlock(firstBlock + Entries.getBlockIndex(reader.readValue()));
        }
        return candidates.copyBlocks();
    }

    /** Returns the entries of the file blocks that overlap a range of fingerprints. The run must have an entry. */
    EntryRange findEntries(long firstFingerprint, long endFingerprint) {
        int valuesPerBlock = fingerprints.getValuesPerBlock();
        int fence = findFence(firstFingerprint);
        int endIndex = Math.min(getEntryCount(), (findFence(endFingerprint) + 1) * valuesPerBlock);
        return new EntryRange(fence * valuesPerBlock, endIndex, Entries.getFingerprint(fences[fence]));
    }

    /** Returns the index of the last fence below {@code fingerprint}, or 0. Earlier blocks hold only lower ones. */
    private int findFence(long fingerprint) {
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

    Column getFingerprints() {
        return fingerprints;
    }

    Column getBlockFields() {
        return locateBlockFields(fingerprints);
    }

    static Column locateBlockFields(Column fingerprints) {
        return fingerprints.locateNext(fingerprints.valueCount(), Entries.BLOCK_FIELD_BYTES);
    }

    int getEntryCount() {
        return fingerprints.valueCount();
    }
}
