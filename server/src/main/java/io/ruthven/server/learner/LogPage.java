package io.ruthven.server.learner;

import java.util.List;
import java.util.ArrayList;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.ByteReader;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.EntryType;

/**
 * Committed entries that follow the committed entry at {@code previousIndex}. A page without entries is a heartbeat or,
 * if {@code previousIndex} is beyond the subscriber's log, says that the source has compacted the entries in between.
 */
record LogPage(long previousIndex, long previousTerm, List<LogEntry> entries) {
    private static final int MAX_HEADER_BYTES = 20;

    long getLastIndex() { return previousIndex + entries.size(); }

    int estimateByteCount() {
        return MAX_HEADER_BYTES + entries.stream().mapToInt(entry -> MAX_HEADER_BYTES + entry.payload().length).sum();
    }

    byte[] toBytes() {
        ByteWriter writer = new ByteWriter(estimateByteCount()).writeVarLong(previousIndex).writeVarLong(previousTerm);
        for (LogEntry entry : entries) {
            writer.writeVarLong(entry.term()).writeByte(entry.type().getCode()).writeBytes(entry.payload());
        }
        return writer.toByteArray();
    }

    static LogPage decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        long previousIndex = reader.readVarLong();
        long previousTerm = reader.readVarLong();
        List<LogEntry> entries = new ArrayList<>();
        while (reader.hasRemaining()) {
            entries.add(new LogEntry(previousIndex + entries.size() + 1, reader.readVarLong(), EntryType.fromCode(reader.readUnsignedByte()), reader.readBytes()));
        }
        return new LogPage(previousIndex, previousTerm, entries);
    }
}
