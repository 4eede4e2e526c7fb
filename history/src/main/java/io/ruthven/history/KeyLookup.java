package io.ruthven.history;

import static io.ruthven.history.RunResolver.NO_BLOCK;

import io.ruthven.history.index.Candidates;
import io.ruthven.history.index.FingerprintIndex;
import io.ruthven.history.index.KeyHasher;
import io.ruthven.history.index.StoredRun;
import io.ruthven.state.history.HistoryRecord;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements the lookups of {@link io.ruthven.state.history.FillHistory}: it compares a key with the records in the
 * blocks that the index names, so every answer is exact. Belongs to the owner's thread.
 */
final class KeyLookup {
    private static final CompletableFuture<Void> NO_READ = CompletableFuture.allOf();

    private final FingerprintIndex index;
    private final RecentBlocks recentBlocks;
    private final ColdBlocks coldBlocks;
    private final RunResolver runResolver;
    private final Candidates candidates = new Candidates();
    private final BlockSearcher searcher = new BlockSearcher();

    KeyLookup(
            HistoryEnvironment environment, SegmentFiles segments, RecentBlocks recentBlocks, FingerprintIndex index) {
        BackgroundReads reads =
                new BackgroundReads(environment.owner(), new CascadingExecutor(environment.readExecutor()));
        this.index = index;
        this.recentBlocks = recentBlocks;
        this.coldBlocks = new ColdBlocks(environment.settings(), reads, segments);
        this.runResolver = new RunResolver(environment.owner(), reads, segments, coldBlocks, recentBlocks);
    }

    boolean mayContain(long hash) {
        index.findCandidates(hash, candidates);
        return !candidates.isEmpty();
    }

    @Nullable
    HistoryRecord find(long hash, byte[] key, int offset, int length) {
        if (!mayContain(hash)) {
            return null;
        }
        HistoryRecord record = searchBlocks(candidates.copyBlocks(), key, offset, length);
        for (int i = 0; record == null && i < candidates.getRuns().size(); i++) {
            record = searchBlocks(runResolver.findBlocks(candidates.getRuns().get(i), hash), key, offset, length);
        }
        return record;
    }

    CompletableFuture<Optional<HistoryRecord>> findAsync(long hash, byte[] buffer, int offset, int length) {
        byte[] key = Arrays.copyOfRange(buffer, offset, offset + length);
        index.findCandidates(hash, candidates);
        CompletableFuture<Optional<HistoryRecord>> search = searchBlocksAsync(candidates.copyBlocks(), key);
        for (StoredRun run : candidates.getRuns()) {
            search = continueUnlessFound(
                    search,
                    () -> runResolver.findBlocksAsync(run, hash).thenCompose(blocks -> searchBlocksAsync(blocks, key)));
        }
        return search;
    }

    @Nullable
    HistoryRecord findCached(long hash, byte[] key, int offset, int length) {
        long block = findLikeliestBlock(hash);
        return block != NO_BLOCK && (recentBlocks.containsBlock(block) || coldBlocks.containsBlock(block))
                ? searchBlock(block, key, offset, length)
                : null;
    }

    CompletableFuture<?> loadIntoCache(long hash, KeyHasher hasher) {
        long block = findLikeliestBlock(hash);
        if (block != NO_BLOCK) {
            return recentBlocks.containsBlock(block) ? NO_READ : coldBlocks.readBlockAsync(block);
        }
        return candidates.isEmpty()
                ? NO_READ
                : runResolver.loadIntoCache(candidates.getRuns().get(0), hash, hasher);
    }

    /** Fills {@link #candidates} and returns their first block, or {@code NO_BLOCK} if memory names none. */
    private long findLikeliestBlock(long hash) {
        if (!mayContain(hash)) {
            return NO_BLOCK;
        }
        return candidates.getBlockCount() > 0
                ? candidates.getBlock(0)
                : runResolver.findCachedBlock(candidates.getRuns().get(0), hash);
    }

    private @Nullable HistoryRecord searchBlocks(long[] blocks, byte[] key, int offset, int length) {
        HistoryRecord record = null;
        for (int i = 0; record == null && i < blocks.length; i++) {
            record = searchBlock(blocks[i], key, offset, length);
        }
        return record;
    }

    private @Nullable HistoryRecord searchBlock(long block, byte[] key, int offset, int length) {
        HistoryRecord record = recentBlocks.containsBlock(block)
                ? searcher.findKey(
                        block, recentBlocks.getBuffer(block), recentBlocks.getOffset(block), key, offset, length)
                : searcher.findKey(block, coldBlocks.readBlock(block), 0, key, offset, length);
        return dropIfClosed(record);
    }

    private CompletableFuture<Optional<HistoryRecord>> searchBlocksAsync(long[] blocks, byte[] key) {
        CompletableFuture<Optional<HistoryRecord>> search = CompletableFuture.completedFuture(Optional.empty());
        for (long block : blocks) {
            search = continueUnlessFound(search, () -> searchBlockAsync(block, key));
        }
        return search;
    }

    private CompletableFuture<Optional<HistoryRecord>> searchBlockAsync(long block, byte[] key) {
        return recentBlocks.containsBlock(block)
                ? CompletableFuture.completedFuture(copyRecord(searchBlock(block, key, 0, key.length)))
                : coldBlocks
                        .readBlockAsync(block)
                        .thenApply(bytes ->
                                copyRecord(dropIfClosed(searcher.findKey(block, bytes, 0, key, 0, key.length))));
    }

    private static CompletableFuture<Optional<HistoryRecord>> continueUnlessFound(
            CompletableFuture<Optional<HistoryRecord>> search,
            Supplier<CompletableFuture<Optional<HistoryRecord>>> nextSearch) {
        return search.thenCompose(record -> record.isPresent() ? search : nextSearch.get());
    }

    private @Nullable HistoryRecord dropIfClosed(@Nullable HistoryRecord record) {
        return record != null && record.getTradeDate() >= index.getFirstOpenDate() ? record : null;
    }

    private static Optional<HistoryRecord> copyRecord(@Nullable HistoryRecord record) {
        return Optional.ofNullable(record).map(HistoryRecord::copy);
    }
}
