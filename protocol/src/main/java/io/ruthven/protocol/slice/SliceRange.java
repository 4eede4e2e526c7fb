package io.ruthven.protocol.slice;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The slices from {@code first} to {@code last}, inclusive and counted from 0. */
public record SliceRange(int first, int last) {
    private static final Pattern PATTERN = Pattern.compile("([0-9]{1,9})(?:-([0-9]{1,9}))?");

    public SliceRange {
        if (first < 0 || last < first || last >= Slices.BUCKET_COUNT) {
            throw new IllegalArgumentException(
                    "slices " + first + "-" + last + " must ascend within 0-" + (Slices.BUCKET_COUNT - 1));
        }
    }

    /** Parses {@code FIRST-LAST}, or one slice. */
    public static SliceRange parse(String text) {
        Matcher matcher = PATTERN.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a slice or a range of slices, such as 0-63");
        }
        int first = Integer.parseInt(matcher.group(1));
        return new SliceRange(first, matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2)));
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
