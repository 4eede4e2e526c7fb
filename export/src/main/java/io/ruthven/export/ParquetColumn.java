package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;

/** One column of a flat Parquet schema. {@code precision} and {@code scale} apply to decimals only. */
record ParquetColumn(String name, Type type, int precision, int scale, boolean isOptional) {
    private static final int NOT_CONVERTED = -1;
    private static final int MAX_PRECISION = 38;

    /** The most digits that fit 12 bytes. */
    private static final int MAX_SHORT_PRECISION = 28;

    /** The codes are those of {@code Type} and {@code ConvertedType} in parquet.thrift. */
    enum Type {
        INT32(1, NOT_CONVERTED),
        STRING(6, 0),
        DECIMAL(7, 5);

        final int physicalCode;
        final int convertedCode;

        Type(int physicalCode, int convertedCode) {
            this.physicalCode = physicalCode;
            this.convertedCode = convertedCode;
        }
    }

    static ParquetColumn ofRequired(String name, Type type) {
        return new ParquetColumn(name, type, 0, 0, false);
    }

    static ParquetColumn ofDecimal(String name, int precision, int scale, boolean isOptional) {
        return new ParquetColumn(name, Type.DECIMAL, precision, scale, isOptional);
    }

    /**
     * Returns this decimal column if it holds values with these digit counts exactly, and otherwise the nearest one that
     * does. Beyond 38 digits that is text, since readers round a wider decimal.
     */
    ParquetColumn widenFor(int integerDigitCount, int fractionDigitCount) {
        if (integerDigitCount <= precision - scale && fractionDigitCount <= scale) {
            return this;
        }
        if (integerDigitCount + fractionDigitCount > MAX_PRECISION) {
            return new ParquetColumn(name, Type.STRING, 0, 0, isOptional);
        }
        return ofDecimal(
                name,
                MAX_PRECISION,
                Math.max(fractionDigitCount, Math.min(scale, MAX_PRECISION - integerDigitCount)),
                isOptional);
    }

    boolean canHold(MutableDecimal value) {
        return type == Type.STRING || (value.getScale() <= scale && value.countIntegerDigits() <= precision - scale);
    }

    /** Returns the number of bytes of a value in the plain encoding, or 0 if it varies. */
    int getValueLength() {
        return switch (type) {
            case INT32 -> Integer.BYTES;
            case STRING -> 0;
            case DECIMAL -> Long.BYTES + (precision <= MAX_SHORT_PRECISION ? Integer.BYTES : Long.BYTES);
        };
    }

    /** Appends {@code value} in the plain encoding of this column's type. */
    void writeDecimal(MutableDecimal value, ByteWriter output) {
        int exponent = scale - value.getScale();
        if (type == Type.STRING) {
            int start = output.writeInt(0).getLength();
            value.writeText(output);
            Bytes.putInt(output.getArray(), start - Integer.BYTES, output.getLength() - start);
        } else if (value.isCompact() && exponent <= Decimals.MAX_SCALE) {
            long factor = Decimals.getPowerOfTen(exponent);
            writeBigEndian(Math.multiplyHigh(value.getUnscaled(), factor), value.getUnscaled() * factor, output);
        } else {
            Int128 unscaled =
                    Int128.valueOf(value.toBigDecimal().setScale(scale).unscaledValue());
            writeBigEndian(unscaled.high(), unscaled.low(), output);
        }
    }

    ThriftStruct toSchemaElement() {
        ThriftStruct element = new ThriftStruct().putInt(1, type.physicalCode);
        if (type == Type.DECIMAL) {
            element.putInt(2, getValueLength());
        }
        element.putInt(3, isOptional ? 1 : 0).putString(4, name);
        if (type.convertedCode != NOT_CONVERTED) {
            element.putInt(6, type.convertedCode);
        }
        return type == Type.DECIMAL ? element.putInt(7, scale).putInt(8, precision) : element;
    }

    private void writeBigEndian(long high, long low, ByteWriter output) {
        if (precision <= MAX_SHORT_PRECISION) {
            output.writeInt(Integer.reverseBytes((int) high));
        } else {
            output.writeLong(Long.reverseBytes(high));
        }
        output.writeLong(Long.reverseBytes(low));
    }
}
