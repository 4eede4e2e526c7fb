package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * A split or an expiry that was applied at {@code position} and is not reversed.
 *
 * @param lastPosition the last position at which it changed a row; a split also converts the bookings that arrive late
 */
public record BookedAction<A extends CorporateAction>(long position, long lastPosition, A action) {
    /** Returns the trade date, which for a split is its ex-date. */
    public int getEpochDay() {
        return action.id().getEpochDay();
    }

    public void encode(ByteWriter writer) {
        action.encodeMember(writer.writeVarLong(position).writeVarLong(lastPosition));
    }

    public static <A extends CorporateAction> BookedAction<A> decode(ByteReader reader, Class<A> actionClass) {
        return new BookedAction<>(
                reader.readVarLong(), reader.readVarLong(), Booking.decodeMember(reader, actionClass));
    }
}
