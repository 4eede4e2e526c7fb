package io.ruthven.client.changes;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all rows that starts from a cut and follows the change stream. Each read shows exactly one log position,
 * which never decreases. While the cluster is unavailable the book keeps its position and retries. If the history
 * ahead of it was deleted, it reloads from a new cut. After a permanent failure, such as a restore, reads throw {@link
 * RequestFailedException}. Thread-safe.
 */
public final class LiveBook implements AutoCloseable {
    private static final long RETRY_DELAY_NS = 500_000_000;

    /** Runs on the book's executor while the book is locked, so a read shows the position that it is told. */
    public interface Listener {
        /** The book has applied {@code batch}. */
        default void onChanges(ChangeBatch batch) {}

        /** The rows of the cut at {@code position} have replaced all rows, so derived state must be rebuilt. */
        default void onReload(long position) {}
    }

    private final RuthvenClient client;
    private final Executor executor;
    private final Listener listener;
    private final UUID clusterId;

    private RowTable rows;

    /** The parts of the last cut that precede its rows. Most of them recur in the next cut. */
    private List<CutPart> referenceParts = List.of();

    private ChangeStream stream;
    private long position;
    private long verifiedPosition;
    private @Nullable RequestFailedException failure;

    /** The changes beyond {@link #maxPosition}. The stream pauses while there are any. */
    private @Nullable ChangeBatch deferredBatch;

    /** Keeps the book from passing a cut that is in progress. */
    private long maxPosition = ChangeSubscription.UNBOUNDED;

    private CompletableFuture<Boolean> maxPositionReached = new CompletableFuture<>();
    private CompletableFuture<?> lastCut = CompletableFuture.completedFuture(true);

    private LiveBook(RuthvenClient client, Cut cut, Executor executor, Listener listener) {
        this.client = client;
        this.executor = executor;
        this.listener = listener;
        clusterId = cut.getHeader().clusterId();
        loadCut(cut);
    }

    /** Starts from {@code cut}, which the caller may then close. {@code executor} applies changes and renders cuts. */
    public static LiveBook start(RuthvenClient client, Cut cut, Executor executor, Listener listener) {
        LiveBook book = new LiveBook(client, cut, executor, listener);
        book.readNextBatch(book.stream);
        return book;
    }

    /** Returns the log position that the book shows. */
    public synchronized long getPosition() {
        if (failure != null) {
            throw failure;
        }
        return position;
    }

    /** Returns the position of the last cut whose rows the book is known to have equaled. */
    public synchronized long getVerifiedPosition() {
        return verifiedPosition;
    }

    /** Returns the rows of one account, in instrument order. */
    public synchronized Versioned<List<PositionRow>> readPositions(int accountId) {
        List<PositionRow> selected = new ArrayList<>();
        rows.forEachRow(RowKey.pack(accountId, 0), RowKey.pack(accountId, Integer.MAX_VALUE), selected::add);
        return new Versioned<>(getPosition(), selected);
    }

    /** Visits all rows in key order and returns their log position. The book does not advance meanwhile. */
    public synchronized long forEachRow(Consumer<PositionRow> consumer) {
        long rowsPosition = getPosition();
        rows.forEachRow(0, Long.MAX_VALUE, consumer);
        return rowsPosition;
    }

