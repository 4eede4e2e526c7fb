package io.ruthven.rows.read;

import io.ruthven.protocol.ByteWriter;

/** Produces the entries of an answer in ID order. Not thread-safe. */
@FunctionalInterface
public interface EntryEncoder {
    /** Appends the next entry, or returns false after the last. */
    boolean writeNextEntry(ByteWriter writer);

    /** Returns whether the entries so far have passed an account of the selected desk. */
    default boolean hasDeskAccount() {
        return false;
    }
}
