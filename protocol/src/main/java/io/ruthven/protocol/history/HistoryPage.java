package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The answer to a history query: records as stored, a 0 byte and {@code nextPosition}. The replica copies records
 * without decoding them.
 *
 * @param nextPosition the page has every selected entry from the query's first position to before this one,
 *     which is beyond the query's range if the replica knows that nothing up to it is selected
 * @param nextRecordIndex the number of records at {@code nextPosition} that the page covers too; omitted if 0
 */
public record HistoryPage(List<HistoryEntry> entries, long nextPosition, int nextRecordIndex) {
    /** Writes a record whose value directly follows its key. {@code position} is at least 1. */
    public static void writeRecord(
            ByteWriter page, long position, byte[] buffer, int keyOffset, int keyLength, int valueLength) {
        page.writeVarLong(position).writeVarLong(keyLength).writeVarLong(valueLength);
        page.writeRaw(buffer, keyOffset, keyLength + valueLength);
    }

    /** Writes a record without a key for {@code entry}, which has at most {@link HistoryEntry#MAX_CHANGE_COUNT} changes. */
    public static void writeEntry(ByteWriter page, HistoryEntry entry) {
        ByteWriter value = new ByteWriter();
        HistoryEntry.writeHead(value, entry.timestampMicros(), entry.principal(), entry.command(), entry.result());
        HistoryEntry.writeTail(value, EncodedChanges.of(entry.changes()), 0, entry.continuation());
        writeRecord(page, entry.position(), value.getArray(), 0, 0, value.getLength());
    }

    public static void writeEnd(ByteWriter page, long nextPosition, int nextRecordIndex) {
        page.writeVarLong(0).writeVarLong(nextPosition);
        if (nextRecordIndex > 0) {
            page.writeVarLong(nextRecordIndex);
        }
    }

    public static HistoryPage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        List<HistoryEntry> entries = new ArrayList<>();
        for (long position = reader.readVarLong(); position != 0; position = reader.readVarLong()) {
            int keyLength = reader.readVarInt(reader.getRemaining());
            int valueLength = reader.readVarInt(reader.getRemaining());
            int keyOffset = reader.skip(keyLength + valueLength);
            HistoryEntry entry = HistoryEntry.decode(position, bytes, keyOffset, keyLength, valueLength);
            if (entry == null) {
                throw new MalformedDataException("the record at position " + position + " is not a history entry");
            }
            entries.add(entry);
        }
        HistoryPage page = new HistoryPage(
                entries, reader.readVarLong(), reader.hasRemaining() ? reader.readVarInt(Integer.MAX_VALUE) : 0);
        reader.requireEnd();
        return page;
    }
}
