package io.ruthven.state;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.HistoryRecorder;
import io.ruthven.state.booking.RecordedRun;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.HistoryCursor;
import org.jspecify.annotations.Nullable;

/**
 * Advances a restored checkpoint to a later cut by repeating recorded effects. It needs no index, and maintains only
 * what a cut contains, so the state cannot apply commands afterwards.
 */
final class HistoryReplay {
    private final ReplicatedState state;
    private final Administration administration;

    HistoryReplay(ReplicatedState state, Administration administration) {
        this.state = state;
        this.administration = administration;
        // Replay does not resolve pending amendments, and a stale one could block an instrument change that succeeded.
        state.getCatalogs().clearPending();
    }

    /** Reads and resolves the next records of {@code cursor}. Returns false if it has ended. Thread-safe. */
    boolean prepareRun(HistoryCursor cursor, RecordedRun run) {
        boolean hasMore = run.readRecords(cursor);
        run.resolveFills(state.getLedger());
        return hasMore;
    }

    /** The ledger that a genesis in the run replaces is empty, so it declines the later fills of that run. */
    void replayRun(RecordedRun run) {
        run.replayRecords(state.getLedger(), record -> replayEntry(HistoryRecorder.decodeEntry(record)));
    }

    CutSource finishAtCut(long cutPosition) {
        long position = state.getCatalogs().getLog().getPosition();
        if (position != cutPosition) {
            throw new IllegalStateException("replay ended at position " + position + ", expected " + cutPosition);
        }
        return state.createCutSource();
    }

    private void replayEntry(@Nullable HistoryEntry entry) {
        if (entry == null || entry.result().status() != Status.APPLIED) {
            return;
        }
        state.getCatalogs().getLog().seekCommand(entry.position(), entry.timestampMicros());
        if (entry.command() instanceof Booking booking) {
            state.getLedger().replayBooking(booking, entry);
        } else {
            administration.applyCommand(entry.command());
        }
    }
}
