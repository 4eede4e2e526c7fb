package io.ruthven.state.booking;

import io.ruthven.state.history.KeyFilter;

/** What a {@link RepeatScreen} found out about each command of a run. */
public final class ScreenedRun {
    /** Covers the keys with which the fills have not been compared. */
    final KeyFilter uncheckedKeys;

    final boolean[] isNewFill;
    final long[] hashes;
    final int[] endOffsets;

    ScreenedRun(KeyFilter uncheckedKeys, int commandCount) {
        this.uncheckedKeys = uncheckedKeys;
        isNewFill = new boolean[commandCount];
        hashes = new long[commandCount];
        endOffsets = new int[commandCount];
    }

    /** Runs on the sequencer. */
    boolean mayRepeat(int commandIndex) {
        return !isNewFill[commandIndex] || uncheckedKeys.mayContain(hashes[commandIndex]);
    }
}
