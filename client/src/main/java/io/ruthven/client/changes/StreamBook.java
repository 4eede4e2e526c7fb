package io.ruthven.client.changes;

import io.ruthven.client.Awaiter;
import io.ruthven.client.CutLister;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.cut.KnownParts;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A live book that follows the change stream, and renders cuts of format 1. */
final class StreamBook extends LiveBook {
    private static final long RETRY_DELAY_NS = 500_000_000;

    /** A cut is downloaded if the book does not reach it within this time plus twice the latency of its command. */
    private static final long CATCH_UP_TIMEOUT_NS = 50_000_000;

    /** How long the book waits for a cut's position, and then for its checksum, before it advances again. */
    private static final long MAX_PAUSE_NS = 1_000_000_000;

    /** Loading a cut is faster than applying this many changes more than the cut has rows. */
    private static final long MIN_RELOAD_LAG = 1000;

    private final RuthvenClient client;
    private final Executor executor;
    private final Listener listener;
    private final CutLister cutLister;

    private RowTable rows;

    /** The parts of the last cut that precede its rows. Most of them recur in the next cut. */
    private List<CutPart> referenceParts = List.of();

    private String referenceMarksVersion = "";
    private ChangeStream stream;
    private long position;
    private long verifiedPosition;
    private @Nullable RequestFailedException failure;

    /** The changes beyond {@link #maxPosition}. The stream pauses while there are any. */
    private @Nullable ChangeBatch deferredBatch;

    /** Keeps the book from passing a cut that is in progress. */
    private long maxPosition = ChangeSubscription.UNBOUNDED;

    /** Identifies the current value of {@link #maxPosition} to a timer. */
    private long pauseNumber;

    /** Whether the last cut differed from rows that had since advanced, so that the next one must be awaited to repair them. */
    private boolean hasUnresolvedMismatch;

    private CompletableFuture<Boolean> maxPositionReached = new CompletableFuture<>();
    private CompletableFuture<?> lastCut = CompletableFuture.completedFuture(true);

    private StreamBook(RuthvenClient client, Cut cut, Executor executor, Listener listener, Awaiter awaiter) {
        this.client = client;
        this.executor = executor;
        this.listener = listener;
        cutLister = new CutLister(client, awaiter);
        cutLister.requireRetainedCut(cut);
        loadCut(cut, new RowTable(cut));
    }

    static StreamBook startBook(RuthvenClient client, Cut cut, Executor executor, Listener listener, Awaiter awaiter) {
        StreamBook book = new StreamBook(client, cut, executor, listener, awaiter);
        book.readNextBatch(book.stream);
        return book;
    }

    @Override
    public synchronized long getPosition() {
        if (failure != null) {
            throw failure;
        }
        if (client.isClosed()) {
            throw new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the client of the live book is closed");
        }
        return position;
    }

    @Override
    public synchronized long getVerifiedPosition() {
        return verifiedPosition;
    }

    @Override
    public synchronized Versioned<List<PositionRow>> readPositions(int accountId) {
        List<PositionRow> selected = new ArrayList<>();
        rows.forEachRow(RowKey.pack(accountId, 0), RowKey.pack(accountId, Integer.MAX_VALUE), selected::add);
        return new Versioned<>(getPosition(), selected);
    }

    @Override
    public synchronized long forEachRow(Consumer<PositionRow> consumer) {
        long rowsPosition = getPosition();
        rows.forEachRow(0, Long.MAX_VALUE, consumer);
        return rowsPosition;
    }

