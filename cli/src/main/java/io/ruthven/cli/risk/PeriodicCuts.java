package io.ruthven.cli.risk;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cuts of one {@code risk watch}. With {@code followsChanges}, all but the first are rendered from a live book. */
final class PeriodicCuts implements CutSupplier, AutoCloseable {
    private final RuthvenClient client;
    private final String marksVersion;
    private final boolean followsChanges;

    private @Nullable LiveBook book;

    PeriodicCuts(RuthvenClient client, String marksVersion, boolean followsChanges) {
        this.client = client;
        this.marksVersion = marksVersion;
        this.followsChanges = followsChanges;
    }

    @Override
    public Cut takeCut() {
        return requestCut("risk-").join();
    }

    synchronized CompletableFuture<Cut> requestCut(String requestIdPrefix) {
        String requestId = requestIdPrefix + UUID.randomUUID();
        discardFailedBook();
        return book != null
                ? book.createCut(requestId, marksVersion)
                : client.getCutClient().createCut(requestId, marksVersion).thenApplyAsync(this::startBook);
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
            } catch (RequestFailedException e) {
                // The cut is valid. The next one is downloaded too, and starts the book.
            }
        }
        return cut;
    }
}
