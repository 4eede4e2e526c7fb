package io.ruthven.export;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutSection;

/** Divides the processors and a quarter of the heap among files that are written at once, each by its own thread. */
public record Parallelism(int threadCount, int encoderCount) {
    private static final int BUFFER_BYTES_PER_ENCODER = 12 << 20;

    /** A Parquet encoder has two arrays of integers for each column of the instruments. */
    private static final int ENCODER_BYTES_PER_INSTRUMENT = 40;

    /** {@code encoderCount} is that of each thread. Each of {@code exporterCount} exporters of {@code cut} keeps its idle encoders. */
    public static Parallelism ofThreads(int maxThreadCount, Cut cut, int exporterCount) {
        long instrumentCount = cut.getHeader().getEntryCount(CutSection.INSTRUMENTS);
        long encoderBytes = exporterCount * (BUFFER_BYTES_PER_ENCODER + ENCODER_BYTES_PER_INSTRUMENT * instrumentCount);
        int maxEncoderCount = (int) Math.max(2, Runtime.getRuntime().maxMemory() / 4 / encoderBytes);
        int threadCount = Math.max(1, Math.min(maxThreadCount, maxEncoderCount / 2));
        return new Parallelism(
                threadCount,
                Math.max(2, Math.min(maxEncoderCount, OrderedPipeline.getDefaultEncoderCount()) / threadCount));
    }

    public static Parallelism ofFiles(int fileCount, Cut cut, int exporterCount) {
        return ofThreads(Math.min(fileCount, Runtime.getRuntime().availableProcessors()), cut, exporterCount);
    }
}
