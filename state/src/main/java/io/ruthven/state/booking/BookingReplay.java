package io.ruthven.state.booking;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.RowRemovals;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.prepare.RecordedBatch;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats what recorded bookings did to the contents of a cut. It evaluates no rule, so no new rule changes an old cut. */
public final class BookingReplay {
    private final Supplier<Ledger> currentLedger;
    private final RowRemovals removals = new RowRemovals();

    /** {@code currentLedger} returns another ledger after the first genesis. */
    public BookingReplay(Supplier<Ledger> currentLedger) {
        this.currentLedger = currentLedger;
    }

    /** Repeats the effects of the fills in {@code batch} where that is quick, and passes each other record to {@code fallback}. */
    public void replayBatch(RecordedBatch batch, Consumer<HistoryRecord> fallback) {
        Ledger ledger = currentLedger.get();
        Prefetch.keepLoads(ledger.getReference().instruments().prefetchUnits(batch.getFills()));
        int fillIndex = 0;
        for (int index = 0; index < batch.getRecordCount(); index++) {
            if (batch.isFill(index)) {
                removals.flushTo(ledger.getContext().book());
            }
            if (!batch.isFill(index)
                    || !ledger.tryReplayFill(
                            batch.getFills(),
                            fillIndex++,
                            batch.getPosition(index),
                            batch.getFillTimestampMicros(index))) {
                fallback.accept(batch.getRecord(index));
            }
        }
    }

    public void replayEntry(Booking booking, HistoryEntry entry) {
        BookingContext context = currentLedger.get().getContext();
        if (!entry.continuation()) {
            finishBooking();
            replayReferenceData(context, booking, entry.position());
        }
        for (RowChange change : entry.changes()) {
            Delta delta = context.convertToDelta(change, booking);
            if (change.removed()) {
                removals.addRow(delta);
            } else {
                context.book().addDelta(delta);
            }
        }
        context.counters().countEntry(booking, entry.continuation(), entry.position(), entry.timestampMicros());
    }

    /** Completes the previous booking, once no continuation of it can follow. */
    public void finishBooking() {
        removals.flushTo(currentLedger.get().getContext().book());
    }

    public void replayInstrument(Instrument instrument) {
        currentLedger.get().getContext().defineInstrument(instrument);
    }

    /** A retired instrument keeps its index here, because other threads have already resolved later records. */
    private static void replayReferenceData(BookingContext context, Booking booking, long position) {
        ReferenceCatalog reference = context.catalogs().getReference();
        if (booking instanceof Split split && context.hasFeature(Feature.DATED_ACTIONS)) {
            reference.setActions(reference.getActions().withSplit(new BookedAction<>(position, position, split)));
        } else if (booking instanceof Reversal reversal) {
            reference.getActions().getAllSplits().stream()
                    .filter(split -> split.action().id().equals(reversal.originalId()))
                    .forEach(split -> reference.removeAction(
                            split.action().instrumentId(), split.position(), context.getPosition()));
        } else if (booking instanceof Retirement retirement && retirement.removesInstrument()) {
            reference.retireInstrument(
                    retirement.instrumentId(), context.catalogs().getLog());
        }
    }
}
