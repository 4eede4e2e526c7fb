package io.ruthven.history.index;

import java.util.function.IntSupplier;

/** Feeds the ascending {@link Entries} of one run to successive slices. Zeros among them are gaps. */
final class RunCursor {
    private final int[] pointersByBlock;
    private final long[] entries;
    private final IntSupplier refiller;
    private int index;
    private int endIndex;

    /**
     * Starts with the first {@code count} entries. After those, {@code refiller} stores further ones at
     * index 0 and returns their count, which is 0 at the end.
     *
     * @param pointersByBlock from {@link PointerMap#translateBlocks}
     */
    RunCursor(int[] pointersByBlock, long[] entries, int count, IntSupplier refiller) {
        this.pointersByBlock = pointersByBlock;
        this.entries = entries;
        this.refiller = refiller;
        this.endIndex = count;
    }

    /** Consumes the entries up to the end of {@code slice}, and skips those before its start. */
    void drainInto(Slice slice) {
        long firstFingerprint = slice.getFirstFingerprint();
        long lastFingerprint = slice.getLastFingerprint();
        int maxBlockIndex = pointersByBlock.length - 1;
        do {
            for (int i = index; i < endIndex; i++) {
                long entry = entries[i];
                long fingerprint = Entries.getFingerprint(entry);
                if (fingerprint > lastFingerprint) {
                    index = i;
                    return;
                }
                if (entry != 0 && fingerprint >= firstFingerprint) {
                    slice.addEntry(fingerprint, pointersByBlock[Math.min(Entries.getBlockIndex(entry), maxBlockIndex)]);
                }
            }
            index = 0;
            endIndex = refiller.getAsInt();
        } while (endIndex > 0);
    }
}
