package io.ruthven.server.history;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;

/** Encodes history entries for a reader of protocol version 1, which throws on a command or reason that it does not know. */
final class Version1Records {
    private Version1Records() {}

    /** Omits a newer command that booked nothing. Fails on one that did, because the reader's sums would be wrong. */
    static void writeRecord(ByteWriter page, HistoryEntry entry) {
        Command command = entry.command() instanceof Amendment amendment ? amendment.toVersion1() : entry.command();
        Result result = entry.result();
        if (command.getMinVersion() > 1) {
            if (command instanceof Booking && result.status() == Status.APPLIED) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        "the booking at position " + entry.position()
                                + " needs a client of protocol version 2; upgrade the client");
            }
            return;
        }
        HistoryPage.writeEntry(
                page,
                new HistoryEntry(
                        entry.position(),
                        entry.timestampMicros(),
                        entry.principal(),
                        command,
                        new Result(
                                result.status(),
                                result.position(),
                                result.reason().downgradeTo(1)),
                        entry.changes(),
                        entry.continuation()));
    }
}
