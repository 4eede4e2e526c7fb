import com.github.luben.zstd.Zstd;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowBatch;
import java.util.function.BiConsumer;
import net.jpountz.lz4.LZ4Factory;

/** A canonical form, which is hashed, and a compressor for the wire. */
record Encoding(String name, BiConsumer<RowBatch, ByteWriter> encoder, Compressor compressor) {
    enum Compressor {
        NONE,
        LZ4,
        ZSTD;

        private static final LZ4Factory LZ4_FACTORY = LZ4Factory.nativeInstance();

        int compressBytes(byte[] input, int length, byte[] output) {
            return switch (this) {
                case NONE -> copyBytes(input, length, output);
                case LZ4 -> LZ4_FACTORY.fastCompressor().compress(input, 0, length, output, 0);
                case ZSTD -> (int) Zstd.compressByteArray(output, 0, output.length, input, 0, length, 1);
            };
        }

        int decompressBytes(byte[] input, int length, byte[] output) {
            return switch (this) {
                case NONE -> copyBytes(input, length, output);
                case LZ4 -> LZ4_FACTORY.safeDecompressor().decompress(input, 0, length, output, 0);
                case ZSTD -> (int) Zstd.decompressByteArray(output, 0, output.length, input, 0, length);
            };
        }

        private static int copyBytes(byte[] input, int length, byte[] output) {
            System.arraycopy(input, 0, output, 0, length);
            return length;
        }
    }

    static void encodeRaw(RowBatch rows, ByteWriter writer) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            writer.writeLong(rows.getKey(row)).writeLong(rows.getQuantity(row));
            writer.writeLong(rows.getCashLow(row)).writeLong(rows.getCashHigh(row));
        }
    }

    static void encodeVarints(RowBatch rows, ByteWriter writer) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            writeKeyAndQuantity(rows, row, writer).writeSignedVarLong(rows.getCashLow(row));
            writer.writeSignedVarLong(rows.getCashHigh(row) ^ (rows.getCashLow(row) >> 63));
        }
    }

    /** The last varint holds the decimal exponent and the high half of the cash, which is small in this book. */
    static void encodeDecimalVarints(RowBatch rows, ByteWriter writer) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            long mantissa = rows.getCashLow(row);
            long high = rows.getCashHigh(row) ^ (mantissa >> 63);
            int exponent = 0;
            for (; high == 0 && exponent < 15 && mantissa % 10 == 0; exponent++) {
                mantissa /= 10;
            }
            writeKeyAndQuantity(rows, row, writer)
                    .writeSignedVarLong(mantissa)
                    .writeSignedVarLong(high << 4 | exponent);
        }
    }

    private static ByteWriter writeKeyAndQuantity(RowBatch rows, int row, ByteWriter writer) {
        return writer.writeVarLong(rows.getKey(row) - (row == 0 ? 0 : rows.getKey(row - 1)))
                .writeSignedVarLong(rows.getQuantity(row));
    }
}
