package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one Parquet column of one row group at a time, as version 1 pages. With a codec, it compresses them and keeps
 * statistics. Field IDs and codes are those of parquet.thrift.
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
    private final @Nullable PageCodec codec;

    private final ByteWriter contents = new ByteWriter();
    private final ByteWriter dictionaryPage = new ByteWriter();
    private final ByteWriter dataPages = new ByteWriter();
    private final ByteWriter levels = new ByteWriter();
    private final ByteWriter compressedContents = new ByteWriter();
    private @Nullable ColumnStatistics statistics;
    private long uncompressedLength;
    private int nullCount;
    private boolean isRunPresent = true;
    private int runLength;

    ColumnEncoder(ParquetColumn column, int encoding, @Nullable PageCodec codec) {
        this.column = column;
        this.codec = codec;
        this.encoding = encoding;
    }

    /** Writes and discards the values that were added since the last page. */
    abstract void drainValues(ByteWriter output);

    final void startRowGroup() {
        dictionaryPage.clear();
        dataPages.clear();
        uncompressedLength = 0;
        nullCount = 0;
        statistics = codec == null ? null : new ColumnStatistics(column);
    }

    /** {@code values} are in the plain encoding. */
    final void includeInStatistics(ByteWriter values) {
        if (statistics != null) {
            statistics.includeValues(values);
        }
    }

    final long getUncompressedLength() {
        return uncompressedLength;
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
        writePage(DATA_PAGE, header, contents, dataPages);
    }

    final void writeDictionaryPage(int entryCount, ByteWriter entries) {
        ThriftStruct header = new ThriftStruct().putInt(1, entryCount).putInt(2, PLAIN);
        writePage(DICTIONARY_PAGE, header, entries, dictionaryPage);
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
                .putInt(4, codec == null ? UNCOMPRESSED : codec.getCode())
                .putLong(5, rowCount)
                .putLong(6, uncompressedLength)
                .putLong(7, length)
                .putLong(9, fileOffset + dictionaryPage.getLength());
        if (hasDictionary) {
            metadata.putLong(11, fileOffset);
        }
        if (statistics != null) {
            metadata.putStruct(12, statistics.describeValues(nullCount));
        }
        return new ThriftStruct().putLong(2, 0).putStruct(3, metadata);
    }

    private void endRun() {
        if (runLength > 0) {
            levels.writeVarLong((long) runLength << 1).writeBoolean(isRunPresent);
            nullCount += isRunPresent ? 0 : runLength;
            runLength = 0;
        }
    }

    private void writePage(int pageType, ThriftStruct typeHeader, ByteWriter page, ByteWriter output) {
        ByteWriter stored = page;
        if (codec != null) {
            compressedContents.clear();
            codec.compressPage(page, compressedContents);
            stored = compressedContents;
        }
        int headerOffset = output.getLength();
        new ThriftStruct()
                .putInt(1, pageType)
                .putInt(2, page.getLength())
                .putInt(3, stored.getLength())
                .putStruct(pageType == DATA_PAGE ? 5 : 7, typeHeader)
                .encode(output);
        uncompressedLength += output.getLength() - headerOffset + page.getLength();
        output.writeRaw(stored.getArray(), 0, stored.getLength());
    }
}
