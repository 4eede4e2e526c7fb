package io.ruthven.server.history;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Platform;
import io.ruthven.server.cut.TimeSearch;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.CorruptFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Query.Fill}, {@link Query.History} and {@link Query.Changes} with one page each, and
 * {@link Query.PositionAt}. The cache, the disk and the closed history, which may be in the archive, have their
 * own threads, so no page waits for a slower medium.
 */
public final class HistoryService {
    private static final int SCAN_THREAD_COUNT = 2;
    private static final int MAX_PENDING_SEARCHES = 8;

    private final Executor sequencer;
    private final Executor diskThreads;
    private final Executor closedHistoryThreads;
    private final ScanQueue cachedScans;
    private final ScanQueue diskScans;
    private final ScanQueue closedScans;
    private final Semaphore diskSearchPermits = new Semaphore(MAX_PENDING_SEARCHES);
    private final Semaphore closedSearchPermits = new Semaphore(MAX_PENDING_SEARCHES);

    public HistoryService(Platform platform, Executor sequencer) {
        this.sequencer = sequencer;
        diskThreads = platform.startWorkerPool("history-disk", SCAN_THREAD_COUNT);
        closedHistoryThreads = platform.startWorkerPool("history-closed", SCAN_THREAD_COUNT);
        cachedScans = new ScanQueue(platform.startWorkerPool("history-scan", SCAN_THREAD_COUNT));
        diskScans = new ScanQueue(diskThreads);
        closedScans = new ScanQueue(closedHistoryThreads);
    }

    /** Runs on the sequencer. */
    public CompletableFuture<byte[]> answer(Query query, StateMachine state, FillHistory history) {
        if (query instanceof Query.Changes changes) {
            return scanChanges(changes, null, state.getPosition(), state, history);
        }
        if (query instanceof Query.PositionAt time) {
            return findPosition(time.timeMicros(), new TimeSearch(state, history));
        }
        return query instanceof Query.History range
                ? scanHistory(range, state, history)
                : findFill((Query.Fill) query, state, history);
    }

    /** A scan for open dates skips the old segments without any, which may be only in the archive. */
    private CompletableFuture<byte[]> scanHistory(Query.History query, StateMachine state, FillHistory history) {
        long firstPosition = query.fromPosition();
        long lastPosition = query.toPosition();
        if (isValidRange(query, state) && firstPosition <= history.getClosedPosition()) {
            int firstOpenEpochDay = (int) state.getSummary().firstOpenDate().toEpochDay();
            if (firstOpenEpochDay > 0 && query.filter().firstEpochDay() >= firstOpenEpochDay) {
                HistorySegment next = state
                        .getCheckpoints()
                        .getOpenSegments(new ClosedDates(firstOpenEpochDay, 0, 0), state.getPosition())
                        .stream()
                        .filter(segment -> segment.endPosition() >= firstPosition)
                        .findFirst()
                        .orElseThrow();
                if (firstPosition <= next.startPosition()) {
                    return createEmptyPage(Math.min(lastPosition, next.startPosition()) + 1, 0);
                }
                lastPosition = Math.min(lastPosition, next.endPosition());
            }
        }
        return startScan(
                query, lastPosition, createEncoderFactory(query.protocolVersion(), state), false, state, history);
    }

    private static boolean isValidRange(Query.History query, StateMachine state) {
        return query.fromPosition() >= 1
                && query.fromPosition() <= query.toPosition()
                && query.toPosition() <= state.getPosition();
    }

    private static CompletableFuture<byte[]> createEmptyPage(long nextPosition, int nextRecordIndex) {
        ByteWriter page = new ByteWriter();
        HistoryPage.writeEnd(page, nextPosition, nextRecordIndex);
        return CompletableFuture.completedFuture(page.toByteArray());
    }

