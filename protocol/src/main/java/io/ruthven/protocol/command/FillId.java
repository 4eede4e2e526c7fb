package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import java.util.Comparator;

/** The identity of a booking. {@code text} is opaque: 1 to 64 printable ASCII characters, case-sensitive. */
public record FillId(LocalDate tradeDate, int source, String text) implements Comparable<FillId> {
    /** The source of back-office bookings. Venue sessions use 1 to {@link #MAX_SOURCE}. */
    public static final int BACK_OFFICE_SOURCE = 0;

    public static final int MAX_SOURCE = 65_535;
    public static final int MAX_TEXT_LENGTH = 64;

    private static final Comparator<FillId> ORDER =
            Comparator.comparing(FillId::text).thenComparing(FillId::tradeDate).thenComparingInt(FillId::source);

    public FillId {
        Fields.checkDate("trade_date", tradeDate);
        Fields.checkRange("source", source, BACK_OFFICE_SOURCE, MAX_SOURCE);
        FillIdCodec.checkText(text);
    }

    public static FillId ofBackOffice(LocalDate tradeDate, String text) {
        return new FillId(tradeDate, BACK_OFFICE_SOURCE, text);
    }

    public int getEpochDay() {
        return (int) tradeDate.toEpochDay();
    }

    public void encode(ByteWriter writer) {
        FillIdCodec.writeText(writer.writeShort(getEpochDay()).writeShort(source), text);
    }

    /** Returns the canonical encoding, which is the booking's key in the fill history. */
    public byte[] toBytes() {
        ByteWriter writer = new ByteWriter(FillIdCodec.MAX_ENCODED_LENGTH);
        encode(writer);
        return writer.toByteArray();
    }

    public static FillId decode(ByteReader reader) {
        return new FillId(Fields.readDate(reader), reader.readUnsignedShort(), FillIdCodec.readText(reader));
    }

    /** Orders by text first, which decides between corrections of equal chain depth. */
    @Override
    public int compareTo(FillId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return tradeDate + "/" + source + "/" + text;
    }
}
