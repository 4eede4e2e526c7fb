package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The row changes of a {@link Transaction}, as the history entries that will record them. */
public final class StagedChanges {
    private record Entry(
            Booking booking, List<RowChange> changes, boolean isContinuation, int unitsEpochDay, long actionPosition) {}

    private final BookingContext context;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Delta> deltas = new ArrayList<>();
    private final List<BookedAction<Split>> convertingSplits = new ArrayList<>();

    public StagedChanges(BookingContext context) {
        this.context = context;
    }

    /** Stages a new booking, whose quantities are in the units of {@code unitsEpochDay}. */
    public void addBooking(Booking booking, List<RowChange> changes, int unitsEpochDay) {
        addEntry(booking, changes, unitsEpochDay, false, true);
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
        entries.add(new Entry(dated.booking(), List.of(change), true, dated.unitsEpochDay(), dated.actionPosition()));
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
        for (BookedAction<Split> split : convertingSplits) {
            BookedAction<Split> extended = new BookedAction<>(split.position(), context.getPosition(), split.action());
            context.catalogs().getReference().setActions(context.getActions().withSplit(extended));
        }
        entries.forEach(entry -> recordEntry(entry, result, principal));
    }

    private void addEntry(
            Booking booking,
            List<RowChange> changes,
            int unitsEpochDay,
            boolean isContinuation,
            boolean appliesSplits) {
        entries.add(new Entry(booking, changes, isContinuation, unitsEpochDay, 0));
        int epochDay = booking.id().getEpochDay();
        int firstEpochDay = Math.min(epochDay, Math.max(unitsEpochDay, context.getOriginalEpochDay(booking.id())));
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

    /**
     * Each split adds its difference under its ex-date or, from version 3 on, under the later date of {@code booking}. So
     * every trade date's positions are in its own units.
     */
    public void applySplits(Booking booking, RowChange change, int unitsEpochDay) {
        BigDecimal quantity = change.quantity();
        for (BookedAction<Split> split : context.getActions().getSplitsAfter(change.instrumentId(), unitsEpochDay)) {
            BigDecimal converted = split.action()
                    .convertQuantity(
                            quantity,
                            context.requireInstrument(change.instrumentId()).quantityScale());
            if (converted == null) {
                throw new RejectionException(Reason.INEXACT_SPLIT, split.position());
            }
            if (quantity.signum() != 0) {
                RowChange difference = new RowChange(
                        change.accountId(), change.instrumentId(), converted.subtract(quantity), BigDecimal.ZERO);
                addActionChange(
                        context.isAtLeastVersion3() && booking.id().getEpochDay() > split.getEpochDay()
                                ? new DatedChange(booking, unitsEpochDay, split.position(), difference)
                                : new DatedChange(split.action(), split.getEpochDay(), 0, difference));
                convertingSplits.add(split);
            }
            quantity = converted;
        }
    }

    private void recordEntry(Entry entry, Result result, String principal) {
        HistoryRecorder recorder = context.recorder();
        if (entry.isContinuation()) {
            EncodedChanges encoded = EncodedChanges.of(entry.changes());
            recorder.recordAnnotation(entry.booking(), encoded, entry.unitsEpochDay(), entry.actionPosition());
            recorder.recordContinuations(entry.booking(), result, principal, encoded, 0);
        } else if (entry.booking() instanceof Fill fill) {
            BigDecimal multiplier =
                    context.requireInstrument(fill.execution().instrumentId()).multiplier();
            recorder.recordFill(fill, multiplier, context.attribution().createStamp());
            List<RowChange> otherChanges =
                    entry.changes().subList(1, entry.changes().size());
            if (!otherChanges.isEmpty() || context.attribution().needsEntry()) {
                recorder.recordContinuations(fill, result, principal, EncodedChanges.of(otherChanges), 0);
            }
        } else {
            recorder.recordBooking(entry.booking(), result, principal, EncodedChanges.of(entry.changes()));
        }
        context.countEntry(entry.booking(), entry.isContinuation());
    }
}
