package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * The watermark below which trade dates are closed, as set by the command at {@code position}.
 *
 * @param archivedPosition the log position up to which end of day has archived the history
 */
public record ClosedDates(int firstOpenEpochDay, long position, long archivedPosition) {
    static final ClosedDates NONE = new ClosedDates(0, 0, 0);

    public boolean isClosed(int epochDay) {
        return epochDay < firstOpenEpochDay;
    }

    void encode(ByteWriter writer) {
        writer.writeShort(firstOpenEpochDay).writeVarLong(position).writeVarLong(archivedPosition);
    }

    static ClosedDates decode(ByteReader reader) {
        return new ClosedDates(reader.readUnsignedShort(), reader.readVarLong(), reader.readVarLong());
    }
}
