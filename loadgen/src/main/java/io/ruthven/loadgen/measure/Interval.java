package io.ruthven.loadgen.measure;

import java.time.Duration;

/** A half-open range of {@link System#nanoTime} values. */
public record Interval(long startNs, long endNs) {
    public static Interval of(long startNs, Duration duration) {
        return new Interval(startNs, startNs + duration.toNanos());
    }

    public static Interval since(long startNs) {
        return new Interval(startNs, System.nanoTime());
    }

    public long getDurationNs() {
        return endNs - startNs;
    }

    public double getSeconds() {
        return getDurationNs() / 1e9;
    }

    /** Returns the time at {@code fraction} of this interval. */
    public long interpolateNs(double fraction) {
        return startNs + (long) (fraction * getDurationNs());
    }

    public boolean contains(long timeNs) {
        return startNs <= timeNs && timeNs < endNs;
    }

    public boolean overlaps(Interval other) {
        return startNs < other.endNs && other.startNs < endNs;
    }
}
