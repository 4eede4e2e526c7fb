package io.ruthven.state.booking;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers retries of applied bookings before they enter the log, without blocking for the disk. Applied state is
 * committed, so these answers are final. Every other command is logged, and apply checks its identity again.
 */
public final class RepeatFinder {
    private final FillHistory history;
    private final Catalogs catalogs;
    private final CommandBatch batch;

    public RepeatFinder(FillHistory history, Catalogs catalogs) {
        this.history = history;
        this.catalogs = catalogs;
        this.batch = new CommandBatch(history);
    }

    /** Calls {@code handler} for each command that needs a lookup, and returns the run's command count. */
    public int findRepeats(byte[] buffer, int offset, int length, RepeatHandler handler) {
        batch.beginRun(buffer, offset, length);
        int commandIndex = 0;
        int commandOffset = offset;
        for (int count = batch.parseNext(true); count > 0; count = batch.parseNext(true)) {
            for (int index = 0; index < count; index++, commandIndex++) {
                int endOffset = batch.getEndOffset(index);
                if (!batch.isFill(index) || history.mayContain(batch.getHash(index))) {
                    Command command = batch.decodeCommand(index);
                    if (command instanceof Booking || command instanceof Group) {
                        handler.onPossibleRepeat(
                                commandIndex, commandOffset, endOffset - commandOffset, findResult(command));
                    }
                }
                commandOffset = endOffset;
            }
        }
        return commandIndex;
    }

    private CompletableFuture<Optional<Result>> findResult(Command command) {
        List<? extends Booking> bookings = IdentityCheck.getBookings(command);
        List<CompletableFuture<Optional<HistoryRecord>>> lookups = new ArrayList<>();
        for (Booking booking : bookings) {
            lookups.add(findRecord(booking.id()));
        }
        for (Booking booking : bookings) {
            if (booking instanceof Amendment amendment) {
                // Loads the original into the cache, so that the leader's apply does not wait for the disk.
                lookups.add(findRecord(amendment.originalId()));
            }
        }
        return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    List<Optional<HistoryEntry>> originals = new ArrayList<>();
                    for (int index = 0; index < bookings.size(); index++) {
                        originals.add(lookups.get(index).join().map(HistoryRecorder::decodeEntry));
                    }
                    return Optional.ofNullable(IdentityCheck.findResult(bookings, originals, catalogs.getClosure()));
                });
    }

    private CompletableFuture<Optional<HistoryRecord>> findRecord(FillId id) {
        byte[] key = id.toBytes();
        return history.findAsync(history.hashKey(key, 0, key.length), key, 0, key.length);
    }
}
