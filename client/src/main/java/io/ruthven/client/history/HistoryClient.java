package io.ruthven.client.history;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds bookings by identity and scans ranges of log positions. Each page is retried at another replica if needed. */
public final class HistoryClient {
    /** The fills of this many positions fit one page. */
    private static final int POSITIONS_PER_BATCH = 15_000;

    private static final int POSITIONS_PER_FILTERED_BATCH = 8 * POSITIONS_PER_BATCH;

    /** Converting a batch is the expensive step, so a larger machine converts more of them at once. */
    private static final int MAX_PENDING_BATCHES =
            Math.min(16, 5 + Runtime.getRuntime().availableProcessors() / 2);

    private final RuthvenClient client;
    private final Executor executor;

    public HistoryClient(RuthvenClient client, Executor executor) {
        this.client = client;
        this.executor = executor;
    }

    /** Returns the booking as it was first applied, or nothing if no open trade date has this identity. */
    public CompletableFuture<Optional<HistoryEntry>> findFill(FillId id) {
        return readPage(new Query.Fill(id.toBytes()))
                .thenApply(page -> page.entries().stream().findFirst());
    }

    /**
     * Reads the selected entries of an inclusive range of applied positions, in batches, with bounded memory. Blocks.
     * A range whose history was deleted fails with {@link io.ruthven.protocol.wire.ErrorCode#NOT_FOUND}.
     *
     * @param mapper converts a batch, which may be empty, on the executor; several run in parallel
     * @param consumer receives the converted batches in log order, on the calling thread
     */
    public <T> void scanRange(
            long firstPosition,
            long lastPosition,
            HistoryFilter filter,
            Function<List<HistoryEntry>, T> mapper,
            Consumer<T> consumer) {
        int batchSize = filter.selectsAllRows() ? POSITIONS_PER_BATCH : POSITIONS_PER_FILTERED_BATCH;
        Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
        for (long first = firstPosition; first <= lastPosition; first += batchSize) {
            if (pending.size() == MAX_PENDING_BATCHES) {
                consumer.accept(pending.remove().join());
            }
            Query.History query = new Query.History(first, Math.min(lastPosition, first + batchSize - 1), filter);
            pending.add(collectPages(query, new ArrayList<>()).thenApplyAsync(mapper, executor));
        }
        pending.forEach(batch -> consumer.accept(batch.join()));
    }

    private CompletableFuture<List<HistoryEntry>> collectPages(Query.History query, List<HistoryEntry> entries) {
        return readPage(query).thenCompose(page -> {
            entries.addAll(page.entries());
            return page.nextPosition() > query.toPosition()
                    ? CompletableFuture.completedFuture(entries)
                    : collectPages(new Query.History(page.nextPosition(), query.toPosition(), query.filter()), entries);
        });
    }

    private CompletableFuture<HistoryPage> readPage(Query query) {
        return client.query(query).thenApplyAsync(answer -> HistoryPage.decode(answer.value()), executor);
    }
}
