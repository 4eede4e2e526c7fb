package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What the changes of one {@link HistoryEntry} do to the dates of their rows. From version 4 on, these and the changes'
 * scales end the record of an applied booking, after all that a client decodes.
 *
 * @param tradeDate as {@code ChangeSink.addDelta} takes it
 * @param firstEpochDay an earlier date that each row also gets, because the trade was rebooked from it; or {@link #NO_DAY}
 * @param clearedEpochDay the date of the opening position that the entry reverses, or {@link #NO_DAY}
 */
public record ChangeDates(int tradeDate, int firstEpochDay, int clearedEpochDay) {
    public static final int NO_DAY = -1;

    /** Above any scale, so it differs from the first byte of a cancel's quantity, which precedes it if there is one. */
    private static final int TAG = 64;

    public static ChangeDates of(int tradeDate) {
        return new ChangeDates(tradeDate, NO_DAY, NO_DAY);
    }

    /** Returns whether a decimal lies at the offset of {@code value}, which is after an entry's continuation flag. */
    public static boolean isPrecededByQuantity(ByteReader value) {
        return value.hasRemaining() && value.getArray()[value.getOffset()] != TAG;
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(TAG).writeSignedVarLong(tradeDate);
        writer.writeSignedVarLong(firstEpochDay).writeSignedVarLong(clearedEpochDay);
    }

    public static ChangeDates decode(ByteReader reader) {
        reader.skip(1);
        return new ChangeDates(
                (int) reader.readSignedVarLong(), (int) reader.readSignedVarLong(), (int) reader.readSignedVarLong());
    }
}
