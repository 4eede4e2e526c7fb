package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Starts a watch, whose ID is the position of this command. It is a marker, at which the copies report the values. */
public record WatchRows(List<WatchTarget> targets) implements WatchCommand {
    /** Keeps the command and the digests within one history record. */
    public static final int MAX_TARGET_COUNT = 128;

    /** The large rows of one watch. */
    public static final int MAX_ROW_COUNT = 100_000;

    /** The rows of a watched instrument. The voters plan an action on as many without delaying other commands for long. */
    public static final int MAX_INSTRUMENT_ROW_COUNT = 4096;

    public WatchRows {
        Fields.checkRange("target count", targets.size(), 1, MAX_TARGET_COUNT);
        targets = List.copyOf(targets);
    }

    public boolean hasTarget(WatchTarget.Kind kind) {
        return targets.stream().anyMatch(target -> target.kind() == kind);
    }

    /** Returns the number of rows above which the watch is oversized. */
    public int getMaxRowCount() {
        return hasTarget(WatchTarget.Kind.INSTRUMENT) ? MAX_INSTRUMENT_ROW_COUNT : MAX_ROW_COUNT;
    }

    /** Returns whether the watch needs the values of {@code slice}. */
    public boolean overlapsSlice(int slice, int sliceCount) {
        return targets.stream().anyMatch(target -> target.overlapsSlice(slice, sliceCount));
    }

    @Override
    public CommandType getType() {
        return CommandType.WATCH_ROWS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeList(targets, WatchTarget::encode);
    }

    static WatchRows decodeBody(ByteReader reader) {
        return new WatchRows(reader.readList(WatchTarget::decode));
    }
}
