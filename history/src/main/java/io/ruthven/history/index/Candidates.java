package io.ruthven.history.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A reusable list of the blocks that may hold a key, and of the runs whose index file names further such blocks. */
public final class Candidates {
    private final List<StoredRun> runs = new ArrayList<>();
    private long[] blocks = new long[4];
    private int blockCount;
    private boolean isEmpty = true;

    public boolean isEmpty() {
        return isEmpty;
    }

    public int getBlockCount() {
        return blockCount;
    }

    public long getBlock(int index) {
        return blocks[index];
    }

    public long[] copyBlocks() {
        return Arrays.copyOf(blocks, blockCount);
    }

    /** Returns a list that is valid until this instance is reused. */
    public List<StoredRun> getRuns() {
        return runs;
    }

    void clear() {
        if (!isEmpty) {
            blockCount = 0;
            runs.clear();
            isEmpty = true;
        }
    }

    void addBlock(long block) {
        if (blockCount == blocks.length) {
            blocks = Arrays.copyOf(blocks, 2 * blockCount);
        }
        blocks[blockCount++] = block;
        isEmpty = false;
    }

    void addRun(StoredRun run) {
        if (!runs.contains(run)) {
            runs.add(run);
        }
        isEmpty = false;
    }
}
