package io.ruthven.server.learner;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Committed entries that follow the committed entry at {@code previousIndex}. A page without entries is a heartbeat or,
 * if {@code previousIndex} is beyond the subscriber's log, says that the source has compacted the entries in between.
 */
record LogPage(long previousIndex, long previousTerm, List<LogEntry> entries) {
    private static final int MAX_HEADER_BYTES = 24;

    long getLastIndex() {
        return previousIndex + entries.size();
    }

    int estimateByteCount() {
        return MAX_HEADER_BYTES
                + entries.stream()
                        .mapToInt(entry -> MAX_HEADER_BYTES + entry.payload().length)
                        .sum();
    }

    byte[] toBytes() {
        ByteWriter writer =
                new ByteWriter(estimateByteCount()).writeVarLong(previousIndex).writeVarLong(previousTerm);
        for (LogEntry entry : entries) {
            writer.writeVarLong(entry.term()).writeByte(entry.type().getCode()).writeBytes(entry.payload());
        }
        return writer.writeInt(computeChecksum(writer.getArray(), writer.getLength()))
                .toByteArray();
    }

    static LogPage decode(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || new ByteReader(bytes, length, Integer.BYTES).readInt() != computeChecksum(bytes, length)) {
            throw new MalformedDataException("a page of the log fails its checksum");
        }
        ByteReader reader = new ByteReader(bytes, 0, length);
        long previousIndex = reader.readVarLong();
        long previousTerm = reader.readVarLong();
        List<LogEntry> entries = new ArrayList<>();
        while (reader.hasRemaining()) {
            entries.add(new LogEntry(
                    previousIndex + entries.size() + 1,
                    reader.readVarLong(),
                    EntryType.fromCode(reader.readUnsignedByte()),
                    reader.readBytes()));
        }
        return new LogPage(previousIndex, previousTerm, entries);
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
