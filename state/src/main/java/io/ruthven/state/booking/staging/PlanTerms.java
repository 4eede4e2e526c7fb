package io.ruthven.state.booking.staging;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.state.booking.action.ActionRules;
import io.ruthven.state.booking.action.CorporateActionPlan;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.StagedChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a plan assumes about the catalogs. If that changes, the plan starts again.
 *
 * @param instruments that of the action, and the one that it delivers or moves cash to. Empty after a rejection
 * @param actionPositions those of the instruments' splits and expiries
 * @param rejection the outcome if it depends on no row, or null
 */
record PlanTerms(
        List<Instrument> instruments,
        List<Long> actionPositions,
        int firstOpenEpochDay,
        @Nullable Instrument generatedInstrument,
        @Nullable Result rejection) {

    /** Runs on the sequencer. */
    static PlanTerms capture(BookingContext context, ActionRules actions, PlanSubject subject) {
        Catalogs catalogs = context.catalogs();
        CorporateAction action = subject.action();
        try {
            List<Instrument> instruments = new ArrayList<>();
            Instrument generated = null;
            if (subject.booking() instanceof Reversal reversal) {
                context.rejectIfClosed(reversal.originalId());
                rejectIf(
                        context.recorder().findReversalPosition(reversal.originalId()) != null,
                        Reason.ALREADY_REVERSED);
                actions.checkReversal(reversal, action, subject.reversedPosition());
            } else {
                generated =
                        new CorporateActionPlan(action, StagedChange.OWN_POSITION, catalogs).findGeneratedInstrument();
            }
            instruments.add(CorporateActionPlan.requireInstrument(catalogs, action.instrumentId()));
            if (action instanceof Retirement) {
                instruments.add(CorporateActionPlan.findCashInstrument(catalogs, instruments.get(0)));
            } else if (action instanceof Expiry expiry && expiry.delivery() != null) {
                instruments.add(CorporateActionPlan.requireInstrument(
                        catalogs, expiry.delivery().instrumentId()));
            }
            List<Long> positions = instruments.stream()
                    .flatMap(instrument -> Stream.concat(
                            context.getActions().getSplits(instrument.id()).stream(),
                            context.getActions().getExpiries(instrument.id()).stream()))
                    .map(BookedAction::position)
                    .toList();
            return new PlanTerms(
                    instruments, positions, catalogs.getClosedDates().firstOpenEpochDay(), generated, null);
        } catch (RejectionException e) {
            return new PlanTerms(List.of(), List.of(), 0, null, e.getResult());
        }
    }

    List<Integer> listInstrumentIds() {
        return instruments.stream().map(Instrument::id).toList();
    }

    /** Requires one of {@link #instruments}. */
    InstrumentUnits getUnits(int instrumentId) {
        return instruments.get(instruments.get(0).id() == instrumentId ? 0 : 1).getUnits();
    }
}
