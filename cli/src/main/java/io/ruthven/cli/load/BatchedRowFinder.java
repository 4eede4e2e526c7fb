package io.ruthven.cli.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a single opening whose row an earlier load has booked in a batch the result that the row's own ID would have had:
 * {@code duplicate} or {@code conflict}, instead of {@code row_has_balance}.
 */
final class BatchedRowFinder implements ResultWindow.Listener {
    private static final int MAX_CACHED_RANGE_COUNT = 4096;

    /** The batches of one load have similar lengths. */
    private static final int NEAR_BIT_COUNT = 2;

    private record SubmittedRow(long lineNumber, OpeningPosition opening) {}

    private final RuthvenClient client;
    private final OpeningRecords records;
    private final ResultWindow.Listener listener;
    private final CompletableFuture<Boolean> mayFollowBatches;
    private final Queue<SubmittedRow> submittedRows = new ArrayDeque<>();

    /** The entries of all attempts of each range, least recently used first. */
    private final Map<BatchRange, CompletableFuture<List<HistoryEntry>>> cache = new LinkedHashMap<>(16, 0.75f, true);

    private int lastBitCount = Integer.SIZE / 2;

    /** The first lookup that failed. Later rows get it too, so a load waits for one timeout. */
    private @Nullable Result lookupFailure;

    BatchedRowFinder(
            RuthvenClient client,
            OpeningRecords records,
            ResultWindow.Listener listener,
            CompletableFuture<Boolean> mayFollowBatches) {
        this.mayFollowBatches = mayFollowBatches;
        this.client = client;
        this.records = records;
        this.listener = listener;
    }

    /** Must precede the result of {@code lineNumber}. */
    void recordCommand(Command command, long lineNumber) {
        OpeningPosition opening = (OpeningPosition) command;
        if (opening.id().equals(records.createRowId(opening.accountId(), opening.instrumentId()))) {
            submittedRows.add(new SubmittedRow(lineNumber, opening));
        }
    }

    @Override
    public void onResult(long lineNumber, int rowCount, Result result) {
        boolean isSubmitted = !submittedRows.isEmpty() && submittedRows.element().lineNumber == lineNumber;
        OpeningPosition opening = isSubmitted ? submittedRows.remove().opening : null;
        if (opening != null && result.reason() == Reason.ROW_HAS_BALANCE && mayFollowBatches.join()) {
            listener.onResult(lineNumber, rowCount, findResult(opening, result));
        } else {
            listener.onResult(lineNumber, rowCount, result);
        }
    }

    private Result findResult(OpeningPosition opening, Result rejection) {
        if (lookupFailure != null) {
            return lookupFailure;
        }
        try {
            HistoryEntry entry = findLatestEntry(opening, lastBitCount - NEAR_BIT_COUNT, lastBitCount + NEAR_BIT_COUNT);
            if (entry == null || !hasSameContents(entry, opening)) {
                entry = findLatestEntry(opening, 0, Long.SIZE);
            }
            if (entry == null) {
                return rejection;
            }
            return hasSameContents(entry, opening)
                    ? Result.ofDuplicate(entry.position())
                    : Result.ofConflict(entry.position());
        } catch (CompletionException e) {
            lookupFailure = Result.ofUnknown(Reason.NO_QUORUM);
            return lookupFailure;
        }
    }

    private static boolean hasSameContents(HistoryEntry entry, OpeningPosition opening) {
        OpeningPosition booked = (OpeningPosition) entry.command();
        return booked.quantity().compareTo(opening.quantity()) == 0
                && booked.cash().compareTo(opening.cash()) == 0
                && booked.reason().equals(opening.reason());
    }

    /** Several batches have the row if the earlier ones were reversed. */
    private @Nullable HistoryEntry findLatestEntry(OpeningPosition opening, int minBitCount, int maxBitCount) {
        long key = RowKey.pack(opening.accountId(), opening.instrumentId());
        Map<Integer, CompletableFuture<List<HistoryEntry>>> lookups = new LinkedHashMap<>();
        IntStream.rangeClosed(Math.max(0, minBitCount), Math.min(Long.SIZE, maxBitCount))
                .forEach(bitCount ->
                        lookups.put(bitCount, cache.computeIfAbsent(BatchRange.of(key, bitCount), this::readRange)));
        while (cache.size() > MAX_CACHED_RANGE_COUNT) {
            cache.remove(cache.keySet().iterator().next());
        }
        HistoryEntry latest = null;
        for (var lookup : lookups.entrySet()) {
            for (HistoryEntry entry : lookup.getValue().join()) {
                if (entry.command() instanceof OpeningPosition
                        && entry.hasChange(opening.accountId(), opening.instrumentId())
                        && (latest == null || entry.position() > latest.position())) {
                    latest = entry;
                    lastBitCount = lookup.getKey();
                }
            }
        }
        return latest;
    }

    private CompletableFuture<List<HistoryEntry>> readRange(BatchRange range) {
        return client.query(
                        new Query.Fill(range.createId(records.getTradeDate()).toBytes()))
                .thenCompose(answer -> {
                    List<HistoryEntry> entries =
                            new ArrayList<>(HistoryPage.decode(answer.value()).entries());
                    return entries.isEmpty() || range.attempt() == BatchRange.MAX_ATTEMPT
                            ? CompletableFuture.completedFuture(entries)
                            : readRange(range.withNextAttempt()).thenApply(later -> {
                                entries.addAll(later);
                                return entries;
                            });
                });
    }
}
