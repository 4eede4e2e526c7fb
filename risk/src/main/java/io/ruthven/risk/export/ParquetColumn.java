package io.ruthven.risk.export;

/** One column of a flat Parquet schema. {@code scale} applies to decimals only. */
record ParquetColumn(String name, Type type, int scale, boolean isOptional) {
    private static final int NOT_CONVERTED = -1;

    /** The codes are those of {@code Type} and {@code ConvertedType} in parquet.thrift. */
    enum Type {
        INT32(1, NOT_CONVERTED, 0),
        STRING(6, 0, 0),
        DECIMAL64(2, 5, 18),
        DECIMAL128(7, 5, 38);

        final int physicalCode;
        final int convertedCode;
        final int precision;

        Type(int physicalCode, int convertedCode, int precision) {
            this.physicalCode = physicalCode;
            this.convertedCode = convertedCode;
            this.precision = precision;
        }
    }

    static ParquetColumn ofRequired(String name, Type type) {
        return new ParquetColumn(name, type, 0, false);
    }

    /** Chooses the narrowest exact type. Beyond 38 digits it is text, since readers round a wider decimal. */
    static ParquetColumn ofDecimal(String name, int integerDigitCount, int scale, boolean isOptional) {
        int precision = integerDigitCount + scale;
        if (precision > Type.DECIMAL128.precision) {
            return new ParquetColumn(name, Type.STRING, 0, isOptional);
        }
        return new ParquetColumn(
                name, precision > Type.DECIMAL64.precision ? Type.DECIMAL128 : Type.DECIMAL64, scale, isOptional);
    }

    ThriftStruct toSchemaElement() {
        ThriftStruct element = new ThriftStruct().putInt(1, type.physicalCode);
        if (type == Type.DECIMAL128) {
            element.putInt(2, 2 * Long.BYTES);
        }
        element.putInt(3, isOptional ? 1 : 0).putString(4, name);
        if (type.convertedCode != NOT_CONVERTED) {
            element.putInt(6, type.convertedCode);
        }
        return type.precision == 0 ? element : element.putInt(7, scale).putInt(8, type.precision);
    }
}
