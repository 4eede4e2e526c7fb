package io.ruthven.state.booking;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.collection.KeyIndexer;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import java.util.Objects;

/** The state that bookings read and change. */
record BookingContext(
        Catalogs catalogs,
        FillHistory history,
        HistoryRecorder recorder,
        PositionBook book,
        SourceCounters counters,
        PendingFilter pendingFilter) {
    /** Loads the memory that {@link #mayBeBooked} reads for a resolved run. */
    void prefetchKeys(PreparedRun run) {
        if (run.fills.getCount() > 1) {
            KeyFilter keys = run.isLikelyReplay() ? history : getUncheckedKeys(run);
            keys.prefetch(run.fills.getHashes(), run.fills.getCount());
        }
    }

    /** Returns false if no booking has the identity of the fill at {@code index} of a resolved run. */
    boolean mayBeBooked(PreparedRun run, int index) {
        long hash = run.fills.getHash(index);
        return run.fills.mayBeOld(index)
                ? history.mayContain(hash)
                : getUncheckedKeys(run).mayContain(hash);
    }

    /** Returns the number of ordinary commands from {@code startIndex} on whose identities are certainly not booked. */
    int countUnbookedFills(PreparedRun run, int startIndex) {
        int firstFill = run.getFirstFill(startIndex);
        int endFill = firstFill + run.findSpecialCommand(startIndex) - startIndex;
        return getUncheckedKeys(run).skipAbsentKeys(run.fills.getHashes(), firstFill, endFill) - firstFill;
    }

    InstrumentUnits requireInstrument(int instrumentId) {
        int index = book.getInstruments().getIds().findIndex(instrumentId);
        RejectionException.rejectIf(index == KeyIndexer.NO_INDEX, Reason.UNKNOWN_INSTRUMENT);
        return book.getInstruments().getUnits(index);
    }

    void requireAccount(int accountId) {
        RejectionException.rejectIf(!book.hasAccount(accountId), Reason.UNKNOWN_ACCOUNT);
    }

    /** Validates the contents of a fill, a correction or one side of a transfer, and returns their effect. */
    RowChange evaluateExecution(Execution execution) {
        requireAccount(execution.accountId());
        InstrumentUnits instrument = requireInstrument(execution.instrumentId());
        RejectionException.rejectIf(execution.quantity().signum() == 0, Reason.ZERO_QUANTITY);
        RejectionException.rejectIf(execution.price().scale() > instrument.priceScale(), Reason.EXCESS_DECIMALS);
        return RowChange.ofExecution(execution, instrument.multiplier());
    }

    Delta convertToDelta(RowChange change, Booking booking) {
        return Delta.of(change, requireInstrument(change.instrumentId()), booking);
    }

    private static KeyFilter getUncheckedKeys(PreparedRun run) {
        return Objects.requireNonNull(run.uncheckedKeys);
    }
}
