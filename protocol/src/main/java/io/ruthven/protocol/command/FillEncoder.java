package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;

/**
 * Encodes fills from primitives without allocation, to the same bytes as {@link Fill}. Values persist between calls of
 * {@link #encode}. A setter throws {@link InvalidCommandException} for a value out of range. Not thread-safe.
 */
public final class FillEncoder {
    /** Both scales share one varint: {@code quantityScale * SCALE_RADIX + priceScale}. */
    static final int SCALE_RADIX = Decimals.MAX_SCALE + 1;

    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private final ByteWriter encodedText = new ByteWriter();
    private int epochDay;
    private int source;
    private int accountId;
    private int instrumentId;
    private long quantity;
    private int quantityScale;
    private long price;
    private int priceScale;
    private long timeMicros;

    /** Sets the identity. {@code text} is copied. */
    public FillEncoder setId(int epochDay, int source, CharSequence text) {
        encodedText.clear();
        FillIdCodec.writeText(encodedText, text);
        return setDateAndSource(epochDay, source);
    }

    /** Sets an identity whose text is that of {@code new UUID(highBits, lowBits)}. */
    public FillEncoder setUuid(int epochDay, int source, long highBits, long lowBits) {
        encodedText.clear();
        FillIdCodec.writeUuid(encodedText, highBits, lowBits);
        return setDateAndSource(epochDay, source);
    }

    public FillEncoder setRow(int accountId, int instrumentId) {
        Fields.checkId("account_id", accountId);
        Fields.checkId("instrument_id", instrumentId);
        this.accountId = accountId;
        this.instrumentId = instrumentId;
        return this;
    }

    /** Sets the quantity to {@code unscaled} / 10^{@code scale}. */
    public FillEncoder setQuantity(long unscaled, int scale) {
        int zeroCount = countFractionalZeros("quantity", unscaled, scale);
        quantity = zeroCount == 0 ? unscaled : unscaled / Decimals.getPowerOfTen(zeroCount);
        quantityScale = scale - zeroCount;
        return this;
    }

    /** Sets the price to {@code unscaled} / 10^{@code scale}. */
    public FillEncoder setPrice(long unscaled, int scale) {
        int zeroCount = countFractionalZeros("price", unscaled, scale);
        price = zeroCount == 0 ? unscaled : unscaled / Decimals.getPowerOfTen(zeroCount);
        priceScale = scale - zeroCount;
        return this;
    }

    /** Sets the execution time in microseconds since the epoch, or 0 if unknown. */
    public FillEncoder setTimeMicros(long timeMicros) {
        this.timeMicros = timeMicros;
        return this;
    }

    /** Appends one length-prefixed command. */
    public void encode(ByteWriter writer) {
        if (encodedText.getLength() == 0) {
            throw new IllegalStateException("the encoder has no valid identity; call setId or setUuid first");
        }
        int start = CommandFraming.beginCommand(writer, CommandType.FILL);
        writer.writeShort(epochDay).writeShort(source);
        writer.writeRaw(encodedText.getArray(), 0, encodedText.getLength());
        writeTerms(writer, accountId, instrumentId, quantity, quantityScale, price, priceScale);
        writeTime(writer, epochDay, timeMicros);
        CommandFraming.endCommand(writer, start);
    }

    static void writeTerms(
            ByteWriter writer,
            int accountId,
            int instrumentId,
            long quantity,
            int quantityScale,
            long price,
            int priceScale) {
        writer.writeVarLong(accountId).writeVarLong(instrumentId);
        writer.writeVarLong((long) quantityScale * SCALE_RADIX + priceScale);
        writer.writeSignedVarLong(quantity).writeSignedVarLong(price);
    }

    /** Writes the time as an offset from midnight of the trade date. An unknown time takes one byte. */
    static void writeTime(ByteWriter writer, int epochDay, long timeMicros) {
        long midnight = epochDay * MICROS_PER_DAY;
        writer.writeSignedVarLong(swapUnknownAndMidnight(timeMicros, midnight) - midnight);
    }

    static long decodeTime(int epochDay, long timeOffset) {
        long midnight = epochDay * MICROS_PER_DAY;
        return swapUnknownAndMidnight(midnight + timeOffset, midnight);
    }

    private static long swapUnknownAndMidnight(long timeMicros, long midnight) {
        return timeMicros == 0 || timeMicros == midnight ? midnight - timeMicros : timeMicros;
    }

    private FillEncoder setDateAndSource(int epochDay, int source) {
        Fields.checkRange("epoch day of trade_date", epochDay, 0, Fields.MAX_EPOCH_DAY);
        Fields.checkVenueSource(source);
        this.epochDay = epochDay;
        this.source = source;
        return this;
    }

    private static int countFractionalZeros(String field, long unscaled, int scale) {
        Fields.checkRange(field, unscaled, -Long.MAX_VALUE, Long.MAX_VALUE);
        Fields.checkRange("scale", scale, 0, Decimals.MAX_SCALE);
        int zeroCount = 0;
        for (long remaining = unscaled; zeroCount < scale && remaining % 10 == 0; remaining /= 10) {
            zeroCount++;
        }
        return zeroCount;
    }
}
