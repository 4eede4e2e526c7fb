package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;

/**
 * Control totals of one source on one open trade date. Source 0 holds the back-office bookings.
 *
 * @param fillCount applied bookings: each fill, cancel, correction and group member counts once
 * @param quantityTotal sum of the absolute quantities of the fills as first reported
 * @param lastTimestampMicros log time of the booking at {@code lastPosition}
 */
public record SourceStatistics(
        LocalDate tradeDate,
        int source,
        long fillCount,
        BigDecimal quantityTotal,
        long firstPosition,
        long lastPosition,
        long lastTimestampMicros) {
    public SourceStatistics {
        quantityTotal = Decimals.normalize(quantityTotal);
    }

    /** Writes the total as an integer part and a fraction, because together they can exceed 128 bits. */
    public void encode(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeShort(source).writeVarLong(fillCount);
        BigInteger integerPart = quantityTotal.toBigInteger();
        Decimals.writeInt128(writer, Int128.valueOf(integerPart));
        Decimals.writeDecimal(writer, quantityTotal.subtract(new BigDecimal(integerPart)));
        writer.writeVarLong(firstPosition).writeVarLong(lastPosition).writeLong(lastTimestampMicros);
    }

    public static SourceStatistics decode(ByteReader reader) {
        return new SourceStatistics(
                Fields.readDate(reader),
                reader.readUnsignedShort(),
                reader.readVarLong(),
                Decimals.readInt128(reader).toBigDecimal(0).add(Decimals.readDecimal(reader)),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readLong());
    }
}
