package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row changes of a {@link Transaction}, as the history entries that will record them. */
public final class StagedChanges {
    private record Entry(
            Booking booking,
            List<RowChange> changes,
            ChangeDates dates,
            boolean isContinuation,
            int unitsEpochDay,
            long actionPosition) {}

    private final BookingContext context;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Delta> deltas = new ArrayList<>();
    private final List<BookedAction<Split>> convertingSplits = new ArrayList<>();
    private @Nullable OpeningBatchRows openingRows;

    public StagedChanges(BookingContext context) {
        this.context = context;
    }

    /** Stages a new booking, whose quantities are in the units of {@code unitsEpochDay}. */
    public void addBooking(Booking booking, List<RowChange> changes, int unitsEpochDay) {
        addEntry(booking, changes, unitsEpochDay, false, true);
    }

    /** Stages the only booking of a command. */
    public void addOpeningBatch(OpeningBatchRows rows) {
        openingRows = rows;
        deltas.addAll(rows.deltas());
        int unitsEpochDay = rows.batch().id().getEpochDay() - 1;
        for (OpeningRows.Cursor row = rows.batch().rows().openCursor(); row.advance(); ) {
            if (!context.getActions()
                    .getSplitsAfter(row.getInstrumentId(), unitsEpochDay)
                    .isEmpty()) {
                applySplits(rows.batch(), RowChange.ofOpeningRow(row), unitsEpochDay);
            }
        }
    }

    /** Makes the entry of the only staged booking record that it reverses an opening position of {@code epochDay}. */
    public void markOpeningAsCleared(int epochDay) {
        Entry entry = entries.get(0);
        ChangeDates dates =
                new ChangeDates(entry.dates().tradeDate(), entry.dates().firstEpochDay(), epochDay);
        entries.set(0, new Entry(entry.booking(), entry.changes(), dates, false, entry.unitsEpochDay(), 0));
    }

    /** Stages further changes of a booking that was applied earlier. */
    public void addContinuation(Booking booking, List<RowChange> changes, int unitsEpochDay) {
        if (!changes.isEmpty()) {
            addEntry(booking, changes, unitsEpochDay, true, true);
        }
    }

    /** Does {@link #addContinuation} for changes that only move recorded ones to another date, so no split converts them again. */
    public void addMovedChanges(Booking booking, List<RowChange> changes, int unitsEpochDay) {
        addEntry(booking, changes, unitsEpochDay, true, false);
    }

    /** Stages a change of a corporate action, or of its reversal, that no split converts. */
    public void addActionChange(DatedChange dated) {
        RowChange change = dated.change();
        deltas.add(Delta.of(change, context.requireInstrument(change.instrumentId()), dated.getEpochDay()));
        entries.add(new Entry(
                dated.booking(),
                List.of(change),
                ChangeDates.of(dated.getEpochDay()),
                true,
                dated.unitsEpochDay(),
                dated.actionPosition()));
    }

    public void addAll(StagedChanges other) {
        entries.addAll(other.entries);
        deltas.addAll(other.deltas);
        convertingSplits.addAll(other.convertingSplits);
    }

    public List<Delta> getDeltas() {
        return deltas;
    }

    /** Applies and records the changes, or throws {@link RejectionException} before it has changed anything. */
    public void commit(Result result, String principal) {
        context.book().checkOverflow(deltas);
        commitChecked(result, principal);
    }

    /** Requires that {@link #getDeltas} cause no overflow. */
    public void commitChecked(Result result, String principal) {
        deltas.forEach(context.book()::addDelta);
        convertingSplits.forEach(context::recordConversion);
        if (openingRows != null) {
            context.recorder().recordOpeningBatch(openingRows.batch(), openingRows.scales(), result, principal);
            context.countEntry(openingRows.batch(), false);
        }
        entries.forEach(entry -> recordEntry(entry, result, principal));
    }

    private void addEntry(
            Booking booking,
            List<RowChange> changes,
            int unitsEpochDay,
            boolean isContinuation,
            boolean appliesSplits) {

        int epochDay = booking.id().getEpochDay();
        int firstEpochDay = Math.min(epochDay, Math.max(unitsEpochDay, context.getOriginalEpochDay(booking.id())));
        ChangeDates dates = new ChangeDates(
                context.getRowDate(booking),
                firstEpochDay < epochDay ? firstEpochDay : ChangeDates.NO_DAY,
                ChangeDates.NO_DAY);
        entries.add(new Entry(booking, changes, dates, isContinuation, unitsEpochDay, 0));
        for (RowChange change : changes) {
            deltas.add(context.convertToDelta(change, booking));
            if (firstEpochDay < epochDay) {
                // The row's first trade date keeps an opening position from repeating the rebooked trade.
                deltas.add(new Delta(change.accountId(), change.instrumentId(), firstEpochDay, 0, Int128.ZERO));
            }
            context.rejectIfOpenedAfter(change.accountId(), change.instrumentId(), firstEpochDay);
            if (appliesSplits) {
                applySplits(booking, change, unitsEpochDay);
            }
        }
    }

    /** Stages the {@link SplitConversion}s of a change. */
    public void applySplits(Booking booking, RowChange change, int unitsEpochDay) {
        if (!context.getActions().getSplits(change.instrumentId()).isEmpty()) {
            new SplitConversion(
                            context.getActions(),
                            context::requireInstrument,
                            context.hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS))
                    .convertChange(new DatedChange(booking, unitsEpochDay, 0, change), (split, difference) -> {
                        addActionChange(difference);
                        convertingSplits.add(split);
                    });
        }
    }

    private EncodedChanges encodeChanges(List<RowChange> changes) {
        EncodedChanges encoded = new EncodedChanges();
        changes.forEach(change -> encoded.addAppliedChange(change, context.requireInstrument(change.instrumentId())));
        return encoded;
    }

    private void recordEntry(Entry entry, Result result, String principal) {
        HistoryRecorder recorder = context.recorder();
        if (entry.isContinuation()) {
            EncodedChanges encoded = encodeChanges(entry.changes());
            recorder.recordAnnotation(entry.booking(), encoded, entry.unitsEpochDay(), entry.actionPosition());
            recorder.recordContinuations(entry.booking(), result, principal, encoded, entry.dates(), 0);
        } else if (entry.booking() instanceof Fill fill) {
            InstrumentUnits units = context.requireInstrument(fill.execution().instrumentId());
            recorder.recordFill(
                    fill,
                    units,
                    entry.dates().firstEpochDay(),
                    context.attribution().createStamp());
            List<RowChange> otherChanges =
                    entry.changes().subList(1, entry.changes().size());
            if (!otherChanges.isEmpty() || context.attribution().needsEntry()) {
                recorder.recordContinuations(fill, result, principal, encodeChanges(otherChanges), entry.dates(), 0);
            }
        } else {
            recorder.recordBooking(entry.booking(), result, principal, encodeChanges(entry.changes()), entry.dates());
        }
        context.countEntry(entry.booking(), entry.isContinuation());
    }
}