    /**
     * Returns the same cut as {@link io.ruthven.client.cut.CutClient#createCut}, but renders its rows from this book and
     * downloads only the parts that the logged checksum shows to be missing. That also proves the book equal to the cut,
     * or else the book reloads from it. Concurrent calls run one after another.
     */
    public synchronized CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        CompletableFuture<Cut> cut = lastCut.thenComposeAsync(unused -> placeCut(requestId, marksVersion), executor)
                .thenComposeAsync(
                        cutPosition -> advanceTo(cutPosition)
                                .thenComposeAsync(
                                        isReached -> isReached
                                                ? completeCut(cutPosition)
                                                : client.getCutClient().getCut(cutPosition),
                                        executor),
                        executor);
        lastCut = cut.handle((result, cause) -> ChangeSubscription.UNBOUNDED)
                .thenAcceptAsync(this::setMaxPosition, executor);
        return cut.copy();
    }

    /** Replaces all rows by those of {@code cut}, unless the book is already beyond it. */
    public synchronized void reload(Cut cut) {
        if (!cut.getHeader().clusterId().equals(clusterId)) {
            throw new IllegalArgumentException(
                    "the cut belongs to cluster " + cut.getHeader().clusterId() + ", not " + clusterId);
        }
        if (cut.getPosition() >= getPosition()) {
            loadCut(cut);
            maxPositionReached.complete(false);
            listener.onReload(position);
            readNextBatch(stream);
        }
    }

    /** Stops following the stream. Later reads throw. */
    @Override
    public void close() {
        stopFollowing(new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the live book is closed"));
    }

    private synchronized void stopFollowing(RequestFailedException cause) {
        failure = cause;
        maxPositionReached.complete(false);
    }

    private void loadCut(Cut cut) {
        rows = new RowTable(cut);
        position = cut.getPosition();
        deferredBatch = null;
        stream = new ChangeStream(
                client, executor, ChangeSubscription.after(position).withHistory(new HistoryToken(clusterId, 0, 0)));
        recordVerifiedCut(cut);
    }

    private void recordVerifiedCut(Cut cut) {
        verifiedPosition = cut.getPosition();
        referenceParts = IntStream.range(0, cut.getHeader().getFirstPartIndex(CutSection.ROWS))
                .mapToObj(cut::copyPart)
                .toList();
    }

    private void readNextBatch(ChangeStream source) {
        awaitRead(source, source.readBatch());
    }

    private void awaitRead(ChangeStream source, CompletableFuture<ChangeBatch> read) {
        var unused = read.whenCompleteAsync((batch, cause) -> onRead(source, batch, cause), executor);
    }

    private synchronized void onRead(ChangeStream source, @Nullable ChangeBatch batch, @Nullable Throwable cause) {
        if (source != stream || failure != null) {
            return;
        }
        if (cause == null) {
            deferredBatch = batch;
            applyDeferredBatch();
            return;
        }
        maxPositionReached.complete(false);
        RequestFailedException error = RequestFailedException.fromCause(cause);
        if (error.getCode() == ErrorCode.NOT_FOUND) {
            var unused = client.getCutClient()
                    .createCut(
                            "live-book-"
                                    + Long.toHexString(
                                            client.getPlatform().getRandom().nextLong()),
                            "")
                    .thenAcceptAsync(this::reloadAndClose, executor)
                    .whenComplete((result, reloadFailure) -> scheduleRetry(source));
        } else if (error.getCode().isRetryable()) {
            scheduleRetry(source);
        } else {
            stopFollowing(error);
        }
    }

    private void reloadAndClose(Cut cut) {
        try (cut) {
            reload(cut);
        }
    }

    /** The result is ignored if a reload has replaced {@code source}. */
    private void scheduleRetry(ChangeStream source) {
        client.getLoop().execute(() -> client.getLoop().schedule(RETRY_DELAY_NS, () -> readNextBatch(source)));
    }

    private void applyDeferredBatch() {
        ChangeBatch batch = deferredBatch;
        if (batch != null && failure == null && position < maxPosition) {
            long reachedPosition = Math.min(batch.position(), maxPosition);
            List<ChangeEvent> events = batch.events();
            int eventCount = (int) events.stream()
                    .takeWhile(event -> event.position() <= reachedPosition)
                    .count();
            deferredBatch = reachedPosition == batch.position()
                    ? null
                    : new ChangeBatch(events.subList(eventCount, events.size()), batch.position());
            ChangeStream source = stream;
            // The next batch is fetched and decoded while this one is applied.
            CompletableFuture<ChangeBatch> nextRead = deferredBatch == null ? source.readBatch() : null;
            applyBatch(new ChangeBatch(events.subList(0, eventCount), reachedPosition));
            if (nextRead != null) {
                awaitRead(source, nextRead);
            }
        }
        if (position >= maxPosition) {
            maxPositionReached.complete(position == maxPosition);
        }
    }

    private void applyBatch(ChangeBatch batch) {
        try {
            batch.events().forEach(event -> event.changes().forEach(rows::applyChange));
            position = batch.position();
            listener.onChanges(batch);
        } catch (RuntimeException | Error e) {
            // A future would hide the failure, and the rows may be between two positions.
            RequestFailedException error = new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the live book or its listener failed at position " + position + ": " + e);
            error.initCause(e);
            stopFollowing(error);
        }
    }

    private CompletableFuture<Long> placeCut(String requestId, String marksVersion) {
        synchronized (this) {
            maxPosition = position;
        }
        return client.getCutClient().placeCut(requestId, marksVersion);
    }

    /** Completes with whether the book has stopped at exactly {@code targetPosition}. */
    private synchronized CompletableFuture<Boolean> advanceTo(long targetPosition) {
        if (failure != null) {
            return CompletableFuture.completedFuture(false);
        }
        maxPositionReached = new CompletableFuture<>();
        setMaxPosition(targetPosition);
        return maxPositionReached;
    }

    private synchronized void setMaxPosition(long targetPosition) {
        maxPosition = targetPosition;
        applyDeferredBatch();
    }

    private synchronized CompletableFuture<Cut> completeCut(long cutPosition) {
        List<CompletableFuture<CutPart>> rendering = rows.createRenderTasks().stream()
                .map(task -> CompletableFuture.supplyAsync(task, executor))
                .toList();
        List<CutPart> knownParts = new ArrayList<>(referenceParts);
        return CompletableFuture.allOf(rendering.toArray(CompletableFuture<?>[]::new))
                .thenCompose(unused -> {
                    List<CutPart> chunks =
                            rendering.stream().map(CompletableFuture::join).toList();
                    knownParts.addAll(chunks);
                    return client.getCutClient()
                            .completeCut(cutPosition, knownParts)
                            .thenApplyAsync(cut -> verifyRows(cut, chunks), executor);
                });
    }

    private synchronized Cut verifyRows(Cut cut, List<CutPart> chunks) {
        if (failure != null || position != cut.getPosition()) {
            return cut;
        }
        if (!matchesChunks(cut, chunks)) {
            rows.setInstruments(cut.decodeInstruments());
            if (!matchesChunks(
                    cut, rows.createRenderTasks().stream().map(Supplier::get).toList())) {
                reload(cut);
            }
        }
        recordVerifiedCut(cut);
        return cut;
    }

    private static boolean matchesChunks(Cut cut, List<CutPart> chunks) {
        int firstPartIndex = cut.getHeader().getFirstPartIndex(CutSection.ROWS);
        return chunks.size() == cut.getChunkCount()
                && IntStream.range(0, chunks.size())
                        .allMatch(index -> cut.getManifest().matchesPart(firstPartIndex + index, chunks.get(index)));
    }
}
