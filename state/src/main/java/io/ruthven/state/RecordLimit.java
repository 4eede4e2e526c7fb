package io.ruthven.state;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.history.FillHistory;

/**
 * The size up to which the history can record a command whole. A longer record would stop every replica that applies the
 * command, also after a restart, so the command is rejected instead, whatever limits its own fields have.
 */
final class RecordLimit {
    /** The time, the longest principal, the result, an empty list of changes, and the indexes of attribute names. */
    private static final int MAX_OVERHEAD_BYTES = 350;

    private RecordLimit() {}

    static boolean fitsRecord(Command command) {
        return command.toBytes().length <= getMaxCommandBytes(command.getType());
    }

    static int getMaxCommandBytes(CommandType type) {
        int digestBytes = FeedEvent.isMarkerType(type) ? Slices.BUCKET_COUNT * Long.BYTES : 0;
        return FillHistory.MAX_RECORD_BYTES - MAX_OVERHEAD_BYTES - digestBytes;
    }
}
