package io.ruthven.client.changes;

import io.ruthven.client.Awaiter;
import io.ruthven.client.CutLister;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.client.snapshot.BookView;
import io.ruthven.client.snapshot.RecentViews;
import io.ruthven.client.snapshot.ViewVerifier;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A live book that follows the feed of some slices. It never stops for a cut, but keeps a view at each. Event loops never
 * take its lock, which a read may hold for long.
 */
final class FeedBook extends LiveBook {
    private static final long RETRY_DELAY_NS = 500_000_000;

    /** Loading a cut is faster than applying this many positions more than the cut has rows. */
    private static final long MIN_RELOAD_LAG = 1000;

    private final RuthvenClient client;
    private final Executor executor;
    private final Listener listener;
    private final CutLister cutLister;
    private final int sliceCount;

    /** Null for all. Such a book follows a migration to shard servers, so its tables may have more than {@link #sliceCount}. */
    private final @Nullable SliceRange slices;

    private final RecentViews views;
    private final ViewVerifier verifier;
    private final AtomicLong verifiedPosition = new AtomicLong();

    /** Null from a divergence until the reload. */
    private @Nullable SliceTables tables;

    /** Increases whenever the tables are replaced, so that the views of earlier ones have no effect. */
    private long generation;

    private @Nullable PageQueue feed;

    /** Increases whenever {@link #feed} is replaced, so that the pages of earlier ones have no effect. */
    private long feedNumber;

    /** The position of {@link #tables}. After a reload from an earlier cut, reads fail until it is {@link #shownPosition}. */
    private long position;

    /** The term of {@link #position}, or 0 at the cut that was loaded. */
    private long term;

    private long shownPosition;
    private boolean isReloadUnannounced;
    private boolean isReloading;
    private volatile @Nullable RequestFailedException failure;

    private FeedBook(RuthvenClient client, Cut cut, Executor executor, Listener listener, Awaiter awaiter) {
        this.client = client;
        this.executor = executor;
        this.listener = listener;
        cutLister = new CutLister(client, awaiter);
        sliceCount = cut.getSliceCount();
        slices = cut.hasAllSlices() ? null : cut.getSlices();
        views = new RecentViews(client.getLoop());
        verifier = new ViewVerifier(client, slices, views, new ViewVerifier.Observer() {
            @Override
            public void onVerified(long cutPosition) {
                verifiedPosition.accumulateAndGet(cutPosition, Math::max);
            }

            @Override
            public void onMissed(long cutPosition, long rowCount) {
                executor.execute(() -> reloadIfFarBehind(cutPosition, rowCount));
            }

            @Override
            public void onSliceCountChanged(int count) {
                executor.execute(() -> reloadWithSliceCount(count));
            }
        });
    }

    static FeedBook startBook(RuthvenClient client, Cut cut, Executor executor, Listener listener, Awaiter awaiter) {
        FeedBook book = new FeedBook(client, cut, executor, listener, awaiter);
        book.cutLister.requireRetainedCut(cut);
        book.installTables(cut.getPosition(), new SliceTables(cut));
        return book;
    }

    @Override
    public synchronized long getPosition() {
        getReadableTables();
        return position;
    }

    @Override
    public long getVerifiedPosition() {
        return verifiedPosition.get();
    }

    @Override
    public synchronized Versioned<List<PositionRow>> readPositions(int accountId) {
        return new Versioned<>(position, getReadableTables().readPositions(accountId));
    }

    @Override
    public synchronized long forEachRow(Consumer<PositionRow> consumer) {
        getReadableTables().forEachRow(consumer);
        return position;
    }

