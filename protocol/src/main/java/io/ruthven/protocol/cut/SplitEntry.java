package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * An entry of {@link PieceSection#SPLITS}: from {@code exDate} on, {@code denominator} old units are {@code numerator} new.
 *
 * @param position the log position of the split's booking
 * @param retiredSymbol the instrument's symbol if it is retired, and otherwise empty
 */
public record SplitEntry(
        int instrumentId, LocalDate exDate, long numerator, long denominator, long position, String retiredSymbol) {
    public void encode(ByteWriter writer) {
        writer.writeVarLong(instrumentId).writeShort((int) exDate.toEpochDay());
        writer.writeVarLong(numerator).writeVarLong(denominator);
        writer.writeVarLong(position).writeString(retiredSymbol);
    }

    public static SplitEntry decode(ByteReader reader) {
        return new SplitEntry(
                reader.readVarInt(Integer.MAX_VALUE),
                LocalDate.ofEpochDay(reader.readUnsignedShort()),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString());
    }
}
