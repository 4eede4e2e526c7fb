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
        OverflowGuard book,
        SourceCounters counters,
        PendingFilter pendingFilter) {
    /** Loads the memory that {@link #mayBeBooked} reads for a resolved batch. */
    void prefetchKeys(PreparedBatch batch) {
        if (batch.fills.getCount() > 1) {
            KeyFilter keys = batch.isLikelyReplay() ? history : getUncheckedKeys(batch);
            keys.prefetch(batch.fills.getHashes(), batch.fills.getCount());
        }
    }

    /** Returns false if no booking has the identity of the fill at {@code index} of a resolved batch. */
    boolean mayBeBooked(PreparedBatch batch, int index) {
        long hash = batch.fills.getHash(index);
        return batch.fills.mayBeOld(index)
                ? history.mayContain(hash)
                : getUncheckedKeys(batch).mayContain(hash);
    }

    /** Returns the number of batch-eligible commands from {@code startIndex} on whose identities are certainly not booked. */
    int countUnbookedFills(PreparedBatch batch, int startIndex) {
        int firstFill = batch.getFirstFill(startIndex);
        int endFill = firstFill + batch.findSingleApplyCommand(startIndex) - startIndex;
        return getUncheckedKeys(batch).skipAbsentKeys(batch.fills.getHashes(), firstFill, endFill) - firstFill;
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

    private static KeyFilter getUncheckedKeys(PreparedBatch batch) {
        return Objects.requireNonNull(batch.uncheckedKeys);
    }
}
