package io.ruthven.shard.file;

import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Moves aside the slice files of a stopped shard server that a rolled-back log lacks. Its methods block. */
public final class SliceRewind {
    /** Nothing reads or deletes the files there. */
    public static final String SUBDIRECTORY = "rewound";

    private SliceRewind() {}

    /** Returns the new names. {@code probe} returns a status that has probed the given position. */
    public static List<String> moveForeignFiles(DataDirectory directory, Function<Long, SliceStatus> probe) {
        Map<Long, SliceStatus> statuses = new HashMap<>();
        List<String> movedNames = new ArrayList<>();
        for (SliceFileName name : SliceFileName.listNames(directory)) {
            if (name.isForeign(statuses.computeIfAbsent(name.position(), probe))) {
                String target = SUBDIRECTORY + name.toString().substring(SealedFileNames.SLICES.length());
                directory.renameFile(name.toString(), target);
                movedNames.add(target);
            }
        }
        return movedNames;
    }
}
