package io.ruthven.history;

import static io.ruthven.history.Segment.FileType.HISTORY;
import static io.ruthven.history.Segment.FileType.INDEX;

import io.ruthven.history.index.FingerprintIndex;
import io.ruthven.history.index.IndexFileWriter;
import io.ruthven.history.index.IndexLoader;
import io.ruthven.history.index.IndexedSegment;
import io.ruthven.history.index.KeyHasher;
import io.ruthven.state.history.Expansions;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.state.history.KeyProber;
import io.ruthven.state.history.RecordBatch;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link FillHistory}. The index maps a key's hash to the blocks that may hold it, and a lookup compares
 * the key with the records in those blocks, so every answer is exact. A read that fails a checksum throws {@link
 * CorruptFileException}.
 */
public final class DiskFillHistory implements FillHistory, AutoCloseable {
    private final HistoryEnvironment hostEnvironment;

    /** Drops the tasks that are still queued when the history is closed. */
    private final HistoryEnvironment environment;

    private final ReaderPool readerPool = new ReaderPool();
    private final SegmentFiles segments;
    private final RecordLog log;
    private final FingerprintIndex index;
    private final KeyLookup lookup;
    private final Executor proberExecutor;
    private final Expansions expansions = new Expansions(this::openStoredCursors);
    private IndexFileWriter indexFileWriter;
    private boolean isLoadingIndex;
    private volatile KeyHasher hasher = new KeyHasher(0);
    private volatile boolean closed;

    private DiskFillHistory(HistoryEnvironment host) {
        HistorySettings settings = host.settings();
        hostEnvironment = host;
        proberExecutor = new CascadingExecutor(host.readExecutor());
        environment = new HistoryEnvironment(
                host.directory(),
                settings,
                host.pacer(),
                guardExecutor(host.owner()),
                guardExecutor(host.writeExecutor()),
                guardExecutor(host.mergeExecutor()),
                guardExecutor(host.readExecutor()),
                name -> runUnlessClosed(() -> host.onCorruptFile().accept(name)));
        segments = new SegmentFiles(environment.directory(), readerPool, environment.onCorruptFile());
        RecentBlocks recentBlocks = new RecentBlocks(settings, environment.readExecutor());
        log = new RecordLog(environment, segments, recentBlocks);
        index = new FingerprintIndex(
                settings.toIndexSettings(),
                environment.owner(),
                environment.mergeExecutor(),
                environment.readExecutor(),
                () -> indexFileWriter);
        lookup = new KeyLookup(environment, segments, recentBlocks, index);
        indexFileWriter = createIndexFileWriter();
    }

    /** Returns an empty history. */
    public static DiskFillHistory create(HistoryEnvironment environment) {
        return new DiskFillHistory(environment);
    }

    /**
     * Loads the state of a checkpoint into an empty history that has its hash seed and closed dates. It blocks to open
     * each hot segment. The history passes to its owner once the future is complete, which is when every index file exists.
     * The index then loads in the background; until it has, the history {@link #isBacklogged} and serves only cursors.
     *
     * @param sealed the retained segments in ascending order
     * @param coldBlockCounts the sizes of the cold ones by end position; see {@link #setColdSegments}
     * @return a future that fails with a {@code CorruptFileException} if it needs a history block that is corrupt
     * @throws CorruptFileException if a segment is missing or its footer is corrupt
     */
    public CompletableFuture<Void> load(
            List<HistorySegment> sealed, Map<Long, Long> coldBlockCounts, long checkpointPosition) {
        List<Segment> restored = new ArrayList<>();
        List<IndexedSegment> indexed = new ArrayList<>();
        long firstBlock = 0;
        for (HistorySegment segment : sealed) {
            long endPosition = segment.endPosition();
            Long blockCount = coldBlockCounts.get(endPosition);
            if (blockCount == null) {
                SealedFileInfo file = SealedFile.readInfo(environment.directory(), HISTORY.formatName(endPosition));
                indexed.add(new IndexedSegment(file, INDEX.formatName(endPosition), firstBlock));
                blockCount = file.getBlockCount();
            }
            restored.add(new Segment(segment.startPosition(), endPosition, firstBlock, firstBlock + blockCount));
            firstBlock += blockCount;
        }
        segments.setColdSegments(coldBlockCounts.keySet());
        log.restoreSegments(restored, checkpointPosition);
        indexFileWriter = createIndexFileWriter();
        return indexed.isEmpty() ? CompletableFuture.allOf() : loadIndex(indexed);
    }

    @Override
    public void setHashSeed(long seed) {
        hasher = new KeyHasher(seed);
    }

    @Override
    public long hashKey(byte[] key, int offset, int length) {
        return hasher.hashKey(key, offset, length);
    }

    @Override
    public KeyProber createProber() {
        return new HistoryProber(index, log, segments, () -> closed);
    }

    @Override
    public Executor getReadExecutor() {
        return proberExecutor;
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        index.prefetch(hashes, count);
    }

    @Override
    public boolean mayContain(long hash) {
        return lookup.mayContain(hash);
    }

    @Override
    public @Nullable HistoryRecord find(long hash, byte[] key, int offset, int length) {
        requireLoadedIndex();
        return lookup.find(hash, key, offset, length);
    }

    @Override
    public CompletableFuture<Optional<HistoryRecord>> findAsync(long hash, byte[] key, int offset, int length) {
        requireLoadedIndex();
        return lookup.findAsync(hash, key, offset, length);
    }

    @Override
    public @Nullable HistoryRecord findCached(long hash, byte[] key, int offset, int length) {
        return lookup.findCached(hash, key, offset, length);
    }

