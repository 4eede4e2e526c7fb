package io.ruthven.history.index;

import java.util.Arrays;

/** A reusable list of the blocks whose index entries match a fingerprint. */
public final class Candidates {
    private long[] blocks = new long[4];
    private int count;

    public int getCount() {
        return count;
    }

    public long getBlock(int index) {
        return blocks[index];
    }

    public long[] toArray() {
        return Arrays.copyOf(blocks, count);
    }

    void clear() {
        count = 0;
    }

    void addBlock(long block) {
        if (count == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * count);
        }
        blocks[count++] = block;
    }
}
