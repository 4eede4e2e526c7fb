package io.ruthven.server.history;

import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistoryRecord;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Answers {@link Query.Fill} and {@link Query.History} with a {@link io.ruthven.protocol.history.HistoryPage}. */
public final class HistoryService {
    private static final int SCAN_THREAD_COUNT = 2;
    private static final int MAX_PENDING_SCANS = 32;

    private final Executor scanners;
    private final Semaphore scanPermits = new Semaphore(MAX_PENDING_SCANS);

    public HistoryService(Platform platform) {
        scanners = platform.startWorkerPool("history-scan", SCAN_THREAD_COUNT);
    }

    /** Runs on the sequencer. */
    public CompletableFuture<byte[]> answer(Query query, StateMachine state, FillHistory history) {
        return query instanceof Query.Fill fill
                ? findFill(fill.identity(), state, history)
                : startScan((Query.History) query, state, history);
    }

    private static CompletableFuture<byte[]> findFill(byte[] key, StateMachine state, FillHistory history) {
        long appliedPosition = state.getPosition();
        if (key.length == 0 || key.length > FillHistory.MAX_KEY_BYTES) {
            return failRequest(ErrorCode.MALFORMED_REQUEST, "a fill identity cannot have " + key.length + " bytes");
        }
        return history.findAsync(history.hashKey(key, 0, key.length), key, 0, key.length)
                .thenApply(record -> {
                    PageBuilder page = new PageBuilder(
                            HistoryFilter.ofRows(0, 0, false),
                            state.getReferenceData().getPrincipals());
                    record.ifPresent(page::offerRecord);
                    return page.finishPage(appliedPosition + 1);
                });
    }

    private CompletableFuture<byte[]> startScan(Query.History query, StateMachine state, FillHistory history) {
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
        PageBuilder page =
                new PageBuilder(query.filter(), state.getReferenceData().getPrincipals());
        return CompletableFuture.supplyAsync(() -> scanPage(query, history, page), scanners)
                .whenComplete((bytes, failure) -> scanPermits.release());
    }

    private static byte[] scanPage(Query.History query, FillHistory history, PageBuilder page) {
        HistoryCursor cursor = history.openCursor(query.fromPosition(), query.toPosition());
        try {
            for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                if (page.endsBefore(record.getPosition())) {
                    return page.finishPage(record.getPosition());
                }
                page.offerRecord(record);
            }
        } catch (HistoryDeletedException e) {
            throw new RequestFailedException(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
        }
        return page.finishPage(query.toPosition() + 1);
    }

    private static CompletableFuture<byte[]> failRequest(ErrorCode code, String message) {
        return CompletableFuture.failedFuture(new RequestFailedException(code, message));
    }
}
