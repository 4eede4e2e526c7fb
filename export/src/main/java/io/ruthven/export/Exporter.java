package io.ruthven.export;

import java.io.IOException;
import java.io.OutputStream;

/** Writes files of rows of one cut, whose instruments it has encoded once. Thread-safe. */
@FunctionalInterface
public interface Exporter {
    /** Writes one whole file, with at most {@code encoderCount} blocks in memory. */
    void writeFile(RowSource rows, int encoderCount, OutputStream output) throws IOException;

    /** Does the same with every processor. */
    default void writeFile(RowSource rows, OutputStream output) throws IOException {
        writeFile(rows, OrderedPipeline.getDefaultEncoderCount(), output);
    }
}