    @Override
    public synchronized CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        CompletableFuture<Cut> cut = lastCut.thenComposeAsync(unused -> takeCut(requestId, marksVersion), executor);
        lastCut = cut.handle((result, cause) -> ChangeSubscription.UNBOUNDED)
                .thenAcceptAsync(this::setMaxPosition, executor);
        return client.trackCall(cut);
    }

    @Override
    public CompletableFuture<BookSnapshot> createSnapshot(String requestId, String marksVersion) {
        return CompletableFuture.failedFuture(new RequestFailedException(
                ErrorCode.FAILED_PRECONDITION, "a snapshot needs a live book that was started from a cut of format 2"));
    }

    @Override
    public void reload(Cut cut) {
        requireSlices(cut, 1, SliceRange.ofAll(1));
        cutLister.requireRetainedCut(cut);
        if (cut.getPosition() >= getPosition()) {
            replaceRows(cut, new RowTable(cut));
        }
    }

    @Override
    public void close() {
        stopFollowing(new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the live book is closed"));
    }

    private synchronized void stopFollowing(RequestFailedException cause) {
        failure = cause;
        maxPositionReached.complete(false);
    }

    private void loadCut(Cut cut, RowTable cutRows) {
        rows = cutRows;
        position = cut.getPosition();
        deferredBatch = null;
        stream = new ChangeStream(client, executor, ChangeSubscription.after(position));
        recordVerifiedCut(cut);
    }

    private void recordVerifiedCut(Cut cut) {
        verifiedPosition = cut.getPosition();
        if (cut.getFormatVersion() != CreateCut.FORMAT_VERSION) {
            return; // The book's own cuts have format 1, and share no reference parts with this one.
        }
        referenceMarksVersion = cut.getHeader().marksVersion();
        List<CutPart> previous = referenceParts;
        referenceParts = IntStream.range(0, cut.getHeader().getFirstPartIndex(CutSection.ROWS))
                .mapToObj(index -> index < previous.size() && cut.getManifest().matchesPart(index, previous.get(index))
                        ? previous.get(index)
                        : cut.copyPart(index))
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
                            "",
                            CreateCut.FORMAT_VERSION)
                    .thenAcceptAsync(this::reloadAndClose, executor)
                    .whenComplete((result, reloadFailure) -> finishReload(source, reloadFailure));
        } else if (error.getCode().isRetryable()) {
            scheduleRetry(source);
        } else {
            stopFollowing(error);
        }
    }

    private void reloadAndClose(Cut cut) {
        try (cut) {
            replaceRows(cut, new RowTable(cut));
        }
    }

    /** After a migration to shard servers, the cluster refuses every cut of format 1. */
    private void finishReload(ChangeStream source, @Nullable Throwable cause) {
        scheduleRetry(source);
        if (cause != null) {
            var unused = client.getSliceMap()
                    .thenAcceptAsync(
                            map -> {
                                if (map.value().isSharded()) {
                                    stopFollowing(new RequestFailedException(
                                            ErrorCode.FAILED_PRECONDITION,
                                            "the live book must reload, but has format 1, and the cluster has migrated"
                                                    + " to shard servers; start a book from a new cut"));
                                }
                            },
                            executor);
        }
    }

    /** The result is ignored if a reload has replaced {@code source}. */
    private void scheduleRetry(ChangeStream source) {
        scheduleTask(RETRY_DELAY_NS, () -> readNextBatch(source));
    }

    private void scheduleTask(long delayNs, Runnable task) {
        client.getLoop().execute(() -> client.getLoop().schedule(delayNs, task));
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
        runUpdate(() -> {
            rows.applyEvents(batch.events());
            position = batch.position();
            listener.onChanges(batch);
        });
    }

    private synchronized void replaceRows(Cut cut, RowTable cutRows) {
        if (failure == null && cut.getPosition() >= position) {
            loadCut(cut, cutRows);
            maxPositionReached.complete(false);
            runUpdate(() -> listener.onReload(position));
            readNextBatch(stream);
        }
    }

    /** Stops the book if {@code update} throws. A future would hide that, and the rows may be between two positions. */
    private void runUpdate(Runnable update) {
        try {
            update.run();
        } catch (RuntimeException | Error e) {
            stopFollowing(createUpdateFailure(position, e));
        }
    }

    private CompletableFuture<Cut> takeCut(String requestId, String marksVersion) {
        synchronized (this) {
            maxPosition = position;
            scheduleResume(++pauseNumber);
        }
        Clock clock = client.getPlatform().getClock();
        long startNs = clock.getMonotonicNs();
        return client.getCutClient()
                .placeCut(new CreateCut(requestId, marksVersion))
                .thenComposeAsync(
                        cutPosition ->
                                fetchCut(cutPosition, CATCH_UP_TIMEOUT_NS + 2 * (clock.getMonotonicNs() - startNs)),
                        executor);
    }

    /** Renders the cut if the book stops at exactly {@code cutPosition} within {@code timeoutNs}. */
    private synchronized CompletableFuture<Cut> fetchCut(long cutPosition, long timeoutNs) {
        if (position > cutPosition) {
            setMaxPosition(ChangeSubscription.UNBOUNDED);
            return client.getCutClient().getCut(cutPosition);
        }
        if (failure != null) {
            return downloadCut(cutPosition);
        }
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        maxPositionReached = reached;
        scheduleTask(timeoutNs, () -> reached.complete(false));
        setMaxPosition(cutPosition);
        return reached.thenComposeAsync(
                isReached -> isReached ? completeCut(cutPosition) : downloadCut(cutPosition), executor);
    }

    private CompletableFuture<Cut> downloadCut(long cutPosition) {
        setMaxPosition(ChangeSubscription.UNBOUNDED);
        return client.getCutClient()
                .completeCut(cutPosition, KnownParts.NONE)
                .thenApplyAsync(this::onDownload, executor);
    }

    private synchronized Cut onDownload(Cut cut) {
        if (failure == null && cut.getPosition() - position > cut.getRowCount() + MIN_RELOAD_LAG) {
            // The caller may close its cut, and does not wait for the reload.
            CutManifest manifest = cut.getManifest();
            Cut copy = new Cut(
                    manifest,
                    IntStream.range(0, manifest.getPartCount())
                            .mapToObj(cut::copyPart)
                            .toList(),
                    null);
            executor.execute(() -> reloadAndClose(copy));
        }
        return cut;
    }

    private synchronized void setMaxPosition(long targetPosition) {
        maxPosition = targetPosition;
        pauseNumber++;
        applyDeferredBatch();
    }

    private void scheduleResume(long expectedPauseNumber) {
        scheduleTask(MAX_PAUSE_NS, () -> executor.execute(() -> endPause(expectedPauseNumber)));
    }

    private synchronized void endPause(long expectedPauseNumber) {
        if (pauseNumber == expectedPauseNumber) {
            setMaxPosition(ChangeSubscription.UNBOUNDED);
        }
    }

    private synchronized CompletableFuture<Cut> completeCut(long cutPosition) {
        List<CompletableFuture<CutPart>> rendering =
                rows.createRenderTasks(client.getCutClient().getPartPool()).stream()
                        .map(task -> CompletableFuture.supplyAsync(task, executor))
                        .toList();
        CompletableFuture<List<CutPart>> chunks = CompletableFuture.allOf(
                        rendering.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        done -> rendering.stream().map(CompletableFuture::join).toList());
        if (!hasUnresolvedMismatch) {
            long renderPauseNumber = pauseNumber;
            var unused = chunks.thenRun(() -> scheduleResume(renderPauseNumber));
        }
        List<CutPart> otherParts = referenceParts;
        KnownParts knownParts = new KnownParts(
                chunks.thenApply(rendered ->
                        Stream.concat(otherParts.stream(), rendered.stream()).toList()),
                referenceMarksVersion);
        return client.getCutClient()
                .completeCut(cutPosition, knownParts)
                .thenCombineAsync(chunks, this::verifyRows, executor);
    }

    private synchronized Cut verifyRows(Cut cut, List<CutPart> chunks) {
        boolean isEqual = matchesChunks(cut, chunks);
        hasUnresolvedMismatch = !isEqual && position != cut.getPosition();
        if (failure != null || verifiedPosition > cut.getPosition()) {
            return cut;
        }
        if (!isEqual) {
            // New instruments are the usual cause. Their scales change no value, so they also apply to later rows.
            rows.setInstruments(cut.decodeInstruments());
            if (hasUnresolvedMismatch) {
                return cut;
            }
            if (!matchesChunks(
                    cut,
                    rows.createRenderTasks(new PartPool(0)).stream()
                            .map(Supplier::get)
                            .toList())) {
                replaceRows(cut, new RowTable(cut));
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
