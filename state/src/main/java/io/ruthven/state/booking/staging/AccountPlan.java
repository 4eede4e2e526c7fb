package io.ruthven.state.booking.staging;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.booking.action.ActionChanges;
import io.ruthven.state.booking.context.BookingRecords;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.RowTotal;
import io.ruthven.state.booking.context.SplitConversion;
import io.ruthven.state.booking.staging.PlanFailures.Check;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.history.StagedChange;
import io.ruthven.state.history.StagedChange.Continuation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of one account, and the checks that the commit of an inline plan would make on them. */
final class AccountPlan implements ActionChanges {
    private final PlanSubject subject;
    private final PlanTerms terms;
    private final List<StagedChange> changes = new ArrayList<>();
    private final List<Delta> deltas = new ArrayList<>();
    private final List<DatedChange> deliveries = new ArrayList<>();

    AccountPlan(PlanSubject subject, PlanTerms terms) {
        this.subject = subject;
        this.terms = terms;
    }

    @Override
    public Delta addChange(RowChange change, Instrument instrument) {
        return stageChange(change, null);
    }

    @Override
    public void addLaterChange(DatedChange dated, Instrument instrument) {
        addContinuation(dated, 0);
    }

    @Override
    public void addDelivery(DatedChange dated) {
        deliveries.add(dated);
    }

    Delta addStagedChange(StagedChange staged) {
        Continuation continuation = staged.continuation();
        Booking booking = continuation == null ? subject.booking() : continuation.booking();
        Delta delta = Delta.of(
                staged.change(),
                terms.getUnits(staged.change().instrumentId()),
                booking.id().getEpochDay());
        changes.add(staged);
        deltas.add(delta);
        return delta;
    }

    List<StagedChange> getChanges() {
        return changes;
    }

    /** Returns the elements of {@link #getChanges} in the units of their instruments. */
    List<Delta> getDeltas() {
        return deltas;
    }

    /** Adds the conversions of the deliveries. Throws {@link RejectionException}. */
    void convertDeliveries(PlanRows rows, ActionCatalog actions) {
        for (DatedChange delivery : deliveries) {
            RowChange change = delivery.change();
            rejectIfOpenedAfter(rows.findBalance(change.accountId(), change.instrumentId()), delivery.getEpochDay());
            new SplitConversion(actions, terms::getUnits, true)
                    .convertChange(delivery, (split, conversion) -> addContinuation(conversion, split.position()));
        }
    }

    /** Makes one of the checks that follow {@link #convertDeliveries}. Throws {@link RejectionException}. */
    void checkRows(Check check, PlanRows rows) {
        List<Instrument> instruments = terms.instruments();
        int ownId = instruments.get(0).id();
        int otherId = instruments.size() > 1 ? instruments.get(1).id() : 0;
        switch (check) {
            case OPENING -> checkOpening(rows, subject.booking() instanceof Reversal ? ownId : 0);
            case OTHER_OPENING -> checkOpening(rows, otherId);
            case OWN_CHANGES -> checkOverflow(rows, ownId, true);
            case OTHER_OWN_CHANGES -> checkOverflow(rows, otherId, true);
            case ALL_CHANGES -> {
                if (changes.stream().anyMatch(change -> change.continuation() != null)) {
                    checkOverflow(rows, ownId, false);
                    checkOverflow(rows, otherId, false);
                }
            }
            case DECIMALS, ROW, DELIVERY -> throw new IllegalArgumentException(check + " is part of the planning");
        }
    }

    /** Returns the keys of the rows that the changes leave large. Requires that no check fails. */
    List<Long> listLargeKeys(PlanRows rows) {
        List<Long> keys = new ArrayList<>();
        for (Instrument instrument : terms.instruments()) {
            RowTotal total = sumChanges(rows, instrument.id(), false);
            if (total != null
                    && RowValue.isLarge(
                            total.quantity().longValue(),
                            total.cash().shiftRight(Long.SIZE).longValue())) {
                keys.add(RowKey.pack(deltas.get(0).accountId(), instrument.id()));
            }
        }
        return keys;
    }

    private Delta stageChange(RowChange change, @Nullable Continuation continuation) {
        InstrumentUnits units = terms.getUnits(change.instrumentId());
        return addStagedChange(new StagedChange(
                change, ChangeSink.packScales(units.quantityScale(), units.getCashScale()), continuation));
    }

    private void addContinuation(DatedChange dated, long splitPosition) {
        Booking recorded = (Booking) BookingRecords.toRecordedCommand(dated.booking());
        stageChange(
                dated.change(),
                new Continuation(recorded, dated.unitsEpochDay(), dated.actionPosition(), splitPosition));
    }

    private void checkOpening(PlanRows rows, int instrumentId) {
        for (int index = 0; index < changes.size(); index++) {
            Delta delta = deltas.get(index);
            if (delta.instrumentId() == instrumentId && changes.get(index).continuation() == null) {
                rejectIfOpenedAfter(rows.findBalance(delta.accountId(), instrumentId), delta.tradeDate());
            }
        }
    }

    private void checkOverflow(PlanRows rows, int instrumentId, boolean hasOnlyOwnChanges) {
        RowTotal total = sumChanges(rows, instrumentId, hasOnlyOwnChanges);
        if (total != null) {
            total.rejectIfOutOfRange();
        }
    }

    /** Returns the row after the selected changes, or null if there is none. */
    private @Nullable RowTotal sumChanges(PlanRows rows, int instrumentId, boolean hasOnlyOwnChanges) {
        RowTotal total = null;
        for (int index = 0; index < changes.size(); index++) {
            Delta delta = deltas.get(index);
            if (delta.instrumentId() == instrumentId
                    && !(hasOnlyOwnChanges && changes.get(index).continuation() != null)) {
                total = total != null ? total : RowTotal.of(rows.findBalance(delta.accountId(), instrumentId));
                total = total.addDelta(delta);
            }
        }
        return total;
    }

    private static void rejectIfOpenedAfter(@Nullable Balance row, int epochDay) {
        rejectIf(row != null && RowDates.opensAfter(row.firstTradeDate(), epochDay), Reason.ROW_HAS_BALANCE);
    }
}
