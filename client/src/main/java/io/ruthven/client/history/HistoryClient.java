package io.ruthven.client.history;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.wire.Query;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds bookings by identity and scans ranges of log positions. Each page is retried at another replica if needed. */
public final class HistoryClient {
    private final RuthvenClient client;
    private final Executor executor;
    private final Awaiter awaiter;

    public HistoryClient(RuthvenClient client, Executor executor) {
        this(client, executor, Awaiter.BLOCKING);
    }

    public HistoryClient(RuthvenClient client, Executor executor, Awaiter awaiter) {
        this.client = client;
        this.executor = executor;
        this.awaiter = awaiter;
    }

    /**
     * Returns the first entry of a booking, or nothing if no open trade date has this identity. An entry holds up to
     * {@link HistoryEntry#MAX_CHANGE_COUNT} row changes; {@link #iterateChanges} returns them all.
     */
    public CompletableFuture<Optional<HistoryEntry>> findFill(FillId id) {
        return client.trackCall(client.query(new Query.Fill(id.toBytes()))
                .thenApplyAsync(
                        answer -> HistoryPage.decode(answer.value()).entries().stream()
                                .findFirst(),
                        executor));
    }

    /** Returns every row change of the booking {@code id} at {@code position}. Iteration reads page by page, and blocks. */
    public Iterator<RowChange> iterateChanges(FillId id, long position) {
        Iterator<List<RowChange>> pages = startScan(
                position,
                position,
                HistoryFilter.ofDate(id.tradeDate()),
                entries -> entries.stream()
                        .filter(entry -> entry.command() instanceof Booking booking
                                && booking.id().equals(id))
                        .flatMap(entry -> entry.changes().stream())
                        .toList());
        return new Iterator<>() {
            private Iterator<RowChange> page = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                while (!page.hasNext() && pages.hasNext()) {
                    page = pages.next().iterator();
                }
                return page.hasNext();
            }

            @Override
            public RowChange next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return page.next();
            }
        };
    }

    /**
     * Reads the selected entries of an inclusive range of applied positions, in pages of about 1 MB. Blocks. If deleted
     * history may have held a selected entry, it fails with {@link io.ruthven.protocol.wire.ErrorCode#NOT_FOUND}.
     *
     * @param mapper converts a page, which may be empty or end within a position, on the executor; several run in parallel
     * @param consumer receives the converted pages in log order, on the calling thread
     */
    public <T> void scanRange(
            long firstPosition,
            long lastPosition,
            HistoryFilter filter,
            Function<List<HistoryEntry>, T> mapper,
            Consumer<T> consumer) {
        startScan(firstPosition, lastPosition, filter, mapper).forEachRemaining(consumer);
    }

    /** Returns the state machine version under which new entries are recorded, if a replica reports it. Blocks. */
    public OptionalInt findActiveVersion() {
        return awaiter.await(client.getStatus()).findStateMachineVersion();
    }

    /** Returns the position at which state machine version 1 ended. Requires a version above 1. */
    public long getActivationPosition() {
        Query query =
                findActiveVersion().orElse(0) >= 3 ? Query.Table.VERSION_2_POSITION : Query.Table.ACTIVATION_POSITION;
        return new ByteReader(awaiter.await(client.query(query)).value()).readVarLong();
    }

    /** Starts a live book without a listener from {@code cut}, which the caller may then close. */
    public LiveBook startLiveBook(Cut cut) {
        return LiveBook.start(client, cut, executor, LiveBook.Listener.NONE);
    }

    /** Returns a stream of the row changes that {@code subscription} selects. */
    public ChangeStream openChangeStream(ChangeSubscription subscription) {
        return new ChangeStream(client, executor, subscription);
    }

    private <T> Iterator<T> startScan(
            long firstPosition, long lastPosition, HistoryFilter filter, Function<List<HistoryEntry>, T> mapper) {
        return new HistoryScan<>(
                new Query.History(firstPosition, lastPosition, filter),
                awaiter,
                query -> client.trackCall(client.query(query)
                        .thenApplyAsync(
                                answer -> {
                                    HistoryPage page = HistoryPage.decode(answer.value());
                                    return new HistoryScan.Page<>(
                                            query,
                                            mapper.apply(page.entries()),
                                            page.nextPosition(),
                                            page.nextRecordIndex());
                                },
                                executor)));
    }
}
