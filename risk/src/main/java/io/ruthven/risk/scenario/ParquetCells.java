package io.ruthven.risk.scenario;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Converts the current value of a Parquet column, which must not be null. */
final class ParquetCells {
    private ParquetCells() {}

    static boolean isText(ColumnDescriptor column) {
        return getAnnotation(column) instanceof StringLogicalTypeAnnotation;
    }

    static boolean isNumber(ColumnDescriptor column) {
        LogicalTypeAnnotation annotation = getAnnotation(column);
        return annotation instanceof DecimalLogicalTypeAnnotation
                || (annotation instanceof IntLogicalTypeAnnotation integer && integer.isSigned())
                || (annotation == null
                        && switch (column.getPrimitiveType().getPrimitiveTypeName()) {
                            case DOUBLE, FLOAT, INT32, INT64 -> true;
                            default -> false;
                        });
    }

    /** Requires {@link #isNumber}. */
    static double readNumber(ColumnReader reader) {
        ColumnDescriptor column = reader.getDescriptor();
        int scale = getAnnotation(column) instanceof DecimalLogicalTypeAnnotation decimal ? decimal.getScale() : 0;
        return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
            case DOUBLE -> reader.getDouble();
            case FLOAT -> reader.getFloat();
            case INT32 -> BigDecimal.valueOf(reader.getInteger(), scale).doubleValue();
            case INT64 -> BigDecimal.valueOf(reader.getLong(), scale).doubleValue();
            default -> new BigDecimal(new BigInteger(reader.getBinary().getBytes()), scale).doubleValue();
        };
    }

    /** Throws {@link DateTimeException} unless the value names one date. */
    static LocalDate readDate(ColumnReader reader) {
        ColumnDescriptor column = reader.getDescriptor();
        LogicalTypeAnnotation annotation = getAnnotation(column);
        if (annotation instanceof DateLogicalTypeAnnotation) {
            return LocalDate.ofEpochDay(reader.getInteger());
        }
        if (isText(column)) {
            return LocalDate.parse(reader.getBinary().toStringUsingUTF8());
        }
        if (!(annotation instanceof TimestampLogicalTypeAnnotation timestamp)) {
            PrimitiveTypeName type = column.getPrimitiveType().getPrimitiveTypeName();
            throw new DateTimeException("the type is " + type + "; expected DATE, TIMESTAMP or text as YYYY-MM-DD");
        }
        long unitsPerDay = switch (timestamp.getUnit()) {
            case MILLIS -> TimeUnit.DAYS.toMillis(1);
            case MICROS -> TimeUnit.DAYS.toMicros(1);
            case NANOS -> TimeUnit.DAYS.toNanos(1);
        };
        // Parquet drops the zone of an instant, so midnight in Tokyo would be read as the day before.
        if (timestamp.isAdjustedToUTC() && reader.getLong() % unitsPerDay != 0) {
            throw new DateTimeException("the date of a timestamp with a time zone is ambiguous; store it as DATE");
        }
        return LocalDate.ofEpochDay(Math.floorDiv(reader.getLong(), unitsPerDay));
    }

    private static LogicalTypeAnnotation getAnnotation(ColumnDescriptor column) {
        return column.getPrimitiveType().getLogicalTypeAnnotation();
    }
}
