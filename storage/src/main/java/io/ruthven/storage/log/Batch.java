package io.ruthven.storage.log;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The contents of one write and sync: discard the entries above {@code previousIndex}, then append {@code entries}. */
record Batch(long previousIndex, long previousTerm, List<LogEntry> entries) {
    long getLastIndex() {
        return previousIndex + entries.size();
    }

    long getLastTerm() {
        return entries.isEmpty()
                ? previousTerm
                : entries.get(entries.size() - 1).term();
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(previousIndex).writeVarLong(previousTerm);
        for (LogEntry entry : entries) {
            writer.writeVarLong(entry.term()).writeByte(entry.type().getCode()).writeBytes(entry.payload());
        }
    }

    static Batch decode(ByteReader reader) {
        Batch batch = new Batch(reader.readVarLong(), reader.readVarLong(), new ArrayList<>());
        while (reader.hasRemaining()) {
            batch.entries.add(new LogEntry(
                    batch.getLastIndex() + 1,
                    reader.readVarLong(),
                    EntryType.fromCode(reader.readUnsignedByte()),
                    reader.readBytes()));
        }
        return batch;
    }
}
