package io.ruthven.history;

import io.ruthven.state.history.HistoryRecord;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import java.util.function.Consumer;

/** Reads a sealed history segment without an index, for tools that have no {@link DiskFillHistory}. */
public final class SegmentScanner {
    private SegmentScanner() {}

    /** Blocks to pass each record to {@code handler}, in which alone it is valid. */
    public static void scanRecords(SealedFile segment, Consumer<HistoryRecord> handler) {
        BlockParser parser = new BlockParser();
        byte[] buffer = new byte[IoPacer.STEP_BYTES];
        for (long firstBlock = 0; firstBlock < segment.getBlockCount(); firstBlock += RecordLog.BLOCKS_PER_STEP) {
            int blockCount = (int) Math.min(RecordLog.BLOCKS_PER_STEP, segment.getBlockCount() - firstBlock);
            segment.getBlockReader().readBlocks(firstBlock, blockCount, buffer, 0);
            for (int i = 0; i < blockCount; i++) {
                parser.wrap(buffer, i * DataFile.BLOCK_BYTES);
                for (HistoryRecord record = parser.readNext(); record != null; record = parser.readNext()) {
                    handler.accept(record);
                }
            }
        }
    }
}
