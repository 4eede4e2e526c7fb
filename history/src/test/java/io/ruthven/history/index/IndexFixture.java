package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.SeededScheduler;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.BlockReader;
import java.util.Arrays;

/** An index with one open index file in memory. */
final class IndexFixture {
    private static final String FILE_NAME = "scratch/index";

    final SeededScheduler scheduler = new SeededScheduler(1);
    final FingerprintIndex index;
    private final MemoryDirectory directory = new MemoryDirectory(1);

    IndexFixture(IndexSettings settings) {
        IndexFileWriter file = new IndexFileWriter(directory, FILE_NAME, IoPacer.UNPACED, 0);
        index = new FingerprintIndex(
                settings,
                scheduler.createExecutor(),
                scheduler.createExecutor(),
                scheduler.createExecutor(),
                () -> file);
    }

    /** Returns the blocks that memory and the index file name for {@code hash}. */
    long[] findBlocks(long hash) {
        return findBlocks(index, hash, directory, FILE_NAME);
    }

    static long[] findBlocks(FingerprintIndex index, long hash, MemoryDirectory directory, String fileName) {
        Candidates candidates = new Candidates();
        index.findCandidates(hash, candidates);
        for (StoredRun run : candidates.getRuns()) {
            try (BlockReader reader = new BlockReader(directory, fileName)) {
                Arrays.stream(run.findBlocks(hash, reader, new byte[BLOCK_BYTES]))
                        .forEach(candidates::addBlock);
            }
        }
        return candidates.copyBlocks();
    }
}
