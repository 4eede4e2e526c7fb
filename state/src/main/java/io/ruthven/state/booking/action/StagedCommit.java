package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.history.StagedBooking;
import io.ruthven.state.history.StagedRuns;

/** The changes of a staged plan. The leader has checked them, and the time of their commit does not depend on their number. */
record StagedCommit(
        BackOfficeBooking booking, PlanSummary summary, StagedRuns runs, IdBitmap changedAccountIds, long firstPosition)
        implements PlannedChanges {
    @Override
    public void commit(BookingContext context, Result result, String principal) {
        BulkChanges.defineGeneratedInstrument(context, summary.generatedInstrument(), result, principal);
        int epochDay = booking.id().getEpochDay();
        context.book()
                .addStagedChanges(
                        summary,
                        firstAccountId -> new StagedChangeReader(runs.openCursor(epochDay, firstAccountId)),
                        booking instanceof Retirement);
        if (booking instanceof Retirement retirement && !retirement.removesInstrument()) {
            // Each account with a change has lost its row.
            context.catalogs().getReference().recordRetiredRows(changedAccountIds);
        }
        long position = context.getPosition();
        long timestampMicros = context.catalogs().getLog().getTimestampMicros();
        new StagedBooking(
                        position,
                        firstPosition,
                        summary.listInstrumentIds(),
                        timestampMicros,
                        HistoryRecorder.truncatePrincipal(principal),
                        booking)
                .writeStoredRecords(runs, summary, context.recorder()::recordStagedBytes);
        context.countEntry(booking, false);
        summary.continuedSources()
                .forEach(dated -> context.counters()
                        .countContinuation(dated.epochDay(), dated.source(), position, timestampMicros));
        summary.listInstrumentIds().stream()
                .flatMap(instrumentId -> context.getActions().getSplits(instrumentId).stream())
                .filter(split -> summary.splitPositions().contains(split.position()))
                .toList()
                .forEach(context::recordConversion);
    }
}
