package io.ruthven.risk.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import org.jspecify.annotations.Nullable;

/** A reusable data page: run-length encoded definition levels for an optional column, then plain values. */
final class ParquetPage {
    private final ParquetColumn column;
    private final ByteWriter levels = new ByteWriter();
    private final ByteWriter values = new ByteWriter();
    private boolean isRunPresent = true;
    private int runLength;

    ParquetPage(ParquetColumn column) {
        this.column = column;
    }

    ParquetColumn getColumn() {
        return column;
    }

    ByteWriter getValues() {
        return values;
    }

    void clear() {
        levels.clear();
        values.clear();
    }

    void addInt(int value) {
        values.writeInt(value);
    }

    void addString(byte[] utf8) {
        values.writeInt(utf8.length).writeRaw(utf8, 0, utf8.length);
    }

    void addDecimal(@Nullable MutableDecimal value) {
        if (isRunPresent != (value != null)) {
            endRun();
            isRunPresent = !isRunPresent;
        }
        runLength++;
        if (value == null) {
            return;
        }
        if (column.type() == ParquetColumn.Type.DECIMAL64) {
            values.writeLong(value.getUnscaled() * Decimals.getPowerOfTen(column.scale() - value.getScale()));
        } else if (column.type() == ParquetColumn.Type.DECIMAL128) {
            addDecimal128(value);
        } else {
            int start = values.writeInt(0).getLength();
            value.writeText(values);
            Bytes.putInt(values.getArray(), start - Integer.BYTES, values.getLength() - start);
        }
    }

    /** Returns the bytes that precede the values. */
    ByteWriter finishLevels() {
        endRun();
        ByteWriter prefixed = new ByteWriter();
        return column.isOptional()
                ? prefixed.writeInt(levels.getLength()).writeRaw(levels.getArray(), 0, levels.getLength())
                : prefixed;
    }

    private void addDecimal128(MutableDecimal value) {
        int exponent = column.scale() - value.getScale();
        if (value.isCompact() && exponent <= Decimals.MAX_SCALE) {
            long factor = Decimals.getPowerOfTen(exponent);
            addBigEndian(Math.multiplyHigh(value.getUnscaled(), factor), value.getUnscaled() * factor);
        } else {
            Int128 unscaled =
                    Int128.valueOf(value.toBigDecimal().setScale(column.scale()).unscaledValue());
            addBigEndian(unscaled.high(), unscaled.low());
        }
    }

    private void addBigEndian(long high, long low) {
        values.writeLong(Long.reverseBytes(high)).writeLong(Long.reverseBytes(low));
    }

    private void endRun() {
        if (runLength > 0) {
            levels.writeVarLong((long) runLength << 1).writeBoolean(isRunPresent);
            runLength = 0;
        }
    }
}
