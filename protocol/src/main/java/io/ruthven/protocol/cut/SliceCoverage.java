package io.ruthven.protocol.cut;

import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.util.BitSet;

/** Checks that the results of several workers cover one cut, and each of its slices exactly once. Thread-safe. */
public final class SliceCoverage {
    private final BitSet coveredSlices = new BitSet();
    private String checksum = "";
    private int sliceCount;

    /** Records the slices that {@code cut} holds; see {@link #addSlices}. */
    public void addCut(Cut cut) {
        addSlices(cut.getChecksum(), cut.getSliceCount(), cut.getSlices());
    }

    /**
     * Records what one worker reports of its cut.
     *
     * @throws IllegalArgumentException with no effect, if an earlier call named another cut or one of {@code slices}
     */
    public synchronized void addSlices(String cutChecksum, int cutSliceCount, SliceRange slices) {
        if (!Slices.isValidCount(cutSliceCount) || slices.last() >= cutSliceCount) {
            throw new IllegalArgumentException("a cut of " + cutSliceCount + " slices cannot have slices " + slices);
        }
        if (sliceCount > 0 && !(cutChecksum.equals(checksum) && cutSliceCount == sliceCount)) {
            throw new IllegalArgumentException("slices " + slices + " of " + cutSliceCount + " belong to cut "
                    + cutChecksum + ", but the earlier ones to cut " + checksum + " of " + sliceCount + " slices");
        }
        int repeatedSlice = coveredSlices.nextSetBit(slices.first());
        if (slices.containsSlice(repeatedSlice)) {
            throw new IllegalArgumentException("slice " + repeatedSlice + " of cut " + checksum + " occurs twice");
        }
        checksum = cutChecksum;
        sliceCount = cutSliceCount;
        coveredSlices.set(slices.first(), slices.last() + 1);
    }

    /**
     * Returns the cut's checksum.
     *
     * @throws IllegalStateException if a slice is missing
     */
    public synchronized String requireComplete() {
        if (sliceCount == 0) {
            throw new IllegalStateException("no slice of the cut is present");
        }
        int first = coveredSlices.nextClearBit(0);
        if (first < sliceCount) {
            int end = coveredSlices.nextSetBit(first);
            throw new IllegalStateException("slices " + new SliceRange(first, (end < 0 ? sliceCount : end) - 1)
                    + " of cut " + checksum + " are missing");
        }
        return checksum;
    }
}
