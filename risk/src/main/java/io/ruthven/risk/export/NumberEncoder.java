package io.ruthven.risk.export;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import org.jspecify.annotations.Nullable;

/** Encodes a column of IDs or decimals: as deltas if they fit 64 bits, otherwise as plain values. */
final class NumberEncoder extends ColumnEncoder {
    private final ByteWriter levels = new ByteWriter();
    private final IntegerBuffer integers = new IntegerBuffer();
    private final ByteWriter values = new ByteWriter();
    private boolean isRunPresent = true;
    private int runLength;

    NumberEncoder(ParquetColumn column) {
        super(
                column,
                switch (column.type()) {
                    case INT32, DECIMAL64 -> DELTA_BINARY_PACKED;
                    case DECIMAL128, STRING -> PLAIN;
                });
    }

    void addId(int id) {
        integers.addValue(id);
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
            integers.addValue(value.getUnscaled() * Decimals.getPowerOfTen(column.scale() - value.getScale()));
        } else if (column.type() == ParquetColumn.Type.DECIMAL128) {
            addDecimal128(value);
        } else {
            int start = values.writeInt(0).getLength();
            value.writeText(values);
            Bytes.putInt(values.getArray(), start - Integer.BYTES, values.getLength() - start);
        }
    }

    @Override
    void drainValues(ByteWriter output) {
        endRun();
        if (column.isOptional()) {
            output.writeInt(levels.getLength()).writeRaw(levels.getArray(), 0, levels.getLength());
        }
        if (encoding == DELTA_BINARY_PACKED) {
            integers.writeDeltas(output);
        } else {
            output.writeRaw(values.getArray(), 0, values.getLength());
        }
        levels.clear();
        values.clear();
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
