package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** One row of the answer to {@link Query.Positions}, which is a sequence of rows in instrument order. */
public record PositionRow(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
    /** Appends a row. The 128-bit cash is written as two signed words, so the upper one is usually zero. */
    public static void encode(
            ByteWriter writer,
            int instrumentId,
            long quantity,
            int quantityScale,
            long cashHigh,
            long cashLow,
            int cashScale) {
        writer.writeVarLong(instrumentId).writeSignedVarLong(quantity).writeByte(quantityScale);
        writer.writeSignedVarLong(cashLow)
                .writeSignedVarLong(cashHigh ^ (cashLow >> 63))
                .writeByte(cashScale);
    }

    public static PositionRow decode(int accountId, ByteReader reader) {
        int instrumentId = reader.readVarInt(Integer.MAX_VALUE);
        BigDecimal quantity = createNormalized(reader.readSignedVarLong(), reader.readUnsignedByte());
        return new PositionRow(accountId, instrumentId, quantity, readCash(reader));
    }

    public static List<PositionRow> decodeAll(int accountId, byte[] answer) {
        return decodeRows(answer, reader -> accountId);
    }

    /** Decodes the answer to {@link Query.Rows}, in which a varint account ID precedes each row. */
    public static List<PositionRow> decodeAll(byte[] answer) {
        return decodeRows(answer, reader -> reader.readVarInt(Integer.MAX_VALUE));
    }

    private static List<PositionRow> decodeRows(byte[] answer, ToIntFunction<ByteReader> accountDecoder) {
        ByteReader reader = new ByteReader(answer);
        List<PositionRow> rows = new ArrayList<>();
        while (reader.hasRemaining()) {
            rows.add(decode(accountDecoder.applyAsInt(reader), reader));
        }
        return rows;
    }

    private static BigDecimal readCash(ByteReader reader) {
        long low = reader.readSignedVarLong();
        long high = reader.readSignedVarLong() ^ (low >> 63);
        int scale = reader.readUnsignedByte();
        return high == low >> 63 ? createNormalized(low, scale) : new Int128(high, low).toBigDecimal(scale);
    }

    /** Equals {@link Decimals#normalize}, without an intermediate object. */
    private static BigDecimal createNormalized(long unscaled, int scale) {
        for (; scale > 0 && unscaled % 10 == 0; scale--) {
            unscaled /= 10;
        }
        return BigDecimal.valueOf(unscaled, scale);
    }
}
