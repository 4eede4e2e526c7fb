package io.ruthven.state.history;

/** Compares keys with all but the newest of a history, on one thread other than its owner. */
public final class KeyProber {
    private final FillHistory history;
    private final KeyFilter oldKeys;

    public KeyProber(FillHistory history) {
        this.history = history;
        this.oldKeys = history.createOldKeyFilter();
    }

    /**
     * Stores in {@code mayBeOld} whether each of the first {@code count} hashes may be that of an old key. Returns a
     * filter, for the owner, that covers every key with which they were not compared.
     */
    public KeyFilter probeKeys(long[] hashes, int count, boolean[] mayBeOld) {
        // Before the probes: a memtable that freezes between the two steps would otherwise escape both filters.
        KeyFilter uncheckedKeys = history.getNewKeyFilter();
        if (count > 1) {
            oldKeys.prefetch(hashes, count);
        }
        for (int index = 0; index < count; index++) {
            mayBeOld[index] = oldKeys.mayContain(hashes[index]);
        }
        return uncheckedKeys;
    }
}
