package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.DeltaSet;
import io.ruthven.state.booking.context.RowRemovals;
import io.ruthven.state.booking.context.StagedChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a corporate action or its reversal. They can be millions, so a worker can collect them, no object is
 * kept per row, and committing them only copies bytes.
 */
final class BulkChanges implements ActionChanges, PlannedChanges {
    private final BackOfficeBooking booking;
    private final EncodedChanges changes = new EncodedChanges();
    private final Map<Integer, DeltaSet> deltasByInstrument = new LinkedHashMap<>();
    private final RowRemovals removals = new RowRemovals();
    private final List<DatedChange> laterChanges = new ArrayList<>();
    private final List<DatedChange> deliveries = new ArrayList<>();
    private final int unitsEpochDay;
    private @Nullable Instrument generatedInstrument;

    /** The changes of {@link #addChange} are in the units of {@code unitsEpochDay}. */
    BulkChanges(BackOfficeBooking booking, int unitsEpochDay) {
        this.booking = booking;
        this.unitsEpochDay = unitsEpochDay;
    }

    @Override
    public void addLaterChange(DatedChange dated, Instrument instrument) {
        Delta.of(dated.change(), instrument.getUnits(), dated.getEpochDay());
        laterChanges.add(dated);
    }

    @Override
    public void addDelivery(DatedChange dated) {
        deliveries.add(dated);
    }

    @Override
    public Delta addChange(RowChange change, Instrument instrument) {
        int epochDay = booking.id().getEpochDay();
        Delta delta = Delta.of(change, instrument.getUnits(), epochDay);
        changes.addAppliedChange(change, instrument.getUnits());
        if (change.removed()) {
            removals.addRow(delta);
        } else {
            deltasByInstrument
                    .computeIfAbsent(instrument.id(), id -> new DeltaSet(id, epochDay))
                    .addDelta(delta);
        }
        return delta;
    }

    /** Makes the commit define {@code instrument} if it has changes, of which each row gets at most one. */
    void setGeneratedInstrument(@Nullable Instrument instrument) {
        generatedInstrument = instrument != null && deltasByInstrument.containsKey(instrument.id()) ? instrument : null;
    }

    boolean isEmpty() {
        return changes.getChunkCount() == 0;
    }

    @Override
    public void commit(BookingContext context, Result result, String principal) {
        StagedChanges continuations = stageContinuations(context);
        for (DeltaSet deltas : deltasByInstrument.values()) {
            if (context.book().hasRows(deltas.getInstrumentId())) {
                checkOpenings(context, deltas);
                context.book().checkSetOverflow(deltas);
            }
        }
        if (!continuations.getDeltas().isEmpty()) {
            List<Delta> allDeltas = new ArrayList<>(continuations.getDeltas());
            deltasByInstrument.values().forEach(deltas -> allDeltas.addAll(deltas.toList()));
            context.book().checkOverflow(allDeltas);
        }
        context.book().getRowReader().requireReadRows();
        defineGeneratedInstrument(context, generatedInstrument, result, principal);
        deltasByInstrument.values().forEach(context.book()::addDeltas);
        int[] removedAccountIds = removals.flushTo(context.book());
        if (context.hasFeature(Feature.RETIREMENT_RECORDS)
                && booking instanceof Retirement retirement
                && !retirement.removesInstrument()) {
            Arrays.stream(removedAccountIds).forEach(context.catalogs().getReference()::recordRetiredRow);
        }
        context.recorder().recordAnnotation(booking, changes, unitsEpochDay, 0);
        context.recorder()
                .recordBooking(
                        booking,
                        result,
                        principal,
                        changes,
                        ChangeDates.of(booking.id().getEpochDay()));
        context.countEntry(booking, false);
        continuations.commitChecked(result, principal);
    }

    static void defineGeneratedInstrument(
            BookingContext context, @Nullable Instrument instrument, Result result, String principal) {
        if (instrument != null) {
            context.defineInstrument(instrument);
            context.recorder().recordCommand(new PutInstrument(instrument), result, principal);
        }
    }

    private StagedChanges stageContinuations(BookingContext context) {
        StagedChanges continuations = new StagedChanges(context);
        laterChanges.forEach(continuations::addActionChange);
        for (DatedChange delivery : deliveries) {
            RowChange change = delivery.change();
            context.rejectIfOpenedAfter(change.accountId(), change.instrumentId(), delivery.getEpochDay());
            continuations.applySplits(delivery.booking(), change, delivery.unitsEpochDay());
        }
        return continuations;
    }

    /** An action has seen the dates of its own instrument's rows, but not those of the rows that it delivers to. */
    private void checkOpenings(BookingContext context, DeltaSet deltas) {
        int instrumentId = deltas.getInstrumentId();
        boolean isChecked = booking instanceof CorporateAction action && action.instrumentId() == instrumentId;
        if (!isChecked && context.book().mayPrecedeBoundary(instrumentId, deltas.getEpochDay())) {
            for (int row = 0; row < deltas.getRows().getRowCount(); row++) {
                context.rejectIfOpenedAfter(deltas.getRows().getAccountId(row), instrumentId, deltas.getEpochDay());
            }
        }
    }
}
