package io.ruthven.protocol.cut;

import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Presents several slices as the chunks that format 1 has for the same rows. Thread-safe.
 *
 * <p>An index holds the state of every slice's reader at the start of each chunk, in 16 bytes per chunk and slice. It takes
 * one pass over the rows, which is divided into account ranges and shared by the threads that wait for it.
 */
final class MergedChunks {
    /** Finding the start of a range decodes half a chunk of each slice, so a range spans at least this many. */
    private static final int MIN_CHUNKS_PER_RANGE = 3;

    private static final int MAX_RANGE_COUNT = 32;

    private final CutContents cut;
    private final long[][] states;

    /** The first account of each range, and the end of the last. */
    private final long[] rangeBounds;

    private final List<CompletableFuture<Long>> rowCountsByRange = new ArrayList<>();
    private final AtomicInteger nextRangeIndex = new AtomicInteger();
    private volatile boolean isIndexed;

    MergedChunks(CutContents cut) {
        this.cut = cut;
        states = new long[cut.getHeader().countParts(CutSection.ROWS)][];
        long[] firstAccounts = IntStream.rangeClosed(
                        cut.getSlices().first(), cut.getSlices().last())
                .boxed()
                .flatMap(slice -> cut.listParts(PieceSection.ROWS, slice).stream())
                .mapToLong(SliceReader::readFirstAccount)
                .sorted()
                .toArray();
        int rangeCount = Math.max(
                1,
                Math.min(
                        MAX_RANGE_COUNT,
                        states.length / (MIN_CHUNKS_PER_RANGE * cut.getSlices().getCount())));
        rangeBounds = new long[rangeCount + 1];
        for (int index = 0; index < rangeCount; index++) {
            rangeBounds[index] = index == 0 ? 0 : firstAccounts[index * firstAccounts.length / rangeCount];
            rowCountsByRange.add(new CompletableFuture<>());
        }
        rangeBounds[rangeCount] = SliceReader.END_ACCOUNT;
    }

    void decodeChunk(int chunkIndex, RowBatch rows) {
        if (!isIndexed) {
            buildIndex(rows);
        }
        SliceMerger merger = new SliceMerger(cut, cut.getSlices());
        merger.seekState(states[chunkIndex]);
        merger.readRows(rows, RowCodec.CHUNK_ROW_COUNT, SliceReader.END_ACCOUNT);
    }

    private void buildIndex(RowBatch scratchRows) {
        for (int index = nextRangeIndex.getAndIncrement();
                index < rowCountsByRange.size();
                index = nextRangeIndex.getAndIncrement()) {
            try {
                rowCountsByRange.get(index).complete(indexRange(index, scratchRows));
            } catch (RuntimeException | Error e) {
                rowCountsByRange.get(index).completeExceptionally(e);
                throw e;
            }
        }
        long rowCount;
        try {
            rowCount =
                    rowCountsByRange.stream().mapToLong(CompletableFuture::join).sum();
        } catch (CompletionException e) {
            throw e.getCause() instanceof MalformedDataException malformed ? malformed : e;
        }
        if (rowCount != cut.getHeader().getEntryCount(CutSection.ROWS)) {
            throw new MalformedDataException("the chunks of a slice are not in ascending key order");
        }
        isIndexed = true;
    }

    /** Saves the states of the chunks that start in one range, and returns the range's row count. */
    private long indexRange(int rangeIndex, RowBatch scratchRows) {
        SliceMerger merger = new SliceMerger(cut, cut.getSlices());
        long firstRowIndex = merger.seekAccount(rangeBounds[rangeIndex]);
        long rowIndex = firstRowIndex;
        do {
            int chunkIndex = (int) (rowIndex / RowCodec.CHUNK_ROW_COUNT);
            int row = (int) (rowIndex % RowCodec.CHUNK_ROW_COUNT);
            long[] state = merger.saveState();
            merger.readRows(scratchRows, RowCodec.CHUNK_ROW_COUNT - row, rangeBounds[rangeIndex + 1]);
            if (row == 0 && scratchRows.getRowCount() > 0) {
                states[chunkIndex] = state;
            }
            rowIndex += scratchRows.getRowCount();
        } while (scratchRows.getRowCount() > 0);
        return rowIndex - firstRowIndex;
    }
}
