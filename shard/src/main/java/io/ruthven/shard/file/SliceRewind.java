package io.ruthven.shard.file;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Moves aside the slice files of a stopped shard server that a rolled-back log lacks. Its methods block. */
public final class SliceRewind {
    /** Nothing reads or deletes the files there. */
    public static final String SUBDIRECTORY = "rewound";

    private SliceRewind() {}

    /** Returns the new names. {@code findTerm} returns the term of the log at a position, or 0 beyond its end. */
    public static List<String> moveForeignFiles(DataDirectory directory, LongUnaryOperator findTerm) {
        Map<Long, Long> terms = new HashMap<>();
        List<String> movedNames = new ArrayList<>();
        for (SliceFileName name : SliceFileName.listNames(directory)) {
            if (terms.computeIfAbsent(name.position(), findTerm::applyAsLong) != name.term()) {
                String target = SUBDIRECTORY + name.toString().substring(SealedFileNames.SLICES.length());
                directory.renameFile(name.toString(), target);
                movedNames.add(target);
            }
        }
        return movedNames;
    }
}
