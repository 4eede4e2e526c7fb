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
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link KeyProber} of a {@link DiskFillHistory}. It searches a private copy of each block that the index names. */
final class HistoryProber implements KeyProber {
    private static final long NO_BLOCK = -1;

    private final FingerprintIndex index;
    private final IndexProber indexProber;
    private final RecordLog log;
    private final SegmentFiles segments;
    private final BooleanSupplier isClosed;
    private final BlockParser parser = new BlockParser();
    private final byte[] blockBytes = new byte[BLOCK_BYTES];
    private long loadedBlock = NO_BLOCK;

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
    public boolean needsRead(long hash) {
        Candidates candidates = indexProber.findCandidates(hash);
        return candidates.getBlockCount() > 0 ? !log.isCached(candidates.getBlock(0)) : !candidates.isEmpty();
    }

    @Override
    public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length, boolean mayRead) {
        Candidates candidates = indexProber.findCandidates(hash);
        HistoryRecord record = null;
        try {
            for (int i = 0; record == null && i < candidates.getBlockCount(); i++) {
                record = searchBlock(candidates.getBlock(i), key, offset, length, mayRead);
            }
            if (record == null && mayRead) {
                record = searchRuns(candidates.getRuns(), hash, key, offset, length);
            }
        } catch (CorruptFileException e) {
            // The segment has reported the file, and the owner repeats the lookup.
            return null;
        }
        return record == null || record.getTradeDate() < index.getFirstOpenDate() || isClosed.getAsBoolean()
                ? null
                : record;
    }

    /** Replayed fills arrive in their original order, so the previous block often saves the reads of the index file. */
    private @Nullable HistoryRecord searchRuns(List<StoredRun> runs, long hash, byte[] key, int offset, int length) {
        HistoryRecord record = loadedBlock == NO_BLOCK ? null : searchLoadedBlock(key, offset, length);
        for (int run = 0; record == null && run < runs.size(); run++) {
            loadedBlock = NO_BLOCK;
            long[] blocks = segments.findBlocks(runs.get(run), hash, blockBytes);
            for (int i = 0; record == null && i < blocks.length; i++) {
                record = searchBlock(blocks[i], key, offset, length, true);
            }
        }
        return record;
    }

    /** Loads the block again after a miss, because the open block grows. */
    private @Nullable HistoryRecord searchBlock(long block, byte[] key, int offset, int length, boolean mayRead) {
        HistoryRecord record = block == loadedBlock ? searchLoadedBlock(key, offset, length) : null;
        if (record != null) {
            return record;
        }
        loadedBlock = NO_BLOCK;
        if (log.copyCachedBlocks(block, 1, blockBytes) == 0
                && !(mayRead && segments.readBlocks(block, 1, blockBytes))) {
            return null;
        }
        loadedBlock = block;
        return searchLoadedBlock(key, offset, length);
    }

    private @Nullable HistoryRecord searchLoadedBlock(byte[] key, int offset, int length) {
        return parser.wrap(blockBytes, 0).findKey(key, offset, length);
    }
}
