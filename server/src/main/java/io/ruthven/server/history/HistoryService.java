package io.ruthven.server.history;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistoryRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Answers {@link Query.Fill}, {@link Query.History} and {@link Query.Changes} with one page each. */
public final class HistoryService {
    private static final int SCAN_THREAD_COUNT = 2;
    private static final int MAX_PENDING_SCANS = 32;

    private final Executor sequencer;
    private final Executor scanners;
    private final Semaphore scanPermits = new Semaphore(MAX_PENDING_SCANS);

    public HistoryService(Platform platform, Executor sequencer) {
        this.sequencer = sequencer;
        scanners = platform.startWorkerPool("history-scan", SCAN_THREAD_COUNT);
    }

    /** Runs on the sequencer. */
    public CompletableFuture<byte[]> answer(Query query, StateMachine state, FillHistory history) {
        if (query instanceof Query.Changes changes) {
            return scanChanges(changes, state, history);
        }
        return query instanceof Query.History range
                ? startScan(range, createRecordEncoder(range.protocolVersion(), state), state, history)
                : findFill((Query.Fill) query, state, history);
    }

    private static PageEncoder createRecordEncoder(int protocolVersion, StateMachine state) {
        return new PageEncoder.Records(protocolVersion, state.getReferenceData().getPrincipals());
    }

    private static CompletableFuture<byte[]> findFill(Query.Fill query, StateMachine state, FillHistory history) {
        long appliedPosition = state.getPosition();
        byte[] key = query.identity();
        if (key.length == 0 || key.length > FillHistory.MAX_KEY_BYTES) {
            return failRequest(ErrorCode.MALFORMED_REQUEST, "a fill identity cannot have " + key.length + " bytes");
        }
        return history.findAsync(history.hashKey(key, 0, key.length), key, 0, key.length)
                .thenApply(record -> {
                    PageBuilder page = new PageBuilder(
                            HistoryFilter.ofRows(0, 0, false),
                            createRecordEncoder(query.protocolVersion(), state),
                            0,
                            false);
                    record.ifPresent(page::offerRecord);
                    return page.finishPage(appliedPosition + 1);
                });
    }

    private CompletableFuture<byte[]> scanChanges(Query.Changes query, StateMachine state, FillHistory history) {
        if (query.fromPosition() == state.getPosition() + 1) {
            ByteWriter emptyPage = new ByteWriter();
            HistoryPage.writeEnd(emptyPage, query.fromPosition(), query.fromRecordIndex());
            return CompletableFuture.completedFuture(emptyPage.toByteArray());
        }
        long lastPosition = Math.min(
                Math.min(query.toPosition(), state.getPosition()),
                query.fromPosition() + PageBuilder.MAX_SCANNED_RECORDS);
        Query.History range = new Query.History(query.fromPosition(), lastPosition, query.filter());
        return startScan(
                range.resumeAt(query.fromPosition(), query.fromRecordIndex()),
                PageEncoder.Changes.of(query.filter()),
                state,
                history);
    }

    private CompletableFuture<byte[]> startScan(
            Query.History query, PageEncoder encoder, StateMachine state, FillHistory history) {
        long appliedPosition = state.getPosition();
        if (query.fromPosition() < 1
                || query.fromPosition() > query.toPosition()
                || query.toPosition() > appliedPosition) {
            return failRequest(
                    ErrorCode.FAILED_PRECONDITION,
                    "positions " + query.fromPosition() + " to " + query.toPosition() + " are not a range within 1 to "
                            + appliedPosition);
        }
        if (!scanPermits.tryAcquire()) {
            return failRequest(ErrorCode.OVERLOADED, "the limit of " + MAX_PENDING_SCANS + " history scans is reached");
        }
        // Under version 1 the next page may come from a replica that cannot resume within a position.
        boolean splitsPositions = query.protocolVersion() >= 2 && state.getVersion() >= 2;
        PageBuilder page = new PageBuilder(query.filter(), encoder, query.fromRecordIndex(), splitsPositions);
        // A stream must read faster than the log grows, or it never returns to the cache.
        boolean isPaced = !(encoder instanceof PageEncoder.Changes);
        return CompletableFuture.completedFuture(page)
                .thenComposeAsync(
                        builder -> scanPage(query, builder, state, history, appliedPosition, isPaced), scanners)
                .whenComplete((answer, failure) -> scanPermits.release());
    }

    /** Ends the page at the end of a deleted range, if it meets one. */
    private CompletableFuture<byte[]> scanPage(
            Query.History query,
            PageBuilder page,
            StateMachine state,
            FillHistory history,
            long appliedPosition,
            boolean isPaced) {
        try {
            for (HistoryCursor cursor : isPaced
                    ? List.of(history.openCursor(query.fromPosition(), query.toPosition()))
                    : history.openParallelCursors(query.fromPosition(), query.toPosition())) {
                for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                    if (page.endsBefore(record.getPosition())) {
                        return CompletableFuture.completedFuture(page.finishPage(record.getPosition()));
                    }
                    page.offerRecord(record);
                    if (page.areDatesClosed()) {
                        return CompletableFuture.completedFuture(page.finishPage(appliedPosition + 1));
                    }
                }
            }
        } catch (HistoryDeletedException e) {
            return CompletableFuture.runAsync(() -> requireUnarchivedDates(query.filter(), state, e), sequencer)
                    .thenApplyAsync(unused -> page.finishPage(e.getNextRetainedPosition()), scanners);
        }
        return CompletableFuture.completedFuture(page.finishPage(query.toPosition() + 1));
    }

    /**
     * Deleted history held only bookings of archived dates, so a scan for later dates loses nothing by skipping it. The
     * check follows the scan, because a date can be archived and deleted while the scan runs.
     */
    private static void requireUnarchivedDates(
            HistoryFilter filter, StateMachine state, HistoryDeletedException deletion) {
        LedgerSummary summary = state.getSummary();
        long firstUnarchivedEpochDay = summary.sources().stream()
                .mapToLong(source -> source.tradeDate().toEpochDay())
                .reduce(summary.firstOpenDate().toEpochDay(), Math::min);
        if (filter.firstEpochDay() == 0 || filter.firstEpochDay() < firstUnarchivedEpochDay) {
            throw new RequestFailedException(ErrorCode.NOT_FOUND, String.valueOf(deletion.getMessage()));
        }
    }

    private static CompletableFuture<byte[]> failRequest(ErrorCode code, String message) {
        return CompletableFuture.failedFuture(new RequestFailedException(code, message));
    }
}