    @Override
    public CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        return verifier.createCut(requestId, marksVersion);
    }

    @Override
    public CompletableFuture<BookSnapshot> createSnapshot(String requestId, String marksVersion) {
        RequestFailedException cause = failure;
        return cause == null ? verifier.createSnapshot(requestId, marksVersion) : CompletableFuture.failedFuture(cause);
    }

    @Override
    public void reload(Cut cut) {
        requireOwnSlices(cut);
        if (cut.getFormatVersion() != CutRoot.FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "the live book has format 2, but cut " + cut.getPosition() + " has format 1");
        }
        cutLister.requireRetainedCut(cut);
        requireRunning();
        replaceTables(cut.getPosition(), new SliceTables(cut));
    }

    @Override
    public void close() {
        stopFollowing(new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the live book is closed"));
    }

    private void requireOwnSlices(Cut cut) {
        int expectedCount = slices == null ? cut.getSliceCount() : sliceCount;
        requireSlices(cut, expectedCount, slices == null ? SliceRange.ofAll(expectedCount) : slices);
    }

    private void requireRunning() {
        RequestFailedException cause = failure;
        if (cause != null) {
            throw cause;
        }
        if (client.isClosed()) {
            throw new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the client of the live book is closed");
        }
    }

    private SliceTables getReadableTables() {
        requireRunning();
        if (tables == null || position < shownPosition) {
            throw new RequestFailedException(
                    ErrorCode.UNAVAILABLE, "the live book has differed from the cluster, and is reloading");
        }
        return tables;
    }

    private synchronized void stopFollowing(RequestFailedException cause) {
        failure = cause;
        discardTables();
    }

    private void discardTables() {
        generation++;
        tables = null;
        views.removeViews();
        closeFeed();
    }

    private void closeFeed() {
        feedNumber++;
        if (feed != null) {
            feed.close();
            feed = null;
        }
    }

    private synchronized void installTables(long cutPosition, SliceTables loaded) {
        discardTables();
        tables = loaded;
        position = cutPosition;
        term = 0;
        shownPosition = Math.max(shownPosition, cutPosition);
        verifiedPosition.accumulateAndGet(cutPosition, Math::max);
        subscribeToFeed(feedNumber);
        views.setPassedPosition(cutPosition);
    }

    private synchronized void subscribeToFeed(long replacedNumber) {
        if (replacedNumber == feedNumber && tables != null && !client.isClosed()) {
            long number = ++feedNumber;
            feed = new PageQueue(executor, page -> onPage(number, page), cause -> onFeedFailure(number, cause));
            feed.subscribe(client, new Watermark(position, term), tables.getSliceCount(), tables.getSlices());
        }
    }

    private synchronized void replaceTables(long cutPosition, SliceTables loaded) {
        if (failure == null && (tables == null || cutPosition >= position)) {
            installTables(cutPosition, loaded);
            isReloadUnannounced = true;
            notifyListener(List.of());
        }
    }

    /** The requests that wait for a view continue outside the lock. */
    private void onPage(long sourceNumber, FeedPage page) {
        Runnable publisher = applyPage(sourceNumber, page);
        publisher.run();
    }

    private synchronized Runnable applyPage(long sourceNumber, FeedPage page) {
        SliceTables current = tables;
        if (sourceNumber != feedNumber || current == null) {
            return () -> {};
        }
        CreateCut cut = findCutCommand(page);
        List<RowChange> changes = listener.equals(Listener.NONE) ? null : new ArrayList<>();
        try {
            current.applyPage(page, changes);
        } catch (IllegalStateException | IllegalArgumentException | MalformedDataException e) {
            onDivergence(generation, page.position(), cut != null, String.valueOf(e.getMessage()));
            return () -> views.setPassedPosition(page.position());
        } catch (RuntimeException | Error e) {
            stopFollowing(createUpdateFailure(position, e));
            return () -> {};
        }
        position = page.position();
        term = page.term();
        shownPosition = Math.max(shownPosition, position);
        BookView view = cut == null ? null : takeView(current, page);
        notifyListener(changes == null ? List.of() : changes);
        return () -> {
            if (cut != null && view != null) {
                views.addView(cut, view);
            }
            views.setPassedPosition(page.position());
        };
    }

    private static @Nullable CreateCut findCutCommand(FeedPage page) {
        return page.event() != null
                        && page.event().command() instanceof CreateCut cut
                        && cut.formatVersion() == CutRoot.FORMAT_VERSION
                ? cut
                : null;
    }

    private BookView takeView(SliceTables source, FeedPage page) {
        long viewGeneration = generation;
        long cutPosition = page.position();
        return new BookView(
                new Watermark(cutPosition, page.term()),
                source.getSlices(),
                source.takeSnapshots(),
                description -> executor.execute(() -> onDivergence(viewGeneration, cutPosition, true, description)));
    }

    private void notifyListener(List<RowChange> changes) {
        if (position < shownPosition) {
            return;
        }
        if (isReloadUnannounced) {
            isReloadUnannounced = false;
            callListener(() -> listener.onReload(position));
        } else {
            List<ChangeEvent> events = changes.isEmpty() ? List.of() : List.of(new ChangeEvent(position, 0, changes));
            callListener(() -> listener.onChanges(new ChangeBatch(events, position)));
        }
    }

    private void callListener(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException | Error e) {
            stopFollowing(createUpdateFailure(position, e));
        }
    }

    private synchronized void onDivergence(
            long divergedGeneration, long divergedPosition, boolean isAtCut, String description) {
        if (divergedGeneration == generation) {
            discardTables();
            callListener(() -> listener.onDivergence(divergedPosition, description));
            startReload(isAtCut ? divergedPosition : 0);
        }
    }

    private synchronized void onFeedFailure(long sourceNumber, Response.Failure cause) {
        if (sourceNumber != feedNumber) {
            return;
        }
        if (cause.code() == ErrorCode.NOT_FOUND) {
            feed = null;
            startReload(0);
        } else if (cause.code() == ErrorCode.MALFORMED_REQUEST) {
            // A page was out of order at a majority of the voters, which can be one. The rows are still right.
            scheduleRetry(() -> subscribeToFeed(sourceNumber));
        } else {
            stopFollowing(new RequestFailedException(cause.code(), cause.message()));
        }
    }

    private synchronized void reloadIfFarBehind(long cutPosition, long rowCount) {
        if (cutPosition - position > rowCount + MIN_RELOAD_LAG) {
            startReload(cutPosition);
        }
    }

    /** The book stays readable. It stops at its position, so that it is not beyond the new cut. */
    private synchronized void reloadWithSliceCount(int count) {
        if (tables != null && tables.getSliceCount() < count) {
            closeFeed();
            startReload(0);
        }
    }

    /** Reloads from the cut at {@code cutPosition}, or from a new one if that is 0, and retries until the book has a feed. */
    private void startReload(long cutPosition) {
        if (isReloading || failure != null || client.isClosed()) {
            return;
        }
        isReloading = true;
        CutClient cuts = client.getCutClient();
        CompletableFuture<Long> placed = cutPosition == 0
                ? cuts.placeCut(new CreateCut(
                        "live-book-"
                                + Long.toHexString(
                                        client.getPlatform().getRandom().nextLong()),
                        "",
                        CutRoot.FORMAT_VERSION))
                : CompletableFuture.completedFuture(cutPosition);
        CompletableFuture<Cut> download =
                placed.thenCompose(at -> cuts.getPieceClient().downloadSlices(at, slices));
        var unused = download.thenAcceptAsync(this::reloadAndClose, executor)
                .whenCompleteAsync((done, cause) -> finishReload(cause), executor);
    }

    private void reloadAndClose(Cut cut) {
        try (cut) {
            requireOwnSlices(cut);
            replaceTables(cut.getPosition(), new SliceTables(cut));
        }
    }

    private synchronized void finishReload(@Nullable Throwable cause) {
        isReloading = false;
        if (cause != null && failure == null) {
            RequestFailedException error = RequestFailedException.fromCause(cause);
            if (error.getCode() == ErrorCode.HISTORY_CONFLICT || error.getCode() == ErrorCode.FORBIDDEN) {
                stopFollowing(error);
            } else if (cause.getCause() instanceof Error || cause.getCause() instanceof IllegalArgumentException) {
                stopFollowing(createUpdateFailure(position, cause.getCause()));
            }
        }
        scheduleRetry(this::reloadIfStopped);
    }

    private void scheduleRetry(Runnable task) {
        client.getLoop().execute(() -> client.getLoop().schedule(RETRY_DELAY_NS, () -> executor.execute(task)));
    }

    private synchronized void reloadIfStopped() {
        if (feed == null) {
            startReload(0);
        }
    }
}
