package io.ruthven.cli.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;

/** The public data sets in the directory {@code RUTHVEN_TEST_DATA}, which are not part of the repository. */
public final class SharedData {
    private SharedData() {}

    /** Returns the directory of a data set, or skips the calling test if the variable is not set. */
    public static Path getDirectory(String dataSetName) {
        String root = System.getenv("RUTHVEN_TEST_DATA");
        assumeTrue(root != null && !root.isEmpty(), "RUTHVEN_TEST_DATA is not set");
        return Path.of(root, dataSetName);
    }
}
