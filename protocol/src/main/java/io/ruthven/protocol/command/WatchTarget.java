package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;

/** One element of the scope of a watch. */
public record WatchTarget(Kind kind, long id) {
    /** What {@link #id} names. The declaration order is the wire code. */
    public enum Kind {
        /** The row with this key: the account ID x 2^32 + the instrument ID. */
        ROW,
        /** The definition of this account, without its rows. */
        ACCOUNT,
        /** Every row of this instrument. */
        INSTRUMENT,
        /** The rows of this slice for which {@link RowValue#isLarge} holds at the marker. No rule reads them. */
        LARGE_ROWS,
        /** Every row of this instrument, without a limit, for a staged plan. Only the leader receives them. */
        SCANNED_INSTRUMENT
    }

    public WatchTarget {
        Fields.checkRange("watch target", id, 0, kind == Kind.ROW ? Long.MAX_VALUE : Integer.MAX_VALUE);
    }

    public static WatchTarget ofRow(int accountId, int instrumentId) {
        return new WatchTarget(Kind.ROW, (long) accountId << Integer.SIZE | instrumentId);
    }

    public static WatchTarget ofAccount(int accountId) {
        return new WatchTarget(Kind.ACCOUNT, accountId);
    }

    public static WatchTarget ofInstrument(int instrumentId) {
        return new WatchTarget(Kind.INSTRUMENT, instrumentId);
    }

    public static WatchTarget ofScannedInstrument(int instrumentId) {
        return new WatchTarget(Kind.SCANNED_INSTRUMENT, instrumentId);
    }

    public static WatchTarget ofLargeRows(int slice) {
        return new WatchTarget(Kind.LARGE_ROWS, slice);
    }

    /** Returns whether the target has at most one value, which a shard server finds without a scan. */
    public boolean isSingleValue() {
        return kind == Kind.ROW || kind == Kind.ACCOUNT;
    }

    /** Returns whether {@code slice} may hold a value of this target. */
    public boolean overlapsSlice(int slice, int sliceCount) {
        return switch (kind) {
            case ROW -> Slices.getSlice((int) (id >>> Integer.SIZE), sliceCount) == slice;
            case ACCOUNT -> Slices.getSlice((int) id, sliceCount) == slice;
            case INSTRUMENT, SCANNED_INSTRUMENT -> true;
            case LARGE_ROWS -> id == slice;
        };
    }

    void encode(ByteWriter writer) {
        writer.writeEnum(kind).writeVarLong(id);
    }

    static WatchTarget decode(ByteReader reader) {
        return new WatchTarget(reader.readEnum(Kind.values()), reader.readVarLong());
    }
}
