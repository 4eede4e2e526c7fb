package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
        List<ThriftStruct> columnChunks = new ArrayList<>();
        for (ColumnEncoder encoder : encoders) {
            columnChunks.add(encoder.describeChunk(fileOffset, rowCount));
            for (ByteWriter pages : encoder.getPages()) {
                writeBytes(pages);
            }
        }
        rowGroups.add(new ThriftStruct()
                .putStructs(1, columnChunks)
                .putLong(
                        2,
                        encoders.stream()
                                .mapToLong(ColumnEncoder::getUncompressedLength)
                                .sum())
                .putLong(3, rowCount));
        totalRowCount += rowCount;
    }

    void writeFooter(List<ParquetColumn> columns, Map<String, String> metadata, boolean hasStatistics)
            throws IOException {
        List<ThriftStruct> schema = new ArrayList<>();
        schema.add(new ThriftStruct().putString(4, "schema").putInt(5, columns.size()));
        columns.forEach(column -> schema.add(column.toSchemaElement()));
        ThriftStruct file = new ThriftStruct()
                .putInt(1, FORMAT_VERSION)
                .putStructs(2, schema)
                .putLong(3, totalRowCount)
                .putStructs(4, rowGroups);
        if (!metadata.isEmpty()) {
            file.putStructs(
                    5,
                    new TreeMap<>(metadata)
                            .entrySet().stream()
                                    .map(entry -> new ThriftStruct()
                                            .putString(1, entry.getKey())
                                            .putString(2, entry.getValue()))
                                    .toList());
        }
        file.putString(6, "ruthven");
        if (hasStatistics) {
            // Readers ignore minima and maxima unless each column declares TYPE_ORDER.
            file.putStructs(
                    7, Collections.nCopies(columns.size(), new ThriftStruct().putStruct(1, new ThriftStruct())));
        }
        ByteWriter footer = file.encode(new ByteWriter());
        writeBytes(footer.writeInt(footer.getLength()).writeInt(MAGIC));
    }

    private void writeBytes(ByteWriter bytes) throws IOException {
        output.write(bytes.getArray(), 0, bytes.getLength());
        fileOffset += bytes.getLength();
    }
}
