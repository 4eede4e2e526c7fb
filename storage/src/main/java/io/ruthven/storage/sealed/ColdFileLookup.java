package io.ruthven.storage.sealed;

import org.jspecify.annotations.Nullable;

/** The cold files of a {@link VerifiedDirectory}, which are too many to hold in memory. Thread-safe. */
public interface ColdFileLookup {
    /** Does no I/O, so it may also accept a file that has been deleted. */
    boolean isColdFile(String name);

    /** Returns null unless the file is cold and retained. May block, and throw a {@code CorruptFileException}. */
    @Nullable
    SealedFileInfo findFile(String name);
}
