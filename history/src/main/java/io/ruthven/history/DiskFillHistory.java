package io.ruthven.history;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.ruthven.history.index.Candidates;
import io.ruthven.history.index.FingerprintIndex;
import io.ruthven.history.index.IndexFileWriter;
import io.ruthven.history.index.Memtable;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link FillHistory}. The index maps a key's hash to the blocks that may hold it, and a lookup compares
 * the key with the records in those blocks, so every answer is exact. A read that fails a checksum throws {@link
 * io.ruthven.storage.file.CorruptFileException}.
 */
public final class DiskFillHistory implements FillHistory, AutoCloseable {
    private static final CompletableFuture<Void> NO_READ = CompletableFuture.allOf();

    private final HistoryEnvironment hostEnvironment;

    /** Drops the tasks that are still queued when the history is closed. */
    private final HistoryEnvironment environment;

    private final SegmentFiles segments;
    private final RecentBlocks recentBlocks;
    private final ColdBlocks coldBlocks;
    private final RecordLog log;
    private final FingerprintIndex index;
    private final Candidates candidates = new Candidates();
    private final BlockSearcher searcher = new BlockSearcher();
    private IndexFileWriter indexFileWriter;
    private volatile Hasher64 hasher = createHasher(0);
    private volatile boolean closed;

    private DiskFillHistory(HistoryEnvironment host) {
        HistorySettings settings = host.settings();
        hostEnvironment = host;
        environment = new HistoryEnvironment(
                host.directory(),
                settings,
                host.pacer(),
                guardExecutor(host.owner()),
                guardExecutor(host.writeExecutor()),
                guardExecutor(host.mergeExecutor()),
                guardExecutor(host.readExecutor()),
                name -> runUnlessClosed(() -> host.onCorruptFile().accept(name)));
        segments = new SegmentFiles(environment.directory(), environment.onCorruptFile());
        recentBlocks = new RecentBlocks(settings, environment.writeExecutor());
        coldBlocks = new ColdBlocks(environment, segments);
        log = new RecordLog(environment, segments, recentBlocks);
        index = new FingerprintIndex(
                settings.memtableSlotCount(),
                settings.bufferBytes(),
                environment.owner(),
                environment.mergeExecutor(),
                this::persistMemtable);
        indexFileWriter = createIndexFileWriter();
    }

    /** Returns an empty history. */
    public static DiskFillHistory create(HistoryEnvironment environment) {
        return new DiskFillHistory(environment);
    }

    /**
     * Loads the state of a checkpoint into an empty history that has its hash seed and closed dates. Blocks, so it
     * belongs on a worker that hands the history to its owner afterwards.
     *
     * @param sealed the retained segments in ascending order
     * @throws io.ruthven.storage.file.CorruptFileException if a segment is missing or corrupt
     */
    public void load(List<HistorySegment> sealed, long checkpointPosition) {
        IndexLoader loader = new IndexLoader(
                environment,
                sealed,
                record -> hashKey(record.getBuffer(), record.getKeyOffset(), record.getKeyLength()));
        loader.loadInto(index);
        log.restoreSegments(loader.getSegments(), checkpointPosition);
        indexFileWriter = createIndexFileWriter();
    }

    @Override
    public void setHashSeed(long seed) {
        hasher = createHasher(seed);
    }

    @Override
    public long hashKey(byte[] key, int offset, int length) {
        return hasher.hashBytesToLong(key, offset, length);
    }

    @Override
    public KeyFilter getNewKeyFilter() {
        return index.getNewKeyFilter();
    }

    @Override
    public KeyFilter createOldKeyFilter() {
        return index.createOldKeyFilter();
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        index.prefetch(hashes, count);
    }

    @Override
    public boolean mayContain(long hash) {
        index.findCandidates(hash, candidates);
        return candidates.getCount() > 0;
    }

