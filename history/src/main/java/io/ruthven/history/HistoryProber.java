package io.ruthven.history;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.history.index.Candidates;
import io.ruthven.history.index.FingerprintIndex;
import io.ruthven.history.index.IndexProber;
import io.ruthven.history.index.StoredRun;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import io.ruthven.storage.file.CorruptFileException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link KeyProber} of a {@link DiskFillHistory}. It searches a private copy of each block that the index names. */
final class HistoryProber implements KeyProber {
    private static final int MAX_GAP_BLOCKS = 8;

    private final FingerprintIndex index;
    private final IndexProber indexProber;
    private final RecordLog log;
    private final SegmentFiles segments;
    private final BooleanSupplier isClosed;
    /** A lookup elsewhere in the history does not evict the blocks that were read ahead. */
    private final LoadedBlocks readAhead = new LoadedBlocks();

    private final LoadedBlocks singleBlock = new LoadedBlocks();

    /** Ascending: the blocks that the index names for the announced lookups. */
    private long[] plannedBlocks = {};

    private int plannedCount;
    /** The block of the latest match. */
    private long lastBlock;

    HistoryProber(FingerprintIndex index, RecordLog log, SegmentFiles segments, BooleanSupplier isClosed) {
        this.index = index;
        this.indexProber = index.createProber();
        this.log = log;
        this.segments = segments;
        this.isClosed = isClosed;
    }

    @Override
    public KeyFilter probeKeys(long[] hashes, int count, boolean[] mayBeOld) {
        return indexProber.probeKeys(hashes, count, mayBeOld);
    }

    @Override
    public void probeNewKeys(long[] hashes, int count, boolean[] mayBeNew) {
        indexProber.probeNewKeys(hashes, count, mayBeNew);
    }

    @Override
    public boolean mayContain(long hash) {
        return !indexProber.findCandidates(hash).isEmpty();
    }

    @Override
    public void planReads(long[] hashes, int count) {
        plannedCount = 0;
        for (int hashIndex = 0; hashIndex < count; hashIndex++) {
            Candidates candidates = indexProber.findCandidates(hashes[hashIndex]);
            for (int i = 0; i < candidates.getBlockCount(); i++) {
                if (plannedCount == plannedBlocks.length) {
                    plannedBlocks = Arrays.copyOf(plannedBlocks, plannedCount + count);
                }
                plannedBlocks[plannedCount++] = candidates.getBlock(i);
            }
        }
        Arrays.sort(plannedBlocks, 0, plannedCount);
    }

    @Override
    public boolean needsRead(long hash) {
        Candidates candidates = indexProber.findCandidates(hash);
        return candidates.getBlockCount() > 0 ? !log.isCached(candidates.getBlock(0)) : !candidates.isEmpty();
    }

    @Override
    public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length, int maxReadBlockCount) {
        Candidates candidates = indexProber.findCandidates(hash);
        HistoryRecord record = null;
        for (int i = 0; record == null && candidates.getBlockCount() > 1 && i < candidates.getBlockCount(); i++) {
            record = searchLoadedBlock(candidates.getBlock(i), key, offset, length);
        }
        try {
            for (int i = 0; record == null && i < candidates.getBlockCount(); i++) {
                record = searchBlock(candidates.getBlock(i), key, offset, length, maxReadBlockCount);
            }
            if (record == null && maxReadBlockCount > 0) {
                record = searchRuns(candidates.getRuns(), hash, key, offset, length, maxReadBlockCount);
            }
        } catch (CorruptFileException e) {
            // The segment has reported the file, and the owner repeats the lookup.
            return null;
        }
        return record == null || record.getTradeDate() < index.getFirstOpenDate() || isClosed.getAsBoolean()
                ? null
                : record;
    }

    /** The blocks after the previous match often save the reads of the index file. */
    private @Nullable HistoryRecord searchRuns(
            List<StoredRun> runs, long hash, byte[] key, int offset, int length, int maxReadBlockCount) {
        HistoryRecord record = null;
        long endBlock = lastBlock + MAX_GAP_BLOCKS;
        for (long block = lastBlock; record == null && block < endBlock; block++) {
            record = searchLoadedBlock(block, key, offset, length);
        }
        for (int run = 0; record == null && run < runs.size(); run++) {
            long[] blocks = segments.findBlocks(runs.get(run), hash, singleBlock.prepareBuffer(0, 1));
            for (int i = 0; record == null && i < blocks.length; i++) {
                record = searchBlock(blocks[i], key, offset, length, maxReadBlockCount);
            }
        }
        return record;
    }

    /** Loads the block again after a miss, because the open block grows. */
    private @Nullable HistoryRecord searchBlock(long block, byte[] key, int offset, int length, int maxReadBlockCount) {
        HistoryRecord record = searchLoadedBlock(block, key, offset, length);
        if (record != null) {
            return record;
        }
        loadBlocks(block, maxReadBlockCount);
        return searchLoadedBlock(block, key, offset, length);
    }

    private void loadBlocks(long block, int maxReadBlockCount) {
        singleBlock.count = log.copyCachedBlocks(block, 1, singleBlock.prepareBuffer(block, 1));
        if (singleBlock.count == 0 && maxReadBlockCount > 0) {
            int count = countUsefulBlocks(block, Math.min(maxReadBlockCount, RecordLog.BLOCKS_PER_STEP));
            count = count > 1 ? log.countWrittenBlocks(block, count) : 1;
            LoadedBlocks target = count > 1 ? readAhead : singleBlock;
            target.count = segments.readBlocks(block, count, target.prepareBuffer(block, count)) ? count : 0;
        }
    }

    /** Without a plan, a read close after the previous match reads ahead, because a replay keeps the original order. */
    private int countUsefulBlocks(long block, int maxCount) {
        int next = Arrays.binarySearch(plannedBlocks, 0, plannedCount, block);
        if (next < 0) {
            return block > lastBlock && block <= lastBlock + MAX_GAP_BLOCKS ? maxCount : 1;
        }
        long last = block;
        while (next < plannedCount
                && plannedBlocks[next] <= last + MAX_GAP_BLOCKS
                && plannedBlocks[next] < block + maxCount) {
            last = plannedBlocks[next++];
        }
        return (int) (last - block) + 1;
    }

    private @Nullable HistoryRecord searchLoadedBlock(long block, byte[] key, int offset, int length) {
        LoadedBlocks source = readAhead.containsBlock(block) ? readAhead : singleBlock;
        if (!source.containsBlock(block)) {
            return null;
        }
        HistoryRecord record = source.searcher.findKey(
                block, source.bytes, (int) (block - source.firstBlock) * BLOCK_BYTES, key, offset, length);
        lastBlock = record == null ? lastBlock : block;
        return record;
    }

    private static final class LoadedBlocks {
        final BlockSearcher searcher = new BlockSearcher();
        byte[] bytes = {};
        long firstBlock;
        int count;

        boolean containsBlock(long block) {
            return block >= firstBlock && block < firstBlock + count;
        }

        /** Discards the contents and returns the buffer for {@code blockCount} blocks from {@code block} on. */
        byte[] prepareBuffer(long block, int blockCount) {
            searcher.reset();
            firstBlock = block;
            count = 0;
            if (bytes.length < blockCount * BLOCK_BYTES) {
                bytes = new byte[(blockCount > 1 ? RecordLog.BLOCKS_PER_STEP : 1) * BLOCK_BYTES];
            }
            return bytes;
        }
    }
}
