package io.ruthven.cli.risk;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cuts of one {@code risk watch}. With {@code followsChanges}, all but the first come from a live book, with a snapshot. */
final class PeriodicCuts implements CutSupplier, AutoCloseable {
    private final RuthvenClient client;
    private final String marksVersion;
    private final boolean followsChanges;
    private final @Nullable SliceRange slices;

    private @Nullable LiveBook book;
    private boolean hasSnapshots;

    /** {@code slices} is null for all. */
    PeriodicCuts(RuthvenClient client, String marksVersion, boolean followsChanges, @Nullable SliceRange slices) {
        this.client = client;
        this.marksVersion = marksVersion;
        this.followsChanges = followsChanges;
        this.slices = slices;
    }

    @Override
    public Cut takeCut() {
        return requestCut("risk-" + UUID.randomUUID(), false).cut().join();
    }

    @Override
    public PendingCut requestCut() {
        return requestCut("risk-" + UUID.randomUUID(), true);
    }

    /** Requests the cut that all workers with this marks version and {@code startTime} get. */
    PendingCut requestSharedCut(Instant startTime) {
        return requestCut(
                "risk-" + startTime.toEpochMilli() + "-" + Integer.toHexString(marksVersion.hashCode()), true);
    }

    synchronized PendingCut requestCut(String requestId, boolean needsSnapshot) {
        discardFailedBook();
        if (book != null) {
            return new PendingCut(
                    needsSnapshot && hasSnapshots ? book.createSnapshot(requestId, marksVersion) : null,
                    book.createCut(requestId, marksVersion));
        }
        CompletableFuture<Cut> download = slices == null
                ? client.getCutClient().createCut(requestId, marksVersion)
                : client.getCutClient().createCut(requestId, marksVersion, slices);
        return new PendingCut(null, download.thenApplyAsync(this::startBook));
    }

    @Override
    public synchronized void close() {
        if (book != null) {
            book.close();
        }
    }

    synchronized @Nullable LiveBook getBook() {
        return book;
    }

    /** A book that has failed stays so. The next downloaded cut starts another. */
    private void discardFailedBook() {
        try {
            if (book != null) {
                book.getPosition();
            }
        } catch (RequestFailedException e) {
            close();
            book = null;
        }
    }

    private synchronized Cut startBook(Cut cut) {
        if (followsChanges && book == null) {
            try {
                book = client.getHistoryClient().startLiveBook(cut);
                hasSnapshots = cut.getFormatVersion() == CutRoot.FORMAT_VERSION;
            } catch (RequestFailedException e) {
                // The cut is valid. The next one is downloaded too, and starts the book.
            }
        }
        return cut;
    }
}
