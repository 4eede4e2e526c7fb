package io.ruthven.protocol.slice;

/** The slices from {@code first} to {@code last}, inclusive and counted from 0. */
public record SliceRange(int first, int last) {
    public SliceRange {
        if (first < 0 || last < first || last >= Slices.BUCKET_COUNT) {
            throw new IllegalArgumentException(
                    "slices " + first + "-" + last + " must ascend within 0-" + (Slices.BUCKET_COUNT - 1));
        }
    }

    public static SliceRange ofAll(int sliceCount) {
        return new SliceRange(0, sliceCount - 1);
    }

    /** Returns the slices of one of {@code workerCount} workers that divide all slices evenly. */
    public static SliceRange ofWorker(int workerIndex, int workerCount, int sliceCount) {
        if (workerCount > sliceCount) {
            throw new IllegalArgumentException(
                    "worker count " + workerCount + " exceeds the slice count " + sliceCount);
        }
        return new SliceRange(workerIndex * sliceCount / workerCount, (workerIndex + 1) * sliceCount / workerCount - 1);
    }

    public int getCount() {
        return last - first + 1;
    }

    public boolean containsSlice(int slice) {
        return slice >= first && slice <= last;
    }

    @Override
    public String toString() {
        return first + "-" + last;
    }
}
