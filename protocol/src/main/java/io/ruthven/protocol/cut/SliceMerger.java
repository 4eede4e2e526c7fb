package io.ruthven.protocol.cut;

import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Decodes the rows of several slices in key order. No account is in two slices, so it compares once per account. */
final class SliceMerger {
    private static final int READER_BITS = Integer.numberOfTrailingZeros(Slices.BUCKET_COUNT);

    private final SliceReader[] readers;

    /**
     * A tournament tree. The second half has each reader's next account above its index, and node N the lower of nodes 2N
     * and 2N + 1. Unlike a heap, it is updated without a branch that depends on the data.
     */
    private final long[] tree;

    /** One of the seek methods must be called first. */
    SliceMerger(CutContents cut, SliceRange slices) {
        readers = IntStream.rangeClosed(slices.first(), slices.last())
                .mapToObj(slice -> new SliceReader(cut.listParts(PieceSection.ROWS, slice), slice, cut.getSliceCount()))
                .toArray(SliceReader[]::new);
        tree = new long[2 * readers.length];
    }

    /** Moves before the first row whose account is {@code accountId} or higher, and returns the number of earlier rows. */
    long seekAccount(long accountId) {
        RowBatch scratchRows = new RowBatch();
        for (SliceReader reader : readers) {
            reader.seekAccount(accountId, scratchRows);
        }
        buildTree();
        return Arrays.stream(readers).mapToLong(SliceReader::getRowIndex).sum();
    }

    long[] saveState() {
        long[] state = new long[readers.length * SliceReader.STATE_LENGTH];
        for (int index = 0; index < readers.length; index++) {
            readers[index].saveState(state, index * SliceReader.STATE_LENGTH);
        }
        return state;
    }

    void seekState(long[] state) {
        for (int index = 0; index < readers.length; index++) {
            readers[index].restoreState(state, index * SliceReader.STATE_LENGTH);
        }
        buildTree();
    }

    /** Replaces the contents of {@code rows} with up to {@code maxRowCount} next rows of accounts below {@code endAccount}. */
    void readRows(RowBatch rows, int maxRowCount, long endAccount) {
        rows.clear();
        while (rows.getRowCount() < maxRowCount && tree[1] >>> READER_BITS < endAccount) {
            int index = (int) tree[1] & (Slices.BUCKET_COUNT - 1);
            readers[index].readAccount(rows, maxRowCount);
            long lowest = getLeaf(index);
            int node = readers.length + index;
            for (; node > 1; node >>= 1) {
                tree[node] = lowest;
                long difference = tree[node ^ 1] - lowest;
                lowest += difference & (difference >> 63);
            }
            tree[node] = lowest;
        }
    }

    private long getLeaf(int index) {
        return readers[index].getNextAccount() << READER_BITS | index;
    }

    private void buildTree() {
        for (int node = tree.length - 1; node > 0; node--) {
            tree[node] = node >= readers.length
                    ? getLeaf(node - readers.length)
                    : Math.min(tree[2 * node], tree[2 * node + 1]);
        }
    }
}
