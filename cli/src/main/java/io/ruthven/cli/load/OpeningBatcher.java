package io.ruthven.cli.load;

import io.ruthven.cli.load.OpeningRecords.Row;
import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.cut.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides one sorted run into batches, each the largest {@link BatchRange} whose rows fit and share a reason. */
final class OpeningBatcher {
    @SuppressWarnings("ArrayRecordComponent")
    private record RangeBatch(OpeningRecords records, BatchRange range, OpeningBatch command, long[] lineNumbers)
            implements BatchSubmitter.Batch {
        @Override
        public List<OpeningPosition> listSingleCommands() {
            List<OpeningPosition> singles = new ArrayList<>();
            for (OpeningRows.Cursor row = command.rows().openCursor(); row.advance(); ) {
                long key = RowKey.pack(row.getAccountId(), row.getInstrumentId());
                singles.add(
                        records.createSingle(new Row(0, key, row.getQuantity(), row.getCash(), command.reason(), "")));
            }
            return singles;
        }

        @Override
        public BatchSubmitter.@Nullable Batch createAlternative() {
            BatchRange next = range.withNextAttempt();
            OpeningBatch renamed =
                    new OpeningBatch(next.createId(records.getTradeDate()), command.rows(), command.reason());
            return next.attempt() > BatchRange.MAX_ATTEMPT ? null : new RangeBatch(records, next, renamed, lineNumbers);
        }
    }

    private final OpeningRecords records;
    private final List<BatchSubmitter.Batch> batches = new ArrayList<>();
    private final List<Row> waitingRows = new ArrayList<>();
    private final OpeningRows.Builder builder = new OpeningRows.Builder();
    private long previousKey;

    private OpeningBatcher(OpeningRecords records) {
        this.records = records;
    }

    /** Adds the rows with a {@code booking_id} to {@code lines}, and all rows unless {@code usesBatches}. */
    static List<BatchSubmitter.Batch> createBatches(
            SortedRun run, OpeningRecords records, boolean usesBatches, LineQueue lines) {
        OpeningBatcher batcher = new OpeningBatcher(records);
        for (int index = 0; index < run.getRecordCount(); index++) {
            Row row = records.decodeRow(run, index);
            if (usesBatches && row.bookingId().isEmpty()) {
                batcher.waitingRows.add(row);
            } else {
                lines.addCommand(row.lineNumber(), records.createSingle(row));
            }
            if (batcher.waitingRows.size() > OpeningRows.MAX_ROW_COUNT) {
                batcher.takeBatch(OpeningRows.MAX_ROW_COUNT);
            }
        }
        while (!batcher.waitingRows.isEmpty()) {
            batcher.takeBatch(batcher.waitingRows.size());
        }
        return batcher.batches;
    }

    /** Takes at least one of the first {@code maxRowCount} waiting rows. */
    private void takeBatch(int maxRowCount) {
        Row first = waitingRows.get(0);
        long excludedKey =
                maxRowCount < waitingRows.size() ? waitingRows.get(maxRowCount).key() : 0;
        BatchRange range = BatchRange.separateKey(first.key(), previousKey, excludedKey);
        int maxByteCount = OpeningBatch.getMaxRowBytes(first.reason());
        int rowCount = 0;
        for (;
                rowCount < maxRowCount
                        && range.containsKey(waitingRows.get(rowCount).key());
                rowCount++) {
            Row row = waitingRows.get(rowCount);
            int accountId = RowKey.getAccountId(row.key());
            int instrumentId = RowKey.getInstrumentId(row.key());
            if (!row.reason().equals(first.reason()) || !builder.canAddRow(accountId, instrumentId, maxByteCount)) {
                builder.takeRows();
                takeBatch(rowCount);
                return;
            }
            builder.addRow(accountId, instrumentId, row.quantity(), row.cash());
        }
        List<Row> rows = waitingRows.subList(0, rowCount);
        OpeningBatch batch =
                new OpeningBatch(range.createId(records.getTradeDate()), builder.takeRows(), first.reason());
        batches.add(new RangeBatch(
                records, range, batch, rows.stream().mapToLong(Row::lineNumber).toArray()));
        previousKey = rows.get(rowCount - 1).key();
        rows.clear();
    }
}
