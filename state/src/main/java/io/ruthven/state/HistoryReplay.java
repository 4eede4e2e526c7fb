package io.ruthven.state;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.state.booking.BookingReplay;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.prepare.RecordedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Advances a restored checkpoint to a later cut by repeating recorded effects. It needs no index, and maintains only
 * what a cut contains, so the state cannot apply commands afterwards.
 */
final class HistoryReplay {
    /** A past cut is what this command would have taken. A cut file does not contain its request ID. */
    private static final CreateCut PAST_CUT = new CreateCut("past", "");

    private final ReplicatedState state;
    private final AdminCommandHandler adminCommands;
    private final BookingReplay bookings;
    private final ChangeExtractor extractor = new ChangeExtractor();

    /** The last fill that ended a batch. The fast path of fills does not advance the log's position and time. */
    private long lastFillPosition;

    private long lastFillTimestampMicros;

    HistoryReplay(ReplicatedState state, AdminCommandHandler adminCommands) {
        this.state = state;
        this.adminCommands = adminCommands;
        this.bookings = new BookingReplay(state::getLedger);
    }

    /** Reads and resolves the next records of {@code cursor}. Returns false if it has ended. Thread-safe. */
    boolean prepareBatch(HistoryCursor cursor, RecordedBatch batch) {
        boolean hasMore = batch.readRecords(cursor);
        batch.resolveFills(state.getLedger().getReference());
        return hasMore;
    }

    /** The ledger that a genesis in the batch replaces is empty, so it declines the later fills of that batch. */
    void replayBatch(RecordedBatch batch) {
        bookings.replayBatch(batch, record -> replayEntry(RecordDecoder.decodeEntry(record)));
        updateChangeDigests(batch);
        int lastIndex = batch.getRecordCount() - 1;
        if (lastIndex >= 0 && batch.isFill(lastIndex)) {
            lastFillPosition = batch.getPosition(lastIndex);
            lastFillTimestampMicros = batch.getFillTimestampMicros(lastIndex);
        }
    }

    /** Moves the log's time to that of the last replayed record, if that is a fill. */
    void seekLastFill() {
        LogState log = state.getCatalogs().getLog();
        if (lastFillPosition > log.getPosition()) {
            log.seekCommand(lastFillPosition, lastFillTimestampMicros);
        }
    }

    CutSource finishAtCut(long cutPosition) {
        bookings.finishBooking();
        // A command that was refused before its rules ran has no record. It counts as having the preceding time.
        LogState log = state.getCatalogs().getLog();
        log.seekCommand(cutPosition, log.getTimestampMicros());
        if (state.getCatalogs().getCuts().findCut(cutPosition) == null) {
            adminCommands.replayCommand(PAST_CUT);
        }
        return state.createCutSource();
    }

    /** The copies of a past cut must agree with these digests too. */
    private void updateChangeDigests(RecordedBatch batch) {
        ShardCatalog shards = state.getCatalogs().findShards();
        for (int index = 0; shards != null && index < batch.getRecordCount(); index++) {
            if (batch.getPosition(index) > shards.getStartPosition()) {
                extractor.extractChanges(batch.getRecord(index), shards.getChangeDigests());
            }
        }
    }

    private void replayEntry(@Nullable HistoryEntry entry) {
        if (entry == null) {
            return;
        }
        state.getCatalogs().getLog().seekCommand(entry.position(), entry.timestampMicros());
        if (entry.result().status() != Status.APPLIED) {
            return;
        }
        if (entry.command() instanceof Booking booking) {
            bookings.replayEntry(booking, entry);
        } else if (entry.command() instanceof PutInstrument put) {
            bookings.replayInstrument(put.instrument());
        } else {
            bookings.finishBooking();
            adminCommands.replayCommand(entry.command());
        }
    }
}
