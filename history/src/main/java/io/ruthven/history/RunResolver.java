package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.index.KeyHasher;
import io.ruthven.history.index.StoredRun;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads index files to find the blocks of keys whose entries point only to a run, and caches the results. Belongs to
 * the owner's thread.
 */
final class RunResolver {
    static final long NO_BLOCK = -1;

    private static final int CACHE_BITS = 12;
    private static final int MAX_BATCH_SIZE = 32;

    /** Blocks of {@code run} that may hold a key with this hash: all of them if {@code isComplete}. */
    private record Resolution(StoredRun run, long hash, long[] blocks, boolean isComplete) {}

    private record LoadedBlock(long block, byte[] bytes) {}

    private final Executor owner;
    private final BackgroundReads reads;
    private final SegmentFiles segments;
    private final ColdBlocks coldBlocks;
    private final RecentBlocks recentBlocks;
    private final @Nullable Resolution[] cache = new Resolution[1 << CACHE_BITS];
    private @Nullable Batch openBatch;

    RunResolver(
            Executor owner,
            BackgroundReads reads,
            SegmentFiles segments,
            ColdBlocks coldBlocks,
            RecentBlocks recentBlocks) {
        this.owner = owner;
        this.reads = reads;
        this.segments = segments;
        this.coldBlocks = coldBlocks;
        this.recentBlocks = recentBlocks;
    }

    /** Returns the blocks of {@code run} that may hold a key with this hash. Blocks for the read on a cache miss. */
    long[] findBlocks(StoredRun run, long hash) {
        Resolution cached = findComplete(run, hash);
        return cacheResolution(cached != null ? cached : readResolution(run, hash, new byte[BLOCK_BYTES]));
    }

    CompletableFuture<long[]> findBlocksAsync(StoredRun run, long hash) {
        Resolution cached = findComplete(run, hash);
        return cached != null
                ? CompletableFuture.completedFuture(cached.blocks())
                : reads.submitRead(() -> readResolution(run, hash, new byte[BLOCK_BYTES]))
                        .thenApply(this::cacheResolution);
    }

    /** Returns the block that most likely holds a key with this hash, or {@link #NO_BLOCK} if that needs a read. */
    long findCachedBlock(StoredRun run, long hash) {
        Resolution cached = findCached(run, hash);
        return cached != null && cached.blocks().length > 0 ? cached.blocks()[0] : NO_BLOCK;
    }

    /** Resolves the hash and reads its block. Consecutive calls for one run share a worker and a future. */
    CompletableFuture<?> loadIntoCache(StoredRun run, long hash, KeyHasher hasher) {
        Batch batch = openBatch;
        if (batch == null || batch.run != run || batch.hashCount == MAX_BATCH_SIZE) {
            batch = new Batch(run, hasher);
            openBatch = batch;
        }
        batch.hashes[batch.hashCount++] = hash;
        return batch.loaded;
    }

    private Resolution readResolution(StoredRun run, long hash, byte[] buffer) {
        return new Resolution(run, hash, segments.findBlocks(run, hash, buffer), true);
    }

    private @Nullable Resolution findCached(StoredRun run, long hash) {
        Resolution cached = cache[getCacheIndex(hash)];
        return cached != null && cached.hash() == hash && cached.run() == run ? cached : null;
    }

    private @Nullable Resolution findComplete(StoredRun run, long hash) {
        Resolution cached = findCached(run, hash);
        return cached != null && cached.isComplete() ? cached : null;
    }

    private long[] cacheResolution(Resolution resolution) {
        cache[getCacheIndex(resolution.hash())] = resolution;
        return resolution.blocks();
    }

    private static int getCacheIndex(long hash) {
        return (int) (hash >>> (Long.SIZE - CACHE_BITS));
    }

    /**
     * Collects hashes until the owner's current task ends. Replayed fills arrive in their original order, so a worker
     * looks for each in the block of the previous one before it reads the index file.
     */
    private final class Batch {
        private final StoredRun run;
        private final KeyHasher hasher;
        private final long[] hashes = new long[MAX_BATCH_SIZE];
        private final List<Resolution> resolutions = new ArrayList<>();
        private final List<LoadedBlock> blocks = new ArrayList<>();
        private final BlockParser parser = new BlockParser();
        private final CompletableFuture<?> loaded;
        private int hashCount;

        Batch(StoredRun run, KeyHasher hasher) {
            this.run = run;
            this.hasher = hasher;
            loaded = CompletableFuture.supplyAsync(this::closeBatch, owner)
                    .thenCompose(firstBuffer -> reads.submitRead(() -> readBlocks(firstBuffer)))
                    .thenAccept(Batch::cacheResults);
        }

        /** Returns the buffer for the first block. */
        private byte[] closeBatch() {
            openBatch = null;
            return coldBlocks.takeBuffer();
        }

        /** Runs on a worker. */
        private Batch readBlocks(byte[] firstBuffer) {
            for (int i = 0; i < hashCount; i++) {
                if (advanceToHash(hashes[i])) {
                    long[] lastBlock = {blocks.get(blocks.size() - 1).block()};
                    resolutions.add(new Resolution(run, hashes[i], lastBlock, false));
                } else {
                    readBlock(hashes[i], blocks.isEmpty() ? firstBuffer : new byte[BLOCK_BYTES]);
                }
            }
            return this;
        }

        private void readBlock(long hash, byte[] buffer) {
            Resolution resolution = readResolution(run, hash, buffer);
            resolutions.add(resolution);
            long block = resolution.blocks().length > 0 ? resolution.blocks()[0] : NO_BLOCK;
            // A recent block may not be on disk yet.
            if (block != NO_BLOCK && !recentBlocks.containsBlock(block) && segments.readBlocks(block, 1, buffer)) {
                blocks.add(new LoadedBlock(block, buffer));
                parser.wrap(buffer, 0);
            }
        }

        /** Returns whether the rest of the last block that was read has a key with this hash. */
        private boolean advanceToHash(long hash) {
            for (HistoryRecord record = parser.readNext(); record != null; record = parser.readNext()) {
                if (hasher.hashKey(record.getBuffer(), record.getKeyOffset(), record.getKeyLength()) == hash) {
                    return true;
                }
            }
            return false;
        }

        private void cacheResults() {
            resolutions.forEach(RunResolver.this::cacheResolution);
            blocks.forEach(block -> coldBlocks.addBlock(block.block(), block.bytes()));
        }
    }
}
