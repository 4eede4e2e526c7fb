package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Encodes a decimal that differs from row to row. Values are plain, because fastparquet misreads wide deltas. */
final class DecimalEncoder extends ColumnEncoder {
    private final ByteWriter values = new ByteWriter();

    DecimalEncoder(ParquetColumn column, @Nullable PageCodec codec) {
        super(column, PLAIN, codec);
    }

    void addDecimal(@Nullable MutableDecimal value) {
        addDefinitionLevel(value != null);
        if (value != null) {
            column.writeDecimal(value, values);
        }
    }

    @Override
    void drainValues(ByteWriter output) {
        includeInStatistics(values);
        output.writeRaw(values.getArray(), 0, values.getLength());
        values.clear();
    }
}
