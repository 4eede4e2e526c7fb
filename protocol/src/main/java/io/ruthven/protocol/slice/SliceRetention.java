package io.ruthven.protocol.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** Why the files of a slice checkpoint outlive later checkpoints. Nothing retains a checkpoint after its marker. */
public enum SliceRetention {
    NONE,
    /** Until the history is deleted beyond it. */
    HISTORY,
    /** Until the checkpoint of the next backup. */
    BACKUP,
    /** While the end-of-day cut at its position is retained, and then as {@link #HISTORY}. */
    END_OF_DAY;

    /** Returns whether the history may be deleted up to such a checkpoint. */
    public boolean canStartHistory() {
        return this == HISTORY || this == END_OF_DAY;
    }

    @SuppressWarnings("EnumOrdinal")
    public void encode(ByteWriter writer) {
        writer.writeByte(ordinal());
    }

    public static SliceRetention decode(ByteReader reader) {
        return values()[reader.readVarInt(values().length - 1)];
    }
}
