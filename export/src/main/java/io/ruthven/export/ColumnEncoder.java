package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * Encodes one Parquet column of one row group at a time, as uncompressed version 1 pages. Field IDs and codes are those
 * of parquet.thrift.
 */
abstract class ColumnEncoder {
    static final int PLAIN = 0;

    static final int RLE_DICTIONARY = 8;

    private static final int RLE = 3;
    private static final int DATA_PAGE = 0;
    private static final int DICTIONARY_PAGE = 2;
    private static final int UNCOMPRESSED = 0;

    final ParquetColumn column;
    private final int encoding;

    private final ByteWriter contents = new ByteWriter();
    private final ByteWriter dictionaryPage = new ByteWriter();
    private final ByteWriter dataPages = new ByteWriter();
    private final ByteWriter levels = new ByteWriter();
    private boolean isRunPresent = true;
    private int runLength;

    ColumnEncoder(ParquetColumn column, int encoding) {
        this.column = column;
        this.encoding = encoding;
    }

    /** Writes and discards the values that were added since the last page. */
    abstract void drainValues(ByteWriter output);

    final void startRowGroup() {
        dictionaryPage.clear();
        dataPages.clear();
    }

    final void addDefinitionLevel(boolean isPresent) {
        if (isRunPresent != isPresent) {
            endRun();
            isRunPresent = isPresent;
        }
        runLength++;
    }

    void finishRowGroup() {}

    final void finishDataPage(int rowCount) {
        contents.clear();
        endRun();
        if (column.isOptional()) {
            contents.writeInt(levels.getLength()).writeRaw(levels.getArray(), 0, levels.getLength());
        }
        levels.clear();
        drainValues(contents);
        ThriftStruct header = new ThriftStruct()
                .putInt(1, rowCount)
                .putInt(2, encoding)
                .putInt(3, RLE)
                .putInt(4, RLE);
        createPageHeader(DATA_PAGE, contents).putStruct(5, header).encode(dataPages);
        dataPages.writeRaw(contents.getArray(), 0, contents.getLength());
    }

    final void writeDictionaryPage(int entryCount, ByteWriter entries) {
        ThriftStruct header = new ThriftStruct().putInt(1, entryCount).putInt(2, PLAIN);
        createPageHeader(DICTIONARY_PAGE, entries).putStruct(7, header).encode(dictionaryPage);
        dictionaryPage.writeRaw(entries.getArray(), 0, entries.getLength());
    }

    /** Returns the column chunk's bytes in file order. */
    final List<ByteWriter> getPages() {
        return List.of(dictionaryPage, dataPages);
    }

    final ThriftStruct describeChunk(long fileOffset, int rowCount) {
        boolean hasDictionary = encoding == RLE_DICTIONARY;
        int length = dictionaryPage.getLength() + dataPages.getLength();
        ThriftStruct metadata = new ThriftStruct()
                .putInt(1, column.type().physicalCode)
                .putInts(2, hasDictionary ? List.of(encoding, RLE, PLAIN) : List.of(encoding, RLE))
                .putStrings(3, List.of(column.name()))
                .putInt(4, UNCOMPRESSED)
                .putLong(5, rowCount)
                .putLong(6, length)
                .putLong(7, length)
                .putLong(9, fileOffset + dictionaryPage.getLength());
        if (hasDictionary) {
            metadata.putLong(11, fileOffset);
        }
        return new ThriftStruct().putLong(2, 0).putStruct(3, metadata);
    }

    private void endRun() {
        if (runLength > 0) {
            levels.writeVarLong((long) runLength << 1).writeBoolean(isRunPresent);
            runLength = 0;
        }
    }

    private static ThriftStruct createPageHeader(int pageType, ByteWriter contents) {
        return new ThriftStruct()
                .putInt(1, pageType)
                .putInt(2, contents.getLength())
                .putInt(3, contents.getLength());
    }
}
