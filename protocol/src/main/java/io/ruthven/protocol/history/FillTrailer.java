package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;

/**
 * A reusable flyweight over what a {@link RecordKind#FILL} record holds between the fill's body and its {@link FillStamp}:
 * a varint layout, the unscaled multiplier and, for a rebooked fill, its first date. Before version 4 the layout is the
 * multiplier's scale. Afterwards its higher digits, in base 19, add the instrument's scales in one more byte.
 */
public final class FillTrailer {
    /** The value of {@code scales} that selects the layout of versions 1 to 3. */
    public static final int NO_SCALES = -1;

    private static final int RADIX = Decimals.MAX_SCALE + 1;
    private static final int FIRST_DATE_FLAG = RADIX * RADIX;

    private int multiplierScale;
    private int scales;
    private long unscaledMultiplier;
    private int firstEpochDay;

    public static int packScales(int quantityScale, int priceScale) {
        return quantityScale + RADIX * priceScale;
    }

    /**
     * Writes a trailer.
     *
     * @param scales from {@link #packScales}, or {@link #NO_SCALES}
     * @param firstEpochDay as in {@link ChangeDates}; omitted without scales
     */
    public static void write(
            ByteWriter record, long unscaledMultiplier, int multiplierScale, int scales, int firstEpochDay) {
        boolean hasFirstDate = firstEpochDay != ChangeDates.NO_DAY && scales != NO_SCALES;
        int layout = multiplierScale + RADIX * (1 + scales + (hasFirstDate ? FIRST_DATE_FLAG : 0));
        record.writeVarLong(layout).writeSignedVarLong(unscaledMultiplier);
        if (hasFirstDate) {
            record.writeShort(firstEpochDay);
        }
    }

    /** Advances {@code record} from the end of the fill's body to its stamp. */
    public FillTrailer read(ByteReader record) {
        int layout = record.readVarInt(RADIX * (1 + 2 * FIRST_DATE_FLAG) - 1);
        multiplierScale = layout % RADIX;
        scales = layout / RADIX - 1;
        unscaledMultiplier = record.readSignedVarLong();
        firstEpochDay = ChangeDates.NO_DAY;
        if (scales >= FIRST_DATE_FLAG) {
            scales -= FIRST_DATE_FLAG;
            firstEpochDay = record.readUnsignedShort();
        }
        return this;
    }

    public long getUnscaledMultiplier() {
        return unscaledMultiplier;
    }

    public int getMultiplierScale() {
        return multiplierScale;
    }

    /** Returns whether the instrument's quantity and price scales are present. */
    public boolean hasScales() {
        return scales != NO_SCALES;
    }

    public int getQuantityScale() {
        return scales % RADIX;
    }

    public int getPriceScale() {
        return scales / RADIX;
    }

    public int getFirstEpochDay() {
        return firstEpochDay;
    }
}
