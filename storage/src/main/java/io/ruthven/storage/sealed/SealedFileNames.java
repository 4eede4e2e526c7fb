package io.ruthven.storage.sealed;

import io.ruthven.storage.file.DataDirectory;
import java.util.List;

/** The layout of a data directory. A file is named by a zero-padded number, so names sort numerically. */
public final class SealedFileNames {
    public static final String CATALOG = "catalog";
    public static final String CHECKPOINTS = "checkpoints";
    public static final String HISTORY = "history";
    public static final String INDEX = "index";

    public static final String FILE_LIST = "file-list";
    public static final List<String> SUBDIRECTORIES = List.of(CATALOG, CHECKPOINTS, HISTORY, INDEX, FILE_LIST);

    /** Names the cluster and the server in the data directory of a shard server. */
    public static final String SHARD_IDENTITY = "shard/identity";

    /** Holds the slice checkpoints of a shard server. */
    public static final String SLICES = "slices";

    /** The name under which a shard server fetches the voters' checkpoint at the start of a migration. */
    public static final String MIGRATION_CHECKPOINT = SLICES + "/migration-checkpoint";

    /** Holds files that are still being written. Its contents are deleted at start-up. */
    public static final String SCRATCH = DataDirectory.SCRATCH;

    private static final int DIGIT_COUNT = 18;

    private SealedFileNames() {}

    public static String formatName(String subdirectory, long number) {
        String digits = Long.toString(number);
        return subdirectory + "/" + "0".repeat(Math.max(0, DIGIT_COUNT - digits.length())) + digits;
    }

    /** Returns whether {@code name} is a result of {@link #formatName} for one of {@link #SUBDIRECTORIES}. */
    public static boolean isSealedName(String name) {
        return parseNumber(name) >= 0 && SUBDIRECTORIES.contains(name.substring(0, Math.max(0, name.indexOf('/'))));
    }

    /** Returns the number in a result of {@link #formatName}, or -1 for any other name. */
    public static long parseNumber(String name) {
        int start = name.indexOf('/') + 1;
        long number = name.length() - start == DIGIT_COUNT ? 0 : -1;
        for (int index = start; index < name.length() && number >= 0; index++) {
            int digit = name.charAt(index) - '0';
            number = (digit >= 0 && digit <= 9) ? 10 * number + digit : -1;
        }
        return number;
    }
}
