package io.ruthven.risk.export;

import io.ruthven.protocol.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Frames encoded pages as a Parquet file: one uncompressed version 1 data page per column and row group. Field IDs and
 * codes are those of parquet.thrift. Unlike a library's writer, it takes row groups that other threads have encoded.
 */
final class ParquetWriter {
    private static final int MAGIC = 'P' | 'A' << 8 | 'R' << 16 | '1' << 24;
    private static final int FORMAT_VERSION = 1;
    private static final int DATA_PAGE = 0;
    private static final int UNCOMPRESSED = 0;
    private static final int PLAIN = 0;
    private static final int RLE = 3;

    private final OutputStream output;
    private final List<ParquetColumn> columns;
    private final List<ThriftStruct> rowGroups = new ArrayList<>();
    private long fileOffset;
    private long totalRowCount;

    ParquetWriter(OutputStream output, List<ParquetColumn> columns) throws IOException {
        this.output = output;
        this.columns = columns;
        writeBytes(new ByteWriter().writeInt(MAGIC));
    }

    void writeRowGroup(int rowCount, List<ParquetPage> pages) throws IOException {
        long startOffset = fileOffset;
        List<ThriftStruct> columnChunks = new ArrayList<>();
        for (ParquetPage page : pages) {
            columnChunks.add(writeColumnChunk(rowCount, page));
        }
        rowGroups.add(new ThriftStruct()
                .putStructs(1, columnChunks)
                .putLong(2, fileOffset - startOffset)
                .putLong(3, rowCount));
        totalRowCount += rowCount;
    }

    void writeFooter() throws IOException {
        List<ThriftStruct> schema = new ArrayList<>();
        schema.add(new ThriftStruct().putString(4, "schema").putInt(5, columns.size()));
        columns.forEach(column -> schema.add(column.toSchemaElement()));
        ByteWriter footer = new ThriftStruct()
                .putInt(1, FORMAT_VERSION)
                .putStructs(2, schema)
                .putLong(3, totalRowCount)
                .putStructs(4, rowGroups)
                .putString(6, "ruthven")
                .encode(new ByteWriter());
        writeBytes(footer.writeInt(footer.getLength()).writeInt(MAGIC));
    }

    private ThriftStruct writeColumnChunk(int rowCount, ParquetPage page) throws IOException {
        long pageOffset = fileOffset;
        ByteWriter levels = page.finishLevels();
        int pageLength = levels.getLength() + page.getValues().getLength();
        ThriftStruct dataPageHeader = new ThriftStruct()
                .putInt(1, rowCount)
                .putInt(2, PLAIN)
                .putInt(3, RLE)
                .putInt(4, RLE);
        ThriftStruct pageHeader = new ThriftStruct()
                .putInt(1, DATA_PAGE)
                .putInt(2, pageLength)
                .putInt(3, pageLength)
                .putStruct(5, dataPageHeader);
        writeBytes(pageHeader.encode(new ByteWriter()));
        writeBytes(levels);
        writeBytes(page.getValues());

        long chunkLength = fileOffset - pageOffset;
        ThriftStruct metadata = new ThriftStruct()
                .putInt(1, page.getColumn().type().physicalCode)
                .putInts(2, List.of(PLAIN, RLE))
                .putStrings(3, List.of(page.getColumn().name()))
                .putInt(4, UNCOMPRESSED)
                .putLong(5, rowCount)
                .putLong(6, chunkLength)
                .putLong(7, chunkLength)
                .putLong(9, pageOffset);
        return new ThriftStruct().putLong(2, 0).putStruct(3, metadata);
    }

    private void writeBytes(ByteWriter bytes) throws IOException {
        output.write(bytes.getArray(), 0, bytes.getLength());
        fileOffset += bytes.getLength();
    }
}
