package io.ruthven.export;

/** Divides the processors and a quarter of the heap among files that are written at once, each by its own thread. */
public record Parallelism(int threadCount, int encoderCount) {
    /** The buffers of an encoder take up to 12 MiB. */
    private static final int HEAP_BYTES_PER_ENCODER = 48 << 20;

    /** {@code encoderCount} is that of each thread. */
    public static Parallelism ofThreads(int maxThreadCount) {
        int maxEncoderCount = (int) Math.max(2, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENCODER);
        int threadCount = Math.max(1, Math.min(maxThreadCount, maxEncoderCount / 2));
        return new Parallelism(
                threadCount,
                Math.max(2, Math.min(maxEncoderCount, OrderedPipeline.getDefaultEncoderCount()) / threadCount));
    }

    public static Parallelism ofFiles(int fileCount) {
        return ofThreads(Math.min(fileCount, Runtime.getRuntime().availableProcessors()));
    }
}
