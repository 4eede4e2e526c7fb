package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.history.FillStamp;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.collection.Prefetch;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import java.util.function.Consumer;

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

    /** Looks up accounts and instruments, on any thread. {@link #replayRecords} repeats the lookups that fail. */
    public void resolveFills(Ledger ledger) {
        ledger.getBook().resolveIds(fills, NO_OLD_KEYS);
    }

    /** Repeats the effects of plain fills on {@code ledger}, and passes each other record to {@code fallback}. */
    void replayRecords(Ledger ledger, RowRemovals earlierRemovals, Consumer<HistoryRecord> fallback) {
        Prefetch.keepLoads(ledger.getBook().getInstruments().prefetchUnits(fills));
        int fillIndex = 0;
        for (int index = 0; index < recordCount; index++) {
            if (isFill[index]) {
                earlierRemovals.flushTo(ledger.getContext().positions());
            }
            if (!isFill[index]
                    || !ledger.tryReplayFill(fills, fillIndex++, positions[index], fillTimestampsMicros[index])) {
                fallback.accept(getRecord(index));
            }
        }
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

    private HistoryRecord getRecord(int index) {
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
