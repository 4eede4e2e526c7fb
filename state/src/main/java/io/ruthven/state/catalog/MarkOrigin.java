package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Split;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** What tells the units of a mark: its as-of date or, if it has none, the log position of its load. */
record MarkOrigin(boolean isDated, long epochDayOrPosition) {
    static MarkOrigin of(@Nullable OffsetDateTime asOf, long position) {
        return asOf == null
                ? new MarkOrigin(false, position)
                : new MarkOrigin(true, asOf.toLocalDate().toEpochDay());
    }

    /** Returns whether a mark of this origin is in the units before {@code split}. */
    boolean precedesSplit(BookedAction<Split> split) {
        return epochDayOrPosition < (isDated ? split.getEpochDay() : split.position());
    }

    void encode(ByteWriter writer) {
        writer.writeBoolean(isDated).writeVarLong(epochDayOrPosition);
    }

    static MarkOrigin decode(ByteReader reader) {
        return new MarkOrigin(reader.readBoolean(), reader.readVarLong());
    }
}
