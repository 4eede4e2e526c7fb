package io.ruthven.tables.publish;

import io.ruthven.export.CutDescription;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/** Where cuts are published. Several processes may write the slices of one cut, and every step may be repeated. */
public interface Destination extends Closeable {
    /** Writes slices of one cut, which readers do not see yet. */
    interface SliceWriter {
        /** {@code slice} holds one slice. Thread-safe. */
        void writeSlice(Cut slice, int encoderCount) throws IOException;

        /** Records that each of {@code slices} has been written. */
        default void finishSlices(SliceRange slices) throws IOException {}
    }

    /** Returns the number of slices to write at once. */
    int getParallelism();

    /** Returns a writer for the cut of which {@code part} holds any slices, or nothing if that cut is published already. */
    Optional<SliceWriter> startCut(Cut part) throws IOException;

    /** Checks that each slice of the cut at {@code position} is stored once, and makes the cut visible. */
    CutDescription commitCut(long position) throws IOException;

    /** Deletes what {@link Publications#selectExpiredPositions} selects. */
    void deleteOldCuts(CutDescription current, int keptCount) throws IOException;
}
