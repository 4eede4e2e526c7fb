package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Frames encoded columns as a Parquet file. Field IDs are those of parquet.thrift. Unlike a library's writer, it takes
 * row groups that other threads have encoded.
 */
final class ParquetWriter {
    private static final int MAGIC = 'P' | 'A' << 8 | 'R' << 16 | '1' << 24;
    private static final int FORMAT_VERSION = 1;

    private final OutputStream output;

    private final List<ThriftStruct> rowGroups = new ArrayList<>();
    private long fileOffset;
    private long totalRowCount;

    ParquetWriter(OutputStream output) throws IOException {
        this.output = output;

        writeBytes(new ByteWriter().writeInt(MAGIC));
    }

    void writeRowGroup(int rowCount, List<ColumnEncoder> encoders) throws IOException {
        long startOffset = fileOffset;
        List<ThriftStruct> columnChunks = new ArrayList<>();
        for (ColumnEncoder encoder : encoders) {
            columnChunks.add(encoder.describeChunk(fileOffset, rowCount));
            for (ByteWriter pages : encoder.getPages()) {
                writeBytes(pages);
            }
        }
        rowGroups.add(new ThriftStruct()
                .putStructs(1, columnChunks)
                .putLong(2, fileOffset - startOffset)
                .putLong(3, rowCount));
        totalRowCount += rowCount;
    }

    void writeFooter(List<ParquetColumn> columns) throws IOException {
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

    private void writeBytes(ByteWriter bytes) throws IOException {
        output.write(bytes.getArray(), 0, bytes.getLength());
        fileOffset += bytes.getLength();
    }
}