    private static Supplier<PageEncoder> createEncoderFactory(int protocolVersion, StateMachine state) {
        List<String> principals = state.getReferenceData().getPrincipals();
        return () -> new PageEncoder.Records(protocolVersion, principals);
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
                            createEncoderFactory(query.protocolVersion(), state).get(),
                            0,
                            false);
                    record.ifPresent(page::offerRecord);
                    return page.finishPage(appliedPosition + 1);
                });
    }

    private CompletableFuture<byte[]> findPosition(long timeMicros, TimeSearch search) {
        Supplier<CompletableFuture<byte[]>> answer = () -> CompletableFuture.completedFuture(
                new ByteWriter().writeVarLong(search.findPosition(timeMicros)).toByteArray());
        return startSearch(
                () -> search.needsClosedHistory(timeMicros)
                        ? startSearch(answer, closedHistoryThreads, closedSearchPermits)
                        : answer.get(),
                diskThreads,
                diskSearchPermits);
    }

    /** Holds a permit until {@code search} returns. If history is deleted meanwhile, the client asks again. */
    private static CompletableFuture<byte[]> startSearch(
            Supplier<CompletableFuture<byte[]>> search, Executor threads, Semaphore permits) {
        if (!permits.tryAcquire()) {
            return failRequest(
                    ErrorCode.OVERLOADED, "the limit of " + MAX_PENDING_SEARCHES + " searches by time is reached");
        }
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        unused -> {
                            try {
                                return search.get();
                            } catch (CorruptFileException | HistoryDeletedException e) {
                                return failRequest(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
                            } finally {
                                permits.release();
                            }
                        },
                        threads);
    }

    /** Runs on the sequencer. Unless {@code accounts} is null, it selects account IDs on another thread. */
    public CompletableFuture<byte[]> scanChanges(
            Query.Changes query,
            @Nullable IntPredicate accounts,
            long endPosition,
            StateMachine state,
            FillHistory history) {
        if (query.fromPosition() == endPosition + 1) {
            return createEmptyPage(query.fromPosition(), query.fromRecordIndex());
        }
        long lastPosition = Math.min(
                Math.min(query.toPosition(), endPosition), query.fromPosition() + PageBuilder.MAX_SCANNED_RECORDS);
        Query.History range = new Query.History(query.fromPosition(), lastPosition, query.filter());
        return startScan(
                range.resumeAt(query.fromPosition(), query.fromRecordIndex()),
                lastPosition,
                () -> PageEncoder.Changes.of(query.filter(), query.includesReference(), accounts),
                true,
                state,
                history);
    }

    private CompletableFuture<byte[]> startScan(
            Query.History query,
            long lastPosition,
            Supplier<PageEncoder> encoderFactory,
            boolean isStream,
            StateMachine state,
            FillHistory history) {
        long appliedPosition = state.getPosition();
        if (!isValidRange(query, state)) {
            return failRequest(
                    ErrorCode.FAILED_PRECONDITION,
                    "positions " + query.fromPosition() + " to " + query.toPosition() + " are not a range within 1 to "
                            + appliedPosition);
        }
        // Under version 1 the next page may come from a replica that cannot resume within a position.
        boolean splitsPositions = query.protocolVersion() >= 2 && state.getVersion() >= 2;
        PageRequest request = new PageRequest(
                history,
                query.fromPosition(),
                lastPosition,
                appliedPosition,
                isStream,
                () -> new PageBuilder(query.filter(), encoderFactory.get(), query.fromRecordIndex(), splitsPositions),
                new CompletableFuture<>());
        selectQueue(history, query.fromPosition()).addRequest(request);
        return request.page().thenCompose(page -> {
            HistoryDeletedException deletion = page.deletion();
            return deletion == null
                    ? CompletableFuture.completedFuture(page.bytes())
                    : CompletableFuture.runAsync(
                                    () -> requireUnarchivedDates(query.filter(), state, deletion), sequencer)
                            .thenApply(unused -> page.bytes());
        });
    }

    /** Later positions are never on a slower medium. */
    private ScanQueue selectQueue(FillHistory history, long position) {
        if (position <= history.getClosedPosition()) {
            return closedScans;
        }
        return history.isCached(position) ? cachedScans : diskScans;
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
