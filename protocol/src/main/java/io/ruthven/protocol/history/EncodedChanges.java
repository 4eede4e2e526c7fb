package io.ruthven.protocol.history;

import static io.ruthven.protocol.history.HistoryEntry.MAX_CHANGE_COUNT;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.feed.ChangeSink;
import java.util.Arrays;
import java.util.List;

/** Any number of encoded {@link RowChange}s, in chunks that each fill one {@link HistoryEntry}. */
public final class EncodedChanges {
    private final ByteWriter bytes = new ByteWriter(64);
    private int[] chunkEnds = new int[1];
    private final ByteWriter scales = new ByteWriter(0);
    private int changeCount;

    public static EncodedChanges of(List<RowChange> changes) {
        EncodedChanges encoded = new EncodedChanges();
        changes.forEach(encoded::addChange);
        return encoded;
    }

    /** Adds a change that a booking applies, with the scales of its instrument for {@link #writeScales}. */
    public void addAppliedChange(RowChange change, InstrumentUnits units) {
        addChange(change);
        scales.writeShort(ChangeSink.packScales(units.quantityScale(), units.getCashScale()));
    }

    /** Writes the scales of each change of one chunk. Requires that all came from {@link #addAppliedChange}. */
    public void writeScales(int chunkIndex, ByteWriter writer) {
        writer.writeRaw(
                scales.getArray(), chunkIndex * MAX_CHANGE_COUNT * Short.BYTES, countChanges(chunkIndex) * Short.BYTES);
    }

    private int countChanges(int chunkIndex) {
        return Math.min(MAX_CHANGE_COUNT, changeCount - chunkIndex * MAX_CHANGE_COUNT);
    }

    private void addChange(RowChange change) {
        int chunkIndex = changeCount++ / MAX_CHANGE_COUNT;
        if (chunkIndex == chunkEnds.length) {
            chunkEnds = Arrays.copyOf(chunkEnds, 2 * chunkIndex);
        }
        change.encode(bytes);
        chunkEnds[chunkIndex] = bytes.getLength();
    }

    public int getChunkCount() {
        return (changeCount + MAX_CHANGE_COUNT - 1) / MAX_CHANGE_COUNT;
    }

    /** Writes one chunk as a list. Index 0 is valid even if there is no change. */
    void writeChunk(int chunkIndex, ByteWriter writer) {
        int start = chunkIndex == 0 ? 0 : chunkEnds[chunkIndex - 1];
        writer.writeVarLong(countChanges(chunkIndex)).writeRaw(bytes.getArray(), start, chunkEnds[chunkIndex] - start);
    }
}
