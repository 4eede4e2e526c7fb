package io.ruthven.history;

import io.ruthven.state.catalog.StoredFile;
import java.util.Optional;

/** The retained segments that only the host's file list names. Thread-safe. */
@FunctionalInterface
public interface StoredSegments {
    /** Returns the first that ends at or above {@code position}. May block, and throw a {@code CorruptFileException}. */
    Optional<StoredFile> findSegment(long position);

    /** Implements {@link io.ruthven.state.history.FillHistory#getClosedPosition}. Does no I/O. */
    default long getClosedPosition() {
        return 0;
    }
}
