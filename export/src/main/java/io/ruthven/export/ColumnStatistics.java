package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum and maximum of one column chunk, in the sort order that Parquet defines for the column's type. */
final class ColumnStatistics {
    private final ParquetColumn column;
    private byte @Nullable [] minimum;
    private byte @Nullable [] maximum;

    ColumnStatistics(ParquetColumn column) {
        this.column = column;
    }

    /** Includes each of {@code values}, which are in the plain encoding. */
    void includeValues(ByteWriter values) {
        byte[] bytes = values.getArray();
        int fixedLength = column.getValueLength();
        for (int end = 0; end < values.getLength(); ) {
            int start = fixedLength > 0 ? end : end + Integer.BYTES;
            end = start + (fixedLength > 0 ? fixedLength : Bytes.getInt(bytes, end));
            if (minimum == null || compareValues(bytes, start, end, minimum) < 0) {
                minimum = Arrays.copyOfRange(bytes, start, end);
            }
            if (maximum == null || compareValues(bytes, start, end, maximum) > 0) {
                maximum = Arrays.copyOfRange(bytes, start, end);
            }
        }
    }

    /** Returns the {@code Statistics} of parquet.thrift. */
    ThriftStruct describeValues(long nullCount) {
        ThriftStruct statistics = new ThriftStruct().putLong(3, nullCount);
        return minimum == null || maximum == null
                ? statistics
                : statistics.putBytes(5, maximum).putBytes(6, minimum);
    }

    private int compareValues(byte[] bytes, int start, int end, byte[] other) {
        if (column.type() == ParquetColumn.Type.INT32) {
            return Integer.compare(Bytes.getInt(bytes, start), Bytes.getInt(other, 0));
        }
        // A decimal is in big-endian two's complement, so only its first byte is signed.
        if (column.type() == ParquetColumn.Type.DECIMAL && bytes[start] != other[0]) {
            return Byte.compare(bytes[start], other[0]);
        }
        return Arrays.compareUnsigned(bytes, start, end, other, 0, other.length);
    }
}