    @Override
    public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length) {
        return mayContain(hash) ? searchCandidates(key, offset, length) : null;
    }

    @Override
    public CompletableFuture<Optional<HistoryRecord>> findAsync(long hash, byte[] key, int offset, int length) {
        index.findCandidates(hash, candidates);
        return searchBlocksAsync(candidates.toArray(), 0, Arrays.copyOfRange(key, offset, offset + length));
    }

    @Override
    public @Nullable HistoryRecord findCached(long hash, byte[] key, int offset, int length) {
        if (!mayContain(hash)) {
            return null;
        }
        long block = candidates.getBlock(0);
        return recentBlocks.containsBlock(block) || coldBlocks.containsBlock(block)
                ? searchBlock(block, key, offset, length)
                : null;
    }

    @Override
    public CompletableFuture<?> loadIntoCache(long hash) {
        return mayContain(hash) && !recentBlocks.containsBlock(candidates.getBlock(0))
                ? coldBlocks.readBlockAsync(candidates.getBlock(0))
                : NO_READ;
    }

    @Override
    public void append(
            long position,
            int tradeDate,
            long hash,
            byte[] head,
            int headOffset,
            int keyLength,
            int headLength,
            byte[] tail,
            int tailLength) {
        int valueLength = headLength - keyLength + tailLength;
        FillHistory.validateRecord(position, log.getMinNextPosition(), keyLength, valueLength);
        BlockBuilder builder = log.beginRecord(position, keyLength + valueLength);
        builder.writeHeader(position, tradeDate, keyLength, valueLength);
        builder.writeBytes(head, headOffset, headLength);
        builder.writeBytes(tail, 0, tailLength);
        long block = log.publishRecords();
        if (keyLength > 0) {
            index.insert(hash, block, tradeDate);
        }
    }

    @Override
    public CompletableFuture<Void> seal(long position) {
        FillHistory.validateRecord(position, log.getMinNextPosition(), 0, 0);
        index.freezeMemtable();
        IndexFileWriter writer = indexFileWriter;
        CompletableFuture<Void> durable = new CompletableFuture<>();
        log.sealSegment(
                position,
                history -> environment.mergeExecutor().execute(() -> {
                    writer.seal(SealedFileNames.formatName(SealedFileNames.INDEX, position), history.checksum());
                    environment.owner().execute(() -> durable.complete(null));
                }));
        indexFileWriter = createIndexFileWriter();
        return durable;
    }

    @Override
    public void closeDatesBefore(int tradeDate) {
        index.closeDatesBefore(tradeDate);
    }

    @Override
    public HistoryCursor openCursor(long firstPosition, long lastPosition) {
        return new RecordCursor(log, segments, environment.pacer(), firstPosition, lastPosition);
    }

    @Override
    public HistoryCursor openUnpacedCursor(long firstPosition, long lastPosition) {
        return new RecordCursor(log, segments, IoPacer.UNPACED, firstPosition, lastPosition);
    }

    /** Stops reading the sealed segment that ends at {@code endPosition}, so that the host may delete its files. */
    public void releaseSegment(long endPosition) {
        segments.removeSegment(endPosition);
    }

    /** Returns true while the workers are behind. The host bounds memory by not appending until this is false. */
    public boolean isBacklogged() {
        return log.isBacklogged() || index.isBacklogged();
    }

    /** Returns the heap bytes that the index occupies. */
    public long getIndexBytes() {
        return index.getMemoryBytes();
    }

    /** Abandons the open segment. Incomplete futures never complete. */
    @Override
    public void close() {
        closed = true;
        hostEnvironment.writeExecutor().execute(log::closeFile);
        hostEnvironment.mergeExecutor().execute(indexFileWriter::close);
    }

    /** The seed is secret, so a client cannot compute colliding keys. A collision costs a read, never a wrong answer. */
    private static Hasher64 createHasher(long seed) {
        return Hashing.komihash5_0(seed);
    }

    private Executor guardExecutor(Executor executor) {
        return task -> executor.execute(() -> runUnlessClosed(task));
    }

    private void runUnlessClosed(Runnable task) {
        if (!closed) {
            task.run();
        }
    }

    private IndexFileWriter createIndexFileWriter() {
        Segment open = segments.getOpenSegment();
        String scratchName = SealedFileNames.SCRATCH + "/index-after-" + open.startPosition();
        IoPacer pacer = step -> (index.isMergeUrgent() ? IoPacer.UNPACED : environment.pacer()).runStep(step);
        return new IndexFileWriter(environment.directory(), scratchName, pacer, open.firstBlock());
    }

    private void persistMemtable(Memtable memtable) {
        IndexFileWriter writer = indexFileWriter;
        environment.mergeExecutor().execute(() -> writer.writeRun(memtable));
    }

    private @Nullable HistoryRecord searchCandidates(byte[] key, int offset, int length) {
        HistoryRecord record = null;
        for (int i = 0; record == null && i < candidates.getCount(); i++) {
            record = searchBlock(candidates.getBlock(i), key, offset, length);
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

    private CompletableFuture<Optional<HistoryRecord>> searchBlocksAsync(long[] blocks, int blockIndex, byte[] key) {
        if (blockIndex == blocks.length) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long block = blocks[blockIndex];
        CompletableFuture<Optional<HistoryRecord>> searched = recentBlocks.containsBlock(block)
                ? CompletableFuture.completedFuture(copyRecord(searchBlock(block, key, 0, key.length)))
                : coldBlocks
                        .readBlockAsync(block)
                        .thenApply(bytes ->
                                copyRecord(dropIfClosed(searcher.findKey(block, bytes, 0, key, 0, key.length))));
        return searched.thenCompose(
                record -> record.isPresent() ? searched : searchBlocksAsync(blocks, blockIndex + 1, key));
    }

    private @Nullable HistoryRecord dropIfClosed(@Nullable HistoryRecord record) {
        return record != null && record.getTradeDate() >= index.getFirstOpenDate() ? record : null;
    }

    private static Optional<HistoryRecord> copyRecord(@Nullable HistoryRecord record) {
        return Optional.ofNullable(record).map(HistoryRecord::copy);
    }
}
