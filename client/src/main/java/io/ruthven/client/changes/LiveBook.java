package io.ruthven.client.changes;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A copy of the rows of a cut's slices that follows the log. Each read shows exactly one log position, which never
 * decreases. While the cluster is unavailable the book keeps its position and retries. If the history ahead of it was
 * deleted, it reloads from a new cut. After a permanent failure, such as a restore, reads throw {@link
 * RequestFailedException}. Thread-safe.
 *
 * <p>A book keeps the format of its first cut. With format 2 it follows the feed and offers snapshots. With format 1 it
 * follows the change stream, which every state machine version has. Both continue through a migration to shard servers.
 * A book of format 2 then reloads once, after its next cut or snapshot. One of format 1 can take no further cut.
 */
public abstract sealed class LiveBook implements AutoCloseable permits FeedBook, StreamBook {
    /** Runs on the book's executor while the book is locked, so a read shows the position that it is told. */
    public interface Listener {
        /** Spares a book of format 2 the conversion of its changes. */
        Listener NONE = new Listener() {};

        /**
         * The book has applied {@code batch}. With format 2 all its changes form one event, which has the batch's position
         * and the timestamp 0, and keeps only the order of each account's changes.
         */
        default void onChanges(ChangeBatch batch) {}

        /** The rows at {@code position} have replaced all rows, so derived state must be rebuilt. */
        default void onReload(long position) {}

        /**
         * A book of format 2 has found that its rows at {@code position} differ from the cluster's. Reads since {@link
         * #getVerifiedPosition} may have been wrong, and fail as unavailable until {@link #onReload}.
         */
        default void onDivergence(long position, String description) {}
    }

    LiveBook() {}

    /**
     * Starts from {@code cut}, which the caller may then close. {@code executor} applies changes and renders cuts. Blocks
     * until the cluster has confirmed the cut's checksum, because a cut file may be from a history that was rolled back.
     *
     * @throws RequestFailedException unless the cluster retains this cut
     */
    public static LiveBook start(RuthvenClient client, Cut cut, Executor executor, Listener listener) {
        return start(client, cut, executor, listener, Awaiter.BLOCKING);
    }

    /** Does the same, but this call and {@link #reload} block in {@code awaiter}. */
    public static LiveBook start(RuthvenClient client, Cut cut, Executor executor, Listener listener, Awaiter awaiter) {
        return cut.getFormatVersion() == CutRoot.FORMAT_VERSION
                ? FeedBook.startBook(client, cut, executor, listener, awaiter)
                : StreamBook.startBook(client, cut, executor, listener, awaiter);
    }

    /** Returns the log position that the book shows. */
    public abstract long getPosition();

    /** Returns the position of the last cut whose rows the book is known to have equaled, byte for byte. */
    public abstract long getVerifiedPosition();

    /**
     * Returns the rows of one account, in instrument order.
     *
     * @throws IllegalArgumentException if the account belongs to a slice that the book does not hold
     */
    public abstract Versioned<List<PositionRow>> readPositions(int accountId);

    /** Visits all rows in key order and returns their log position. The book does not advance meanwhile. */
    public abstract long forEachRow(Consumer<PositionRow> consumer);

    /**
     * Returns the same cut of the book's slices as {@link io.ruthven.client.cut.CutClient#createCut}, but renders its rows
     * from this book and downloads only the parts that the logged checksum shows to be missing. That also proves the book
     * equal to the cut, or else the book reloads from it. A book that is behind downloads its rows. The future may complete
     * on an event loop, so dependent stages must not block.
     */
    public abstract CompletableFuture<Cut> createCut(String requestId, String marksVersion);

    /** Does {@link #createSnapshot(String, String)} with the live marks. */
    public CompletableFuture<BookSnapshot> createSnapshot(String requestId) {
        return createSnapshot(requestId, "");
    }

    /**
     * Places a cut like {@link #createCut}, but waits for no render and no second commit: it compares the summaries of the
     * book's slices with two voters and two copies. Workers that use one {@code requestId} share the position. Needs a book
     * of format 2.
     */
    public abstract CompletableFuture<BookSnapshot> createSnapshot(String requestId, String marksVersion);

    /**
     * Replaces all rows by those of {@code cut}, unless the book is beyond it. Blocks and throws like {@link #start}.
     *
     * @throws IllegalArgumentException unless {@code cut} has the book's slices
     */
    public abstract void reload(Cut cut);

    /** Stops following the log. Later reads throw. Snapshots and cuts that were delivered stay valid. */
    @Override
    public abstract void close();

    static void requireSlices(Cut cut, int sliceCount, SliceRange slices) {
        if (cut.getSliceCount() != sliceCount || !cut.getSlices().equals(slices)) {
            throw new IllegalArgumentException(
                    "the live book holds slices " + slices + " of " + sliceCount + ", but cut " + cut.getPosition()
                            + " holds slices " + cut.getSlices() + " of " + cut.getSliceCount());
        }
    }

    static RequestFailedException createUpdateFailure(long position, Throwable cause) {
        RequestFailedException failure = new RequestFailedException(
                ErrorCode.FAILED_PRECONDITION,
                "the live book or its listener failed at position " + position + ": " + cause);
        failure.initCause(cause);
        return failure;
    }
}
