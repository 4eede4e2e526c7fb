package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.time.LocalDate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a booking: a trade date, a source and an opaque text of 1 to 64 printable ASCII characters, which is
 * case-sensitive. An immutable value. It holds its canonical encoding, because a replica copies and compares an identity
 * many times but hardly ever needs its text.
 */
public final class FillId implements Comparable<FillId> {
    /** The source of back-office bookings. Venue sessions use 1 to {@link #MAX_SOURCE}. */
    public static final int BACK_OFFICE_SOURCE = 0;

    public static final int MAX_SOURCE = 65_535;
    public static final int MAX_TEXT_LENGTH = 64;

    static final int TEXT_OFFSET = 2 * Short.BYTES;

    private final byte[] encoding;

    /** Decoded on demand. A race only repeats the work, as in {@link String#hashCode}. */
    private @Nullable String cachedText;

    public FillId(LocalDate tradeDate, int source, String text) {
        Fields.checkDate("trade_date", tradeDate);
        Fields.checkRange("source", source, BACK_OFFICE_SOURCE, MAX_SOURCE);
        ByteWriter writer = new ByteWriter(FillIdCodec.MAX_ENCODED_LENGTH);
        Fields.writeDate(writer, tradeDate);
        FillIdCodec.writeText(writer.writeShort(source), text);
        encoding = writer.toByteArray();
    }

    private FillId(byte[] encoding) {
        this.encoding = encoding;
    }

    public static FillId ofBackOffice(LocalDate tradeDate, String text) {
        return new FillId(tradeDate, BACK_OFFICE_SOURCE, text);
    }

    public static FillId decode(ByteReader reader) {
        int start = reader.skip(TEXT_OFFSET);
        FillIdCodec.skipText(reader);
        return new FillId(Arrays.copyOfRange(reader.getArray(), start, reader.getOffset()));
    }

    public LocalDate tradeDate() {
        return LocalDate.ofEpochDay(getEpochDay());
    }

    public int source() {
        return Bytes.getUnsignedShort(encoding, Short.BYTES);
    }

    public String text() {
        String text = cachedText;
        if (text == null) {
            text = FillIdCodec.readText(new ByteReader(encoding, TEXT_OFFSET, encoding.length - TEXT_OFFSET));
            cachedText = text;
        }
        return text;
    }

    public int getEpochDay() {
        return Bytes.getUnsignedShort(encoding, 0);
    }

    public void encode(ByteWriter writer) {
        writer.writeRaw(encoding, 0, encoding.length);
    }

    /** Returns the canonical encoding, which is the booking's key in the fill history. */
    public byte[] toBytes() {
        return encoding.clone();
    }

    /** Orders by text first, which decides between corrections of equal chain depth. */
    @Override
    public int compareTo(FillId other) {
        int order = text().compareTo(other.text());
        if (order == 0) {
            order = getEpochDay() - other.getEpochDay();
        }
        return order != 0 ? order : source() - other.source();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FillId id && Arrays.equals(encoding, id.encoding);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoding);
    }

    @Override
    public String toString() {
        return tradeDate() + "/" + source() + "/" + text();
    }
}