    @Override
    public CompletableFuture<?> loadIntoCache(long hash) {
        return lookup.loadIntoCache(hash, hasher);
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
        requireLoadedIndex();
        int valueLength = headLength - keyLength + tailLength;
        FillHistory.validateRecord(position, log.getMinNextPosition(), keyLength, valueLength);
        BlockBuilder builder = log.beginRecord(position, keyLength + valueLength);
        builder.writeHeader(position, tradeDate, keyLength, valueLength);
        builder.writeBody(head, headOffset, headLength, tail, tailLength);
        long block = log.publishRecords();
        if (keyLength > 0) {
            index.insert(hash, block, tradeDate);
        }
    }

    @Override
    public void appendBatch(RecordBatch records, int start, int end, long firstPosition, long timestamp) {
        requireLoadedIndex();
        FillHistory.validateRecord(firstPosition, log.getMinNextPosition(), 0, 0);
        int next = start;
        while (next < end) {
            int first = next;
            next = log.appendToOneBlock(records, first, end, firstPosition + first - start, timestamp);
            index.insertAll(records.getHashes(), first, next, log.publishRecords(), records.getTradeDate(first));
        }
    }

    @Override
    public CompletableFuture<Void> seal(long position) {
        FillHistory.validateRecord(position, log.getMinNextPosition(), 0, 0);
        expansions.releaseRecords();
        index.freezeMemtable();
        IndexFileWriter writer = indexFileWriter;
        CompletableFuture<Void> durable = new CompletableFuture<>();
        log.sealSegment(
                position,
                history -> environment.mergeExecutor().execute(() -> {
                    writer.seal(INDEX.formatName(position), history.checksum());
                    segments.markDurable(INDEX, position);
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
        return expansions.expandCursor(
                new RecordCursor(log, segments, environment.pacer(), firstPosition, lastPosition), 0);
    }

    @Override
    public List<HistoryCursor> openParallelCursors(long firstPosition, long lastPosition) {
        return openParallelCursors(firstPosition, lastPosition, 0);
    }

    @Override
    public List<HistoryCursor> openParallelCursors(long firstPosition, long lastPosition, int instrumentId) {
        return openStoredCursors(firstPosition, lastPosition).stream()
                .map(cursor -> expansions.expandCursor(cursor, instrumentId))
                .toList();
    }

    @Override
    public List<HistoryCursor> openStoredCursors(long firstPosition, long lastPosition) {
        return new RecordCursor(log, segments, IoPacer.UNPACED, firstPosition, lastPosition)
                .splitIntoRanges(environment.settings().getBlocksPerCursor());
    }

    @Override
    public <T> CompletableFuture<T> submitRead(Supplier<T> read) {
        return new BackgroundReads(environment.owner(), environment.readExecutor()).submitRead(read);
    }

    @Override
    public long getClosedPosition() {
        return segments.getClosedPosition();
    }

    @Override
    public boolean isCached(long position) {
        return position >= log.getFirstCachedPosition();
    }

    /** Stops reading the sealed segment that ends at {@code endPosition}, so that the host may delete its files. */
    public void releaseSegment(long endPosition) {
        segments.removeSegment(endPosition);
        environment.readExecutor().execute(readerPool::closeIdleReaders);
    }

    /** Makes cursors read the segments of {@code stored}, also after {@link #releaseSegment}. */
    public void setStoredSegments(StoredSegments stored) {
        segments.setStoredSegments(stored);
    }

    /** Names the segments without an open date. Only cursors read them, so their files may be absent or slow. */
    public void setColdSegments(Set<Long> endPositions) {
        segments.setColdSegments(endPositions);
        environment.readExecutor().execute(readerPool::closeIdleReaders);
    }

    /** Returns true while the index loads or the workers are behind. The host does not append until this is false. */
    public boolean isBacklogged() {
        return isLoadingIndex || log.isBacklogged() || index.isBacklogged();
    }

    /** Returns the heap bytes that the index occupies. */
    public long getIndexBytes() {
        return index.getMemoryBytes();
    }

    /** Abandons the open segment. Incomplete futures never complete. */
    @Override
    public void close() {
        closed = true;
        hostEnvironment.readExecutor().execute(readerPool::close);
        hostEnvironment.writeExecutor().execute(log::closeFile);
        hostEnvironment.mergeExecutor().execute(indexFileWriter::close);
    }

    private CompletableFuture<Void> loadIndex(List<IndexedSegment> indexed) {
        IndexLoader loader = new IndexLoader(
                environment.directory(), environment.settings().toIndexSettings(), indexed, environment.readExecutor());
        isLoadingIndex = true;
        return loader.repairFiles(new SegmentKeyScanner(environment.directory(), hasher))
                .thenRun(() -> {
                    var unused = loader.loadInto(index, environment.owner())
                            .whenComplete(
                                    (result, failure) -> environment.owner().execute(() -> finishIndexLoad(failure)));
                });
    }

    /** After corruption the history stays backlogged, and the host replaces it. */
    private void finishIndexLoad(@Nullable Throwable failure) {
        if (failure == null) {
            isLoadingIndex = false;
        } else if (failure.getCause() instanceof CorruptFileException cause) {
            environment.onCorruptFile().accept(cause.getFileName());
        } else {
            throw new IllegalStateException("cannot load the index of the fill history", failure);
        }
    }

    private void requireLoadedIndex() {
        if (isLoadingIndex) {
            throw new IllegalStateException("the index of the fill history is still loading");
        }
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
        IoPacer pacer = step -> (index.isMergeUrgent() ? IoPacer.UNPACED : environment.pacer()).runStep(step);
        return new IndexFileWriter(environment.directory(), open.getScratchName(INDEX), pacer, open.firstBlock());
    }
}
