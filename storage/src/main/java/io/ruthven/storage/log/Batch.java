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

    /** Adds this batch to a hash of consecutive batches. In Raft, an index and its term identify all entries up to it. */
    long extendFingerprint(long fingerprint) {
        return mixHash(mixHash(mixHash(fingerprint, previousIndex), getLastIndex()), getLastTerm());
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

    private static long mixHash(long hash, long value) {
        return (Long.rotateLeft(hash, 29) ^ value) * 0x9E3779B97F4A7C15L;
    }
}
