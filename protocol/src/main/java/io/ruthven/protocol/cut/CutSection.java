package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/**
 * The lists that follow the header, in file order. Each is split into parts of a fixed entry count, so the header
 * determines the contents of every part and parts can be rendered, sent and decoded independently.
 */
public enum CutSection {
    SOURCES(1, 2000),
    INSTRUMENTS(2, 2000),
    ACCOUNTS(3, 2000),
    MARKS(4, 16_384),
    EXCHANGE_RATES(5, 2000),
    ROWS(6, RowCodec.CHUNK_ROW_COUNT);

    private final int code;
    private final int entriesPerPart;

    CutSection(int code, int entriesPerPart) {
        this.code = code;
        this.entriesPerPart = entriesPerPart;
    }

    int getCode() {
        return code;
    }

    public int countParts(long entryCount) {
        return Math.toIntExact((entryCount + entriesPerPart - 1) / entriesPerPart);
    }

    /** Returns the index of the first entry of this section's part {@code index}. */
    public long getFirstEntry(int index) {
        return (long) index * entriesPerPart;
    }

    /** Returns how many of {@code entryCount} entries are in this section's part {@code index}. */
    public int countEntries(int index, long entryCount) {
        return (int) Math.min(entriesPerPart, entryCount - getFirstEntry(index));
    }

    public void writePrefix(ByteWriter writer, int entryCount) {
        writer.writeInt(code).writeInt(entryCount);
    }

    void readPrefix(ByteReader reader, int expectedEntryCount) {
        int actualCode = reader.readInt();
        int actualEntryCount = reader.readInt();
        if (actualCode != code || actualEntryCount != expectedEntryCount) {
            throw new MalformedDataException("expected a part of section " + code + " with " + expectedEntryCount
                    + " entries, found section " + actualCode + " with " + actualEntryCount);
        }
    }
}
