package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.history.ChainUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Recovers the steps of a chain that was last amended before version 3, from the log positions of its revisions. */
final class RecordedSteps {
    private RecordedSteps() {}

    /** Returns the amendments of {@code chain} that changed rows, or none if its winner holds on every trade date. */
    static List<ChainTimeline.Step> readSteps(BookingContext context, Chain chain) {
        FillId rootId = chain.getRootId();
        List<ChainTimeline.Step> steps = new ArrayList<>();
        if (!needsSteps(context, rootId, chain.getContents() == null)) {
            return steps;
        }
        Execution previous = chain.getFirstContents();
        for (int revision = 1; revision <= chain.getStoredRevision(); revision++) {
            long position = context.recorder().getChainPosition(rootId, revision);
            Chain.State state =
                    Objects.requireNonNull(context.recorder().findChain(rootId, revision, Chain.State::decode));
            Correction winner = state.winner();
            if (winner != null && replacesDirectly(context, winner, previous, position)) {
                steps.add(new ChainTimeline.Step(winner, state.winnerDepth()));
            } else {
                steps.addAll(readPosition(context, position, rootId));
            }
            if (winner != null && winner.execution().equals(previous)) {
                // It changed no row, but outranks a correction that arrives later.
                steps.add(new ChainTimeline.Step(winner, state.winnerDepth()));
            }
            previous = winner == null ? previous : winner.execution();
        }
        return steps;
    }

    /** Returns false if the winner of the chain of {@code rootId} holds on every trade date. */
    static boolean needsSteps(BookingContext context, FillId rootId, boolean isCancelled) {
        return isCancelled
                || context.counters().getEpochDays(rootId.source()).stream()
                        .anyMatch(epochDay -> epochDay > rootId.getEpochDay());
    }

    /** Returns whether {@code winner} made the only change of its revision, which saves a scan on the sequencer. */
    private static boolean replacesDirectly(
            BookingContext context, Correction winner, Execution previous, long position) {
        HistoryEntry entry = context.recorder().findBooking(winner.id());
        Instrument instrument = context.catalogs().getReference().findInstrument(previous.instrumentId());
        return entry != null
                && entry.position() == position
                && instrument != null
                && entry.changes()
                                .indexOf(RowChange.ofExecution(previous, instrument.multiplier())
                                        .negate())
                        == 0;
    }

    /** The links come from the cursor, because no lookup finds those of closed dates. */
    private static List<ChainTimeline.Step> readPosition(BookingContext context, long position, FillId rootId) {
        ChainUpdate update = context.recorder().readChainUpdate(rootId, position);
        List<ChainTimeline.Step> steps = new ArrayList<>();
        for (HistoryEntry entry : update.entries()) {
            if (entry.command() instanceof Amendment amendment
                    && !entry.changes().isEmpty()) {
                steps.add(new ChainTimeline.Step(
                        amendment, Objects.requireNonNull(update.depthsById().get(amendment.id()))));
            }
        }
        if (position < context.catalogs().getLog().getActivationPosition()) {
            update.depthsById().forEach((id, depth) -> {
                HistoryEntry entry = hasChangesOn(update, Math.max(id.getEpochDay(), rootId.getEpochDay()))
                        ? context.recorder().findBooking(id)
                        : null;
                if (entry != null) {
                    // Version 1 recorded the changes of a pending amendment under the booking that it waited for.
                    steps.add(new ChainTimeline.Step((Amendment) entry.command(), depth));
                }
            });
        }
        return steps;
    }

    private static boolean hasChangesOn(ChainUpdate update, int epochDay) {
        return update.entries().stream()
                .anyMatch(entry -> !entry.changes().isEmpty()
                        && ((Trade) entry.command()).id().getEpochDay() == epochDay);
    }
}
