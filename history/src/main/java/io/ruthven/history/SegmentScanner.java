package io.ruthven.history;

import io.ruthven.state.history.Expansions;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a sealed history segment without an index, for tools that have no {@link DiskFillHistory}. */
public final class SegmentScanner {
    private SegmentScanner() {}

    /** Blocks to pass each record to {@code handler}, in which alone it is valid. Staged plans are expanded. */
    public static void scanRecords(SealedFile segment, Consumer<HistoryRecord> handler) {
        Expansions expansions = new Expansions((first, last) -> List.of(new StoredCursor(segment, first, last)));
        HistoryCursor cursor = expansions.expandCursor(new StoredCursor(segment, 0, Long.MAX_VALUE), 0);
        FillHistory.scanCursors(List.of(cursor), handler);
    }

    /** Reads the segment from its start, and returns the records of an inclusive range of positions. */
    private static final class StoredCursor implements HistoryCursor {
        private final SealedFile segment;
        private final long firstPosition;
        private final long lastPosition;
        private final BlockParser parser = new BlockParser();
        private final byte[] buffer = new byte[IoPacer.STEP_BYTES];
        private long nextBlock;

        StoredCursor(SealedFile segment, long firstPosition, long lastPosition) {
            this.segment = segment;
            this.firstPosition = firstPosition;
            this.lastPosition = lastPosition;
        }

        @Override
        public @Nullable HistoryRecord readNext() {
            while (true) {
                HistoryRecord record = parser.readNext();
                if (record != null && record.getPosition() >= firstPosition) {
                    return record.getPosition() <= lastPosition ? record : null;
                }
                if (record == null && !advanceBlock()) {
                    return null;
                }
            }
        }

        private boolean advanceBlock() {
            if (nextBlock == segment.getBlockCount()) {
                return false;
            }
            int bufferIndex = (int) (nextBlock % RecordLog.BLOCKS_PER_STEP);
            if (bufferIndex == 0) {
                int blockCount = (int) Math.min(RecordLog.BLOCKS_PER_STEP, segment.getBlockCount() - nextBlock);
                segment.getBlockReader().readBlocks(nextBlock, blockCount, buffer, 0);
            }
            parser.wrap(buffer, bufferIndex * DataFile.BLOCK_BYTES);
            nextBlock++;
            return true;
        }
    }
}
