package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * What the bookings of the next {@code entryCount} history entries do not tell about their changes. It is a record without
 * a key, which only the state machine reads, from version 3 on.
 *
 * @param unitsEpochDay the date in whose units the changes are
 * @param actionPosition the split, expiry or reversal that made the changes under another booking's later date, or 0
 */
public record EntryAnnotation(int entryCount, int unitsEpochDay, long actionPosition) {
    /** Returns whether this tells more than the trade date {@code epochDay} of the entries. */
    public boolean isRequiredOn(int epochDay) {
        return unitsEpochDay != epochDay || actionPosition != 0;
    }

    public void encode(ByteWriter writer) {
        writer.writeVarLong(entryCount).writeVarLong(unitsEpochDay).writeVarLong(actionPosition);
    }

    public static EntryAnnotation decode(ByteReader reader) {
        return new EntryAnnotation(
                reader.readVarInt(Integer.MAX_VALUE), reader.readVarInt(Integer.MAX_VALUE), reader.readVarLong());
    }
}
