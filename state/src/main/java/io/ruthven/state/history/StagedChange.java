package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.history.RowChange;
import org.jspecify.annotations.Nullable;

/**
 * One change of a staged plan. {@link StagedCursor} reads the same layout without allocation.
 *
 * @param scales as {@code ChangeSink.addDelta} takes them
 * @param continuation null for an own change
 */
public record StagedChange(
        RowChange change, int scales, @Nullable Continuation continuation) {
    /** Stands for the position of the planned booking, which is unknown until its commit. */
    public static final long OWN_POSITION = -1;

    /** The declaration order is the wire code, and the order of the history records. */
    public enum Kind {
        /** Is recorded under the planned booking, together with others. */
        OWN,
        /** Has a record of its own, because it has a later date or other units. */
        LATER,
        /** Has a record of its own, because it is a split's conversion of a delivery. */
        CONVERSION
    }

    /**
     * How a change is recorded that is not an own one.
     *
     * @param booking in its recorded form
     * @param actionPosition see {@link EntryAnnotation}
     * @param splitPosition the split that converts a delivery, or 0
     */
    public record Continuation(Booking booking, int unitsEpochDay, long actionPosition, long splitPosition) {}

    public Kind getKind() {
        if (continuation == null) {
            return Kind.OWN;
        }
        return continuation.splitPosition == 0 ? Kind.LATER : Kind.CONVERSION;
    }

    public void encode(ByteWriter writer) {
        writer.writeEnum(getKind());
        if (continuation != null) {
            writer.writeShort(continuation.booking.id().getEpochDay());
            writer.writeSignedVarLong(continuation.unitsEpochDay).writeSignedVarLong(continuation.actionPosition);
            continuation.booking.encode(writer.writeVarLong(continuation.splitPosition));
        }
        change.encode(writer.writeShort(scales));
    }

    public static StagedChange decode(ByteReader reader) {
        Continuation continuation = null;
        if (reader.readEnum(Kind.values()) != Kind.OWN) {
            reader.skip(Short.BYTES);
            int unitsEpochDay = (int) reader.readSignedVarLong();
            long actionPosition = reader.readSignedVarLong();
            long splitPosition = reader.readVarLong();
            continuation =
                    new Continuation((Booking) Command.decode(reader), unitsEpochDay, actionPosition, splitPosition);
        }
        int scales = reader.readUnsignedShort();
        return new StagedChange(RowChange.decode(reader), scales, continuation);
    }
}
