package io.ruthven.eod;

import java.io.IOException;
import java.util.Set;

/** Copies the output directory to its durable storage, if that is elsewhere. The job calls it between ordered steps. */
@FunctionalInterface
public interface DirectorySync {
    DirectorySync NONE = () -> {};

    /** A copy writes these files after all others, and deletes files last. A run can then resume from any part of it. */
    Set<String> MANIFEST_NAMES = Set.of(Extract.MANIFEST_NAME, Extract.INCOMPLETE_MANIFEST_NAME);

    void syncDirectory() throws IOException;
}
