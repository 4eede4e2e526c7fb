package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.history.FillStamp;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;

/** Consecutive history records, which one thread reads and resolves and another replays. Reusable. */
public final class RecordedBatch {
    /** The lookups of this many fills are prefetched together. */
    private static final int MAX_RECORD_COUNT = 128;

    private static final int MAX_BYTES = 10 << 10;

    private static final boolean[] NO_OLD_KEYS = new boolean[MAX_RECORD_COUNT];

    private final FillList fills = new FillList();
    private final long[] positions = new long[MAX_RECORD_COUNT];
    private final long[] fillTimestampsMicros = new long[MAX_RECORD_COUNT];
    private final boolean[] isFill = new boolean[MAX_RECORD_COUNT];

    // Only a record that the fast path declines is read from these.
    private final ByteWriter recordBytes = new ByteWriter(MAX_BYTES);
    private final int[] recordOffsets = new int[MAX_RECORD_COUNT + 1];
    private final int[] keyLengths = new int[MAX_RECORD_COUNT];
    private final int[] tradeDates = new int[MAX_RECORD_COUNT];

    private final ByteReader reader = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();
    private int recordCount;

    /** Replaces the contents with the next records of {@code cursor}. Returns false if the cursor has ended. */
    public boolean readRecords(HistoryCursor cursor) {
        fills.clear();
        recordBytes.clear();
        for (recordCount = 0; hasCapacity(); recordCount++) {
            HistoryRecord record = cursor.readNext();
            if (record == null) {
                return false;
            }
            copyRecord(record, recordCount);
            isFill[recordCount] = tryParseFill(recordCount);
        }
        return true;
    }

    /** Looks up accounts and instruments, on any thread. The replay repeats the lookups that fail. */
    public void resolveFills(ReferenceView reference) {
        reference.resolveIds(fills, NO_OLD_KEYS);
    }

    public int getRecordCount() {
        return recordCount;
    }

    /** Returns the records that pass {@link #isFill}, in order. */
    public FillList getFills() {
        return fills;
    }

    public boolean isFill(int index) {
        return isFill[index];
    }

    public long getPosition(int index) {
        return positions[index];
    }

    public long getFillTimestampMicros(int index) {
        return fillTimestampsMicros[index];
    }

    private boolean hasCapacity() {
        return recordCount < MAX_RECORD_COUNT && recordBytes.getLength() + FillHistory.MAX_RECORD_BYTES <= MAX_BYTES;
    }

    private void copyRecord(HistoryRecord record, int index) {
        positions[index] = record.getPosition();
        tradeDates[index] = record.getTradeDate();
        keyLengths[index] = record.getKeyLength();
        recordBytes.writeRaw(
                record.getBuffer(), record.getKeyOffset(), record.getKeyLength() + record.getValueLength());
        recordOffsets[index + 1] = recordBytes.getLength();
    }

    private boolean tryParseFill(int index) {
        byte[] buffer = recordBytes.getArray();
        int keyOffset = recordOffsets[index];
        int valueOffset = keyOffset + keyLengths[index];
        int endOffset = recordOffsets[index + 1];
        if (RecordKind.readTag(reader.wrap(buffer, valueOffset, endOffset - valueOffset)) != RecordKind.FILL) {
            return false;
        }
        fill.readBody(reader.wrap(buffer, keyOffset, endOffset - keyOffset));
        fills.addFill(fill);
        reader.skip(reader.getRemaining() - Long.BYTES);
        fillTimestampsMicros[index] = FillStamp.getTimestampMicros(reader.readLong());
        return true;
    }

    public HistoryRecord getRecord(int index) {
        int keyOffset = recordOffsets[index];
        int valueLength = recordOffsets[index + 1] - keyOffset - keyLengths[index];
        return new HistoryRecord()
                .wrap(
                        positions[index],
                        tradeDates[index],
                        recordBytes.getArray(),
                        keyOffset,
                        keyLengths[index],
                        valueLength);
    }
}
