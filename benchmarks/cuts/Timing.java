import java.util.stream.DoubleStream;

/** The wall time of repeated runs, in milliseconds. */
record Timing(double min, double median, double max) {
    static Timing measureRuns(int warmUpCount, int runCount, Runnable action) {
        double[] sorted = DoubleStream.generate(() -> measureRun(action))
                .skip(warmUpCount)
                .limit(runCount)
                .sorted()
                .toArray();
        return new Timing(sorted[0], sorted[runCount / 2], sorted[runCount - 1]);
    }

    static double measureRun(Runnable action) {
        long startNs = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNs) / 1e6;
    }

    @Override
    public String toString() {
        return "%.2f ms (%.2f to %.2f)".formatted(median, min, max);
    }
}
