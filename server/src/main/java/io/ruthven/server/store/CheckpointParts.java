package io.ruthven.server.store;

import io.ruthven.rows.slice.CheckpointSplitter;
import io.ruthven.state.StateSnapshot;
import java.io.IOException;
import java.io.InputStream;

/** Reads the parts of a voter's checkpoint file that a shard server needs in a migration. Each input is at the start of the file. */
public final class CheckpointParts {
    private CheckpointParts() {}

    /** Does {@link StateSnapshot#readSplitter}. */
    public static CheckpointSplitter readSplitter(InputStream input, int sliceCount) throws IOException {
        CheckpointFiles.readHeader(input);
        return StateSnapshot.readSplitter(input, sliceCount);
    }

    public static void skipToRows(InputStream input) throws IOException {
        CheckpointFiles.readHeader(input);
        StateSnapshot.skipToRows(input);
    }
}
