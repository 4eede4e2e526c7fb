package io.ruthven.client.snapshot;

import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.slice.SliceSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Internal: a copy-on-write view of a book's slices at one cut. Its creator holds the first reference. Thread-safe. */
public final class BookView {
    private final Watermark watermark;
    private final SliceRange slices;
    private final List<SliceSnapshot> snapshots;
    private final Consumer<String> divergenceHandler;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Those of the latest render, or null before the first. */
    private volatile @Nullable CompletableFuture<List<PieceHash>> hashes;

    /** {@code divergenceHandler} learns how these rows differ from the cluster's, if they do. */
    public BookView(
            Watermark watermark, SliceRange slices, List<SliceSnapshot> snapshots, Consumer<String> divergenceHandler) {
        this.watermark = watermark;
        this.slices = slices;
        this.snapshots = snapshots;
        this.divergenceHandler = divergenceHandler;
    }

    Watermark getWatermark() {
        return watermark;
    }

    SliceRange getSlices() {
        return slices;
    }

    SliceSnapshot getSlice(int slice) {
        return snapshots.get(slice - slices.first());
    }

    /** Acquires another reference, or throws {@link IllegalStateException} if the last one has been released. */
    BookView retain() {
        if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            throw new IllegalStateException("the snapshot at position " + watermark.position() + " is closed");
        }
        return this;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            snapshots.forEach(SliceSnapshot::close);
        }
    }

    /** Returns whether the incrementally kept summaries equal those of {@code receipt}, and tells the book if not. */
    boolean verifySummaries(SnapshotReceipt receipt) {
        if (receipt.term() != watermark.term()) {
            throw new RequestFailedException(
                    ErrorCode.HISTORY_CONFLICT,
                    "the live book has cut " + watermark.position() + " in term " + watermark.term()
                            + ", but the cluster has it in term "
                            + receipt.term());
        }
        return verifySlices(
                "summary", snapshots.stream().map(SliceSnapshot::getSummary).toList(), receipt.summaries());
    }

    /** Does the same for the hashes of the rendered slices. */
    boolean verifyHashes(List<PieceHash> actual, CutRoot root) {
        return verifySlices(
                "hash",
                actual,
                root.slices().subList(slices.first(), slices.last() + 1).stream()
                        .map(SlicePiece::hash)
                        .toList());
    }

    private <T> boolean verifySlices(String subject, List<T> actual, List<T> expected) {
        for (int index = 0; index < actual.size(); index++) {
            if (!actual.get(index).equals(expected.get(index))) {
                divergenceHandler.accept("slice " + (slices.first() + index) + " has the " + subject + " "
                        + actual.get(index) + ", and the cluster's is " + expected.get(index));
                return false;
            }
        }
        return true;
    }

    /** Renders each slice. The receiver owns the parts. */
    CompletableFuture<List<CutPiece>> renderSlices(PieceRenderer renderer) {
        retain();
        List<CompletableFuture<CutPiece>> pieces = snapshots.stream()
                .map(snapshot ->
                        renderer.renderOpenSlice(snapshot).getContents().toCompletableFuture())
                .toList();
        CompletableFuture<List<CutPiece>> rendered = CompletableFuture.allOf(
                        pieces.toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> release())
                .thenApply(done -> pieces.stream().map(CompletableFuture::join).toList());
        hashes = rendered.thenApply(BookView::computeHashes);
        return rendered;
    }

    /** Yields the hash of each slice. It renders into {@code pool} unless a cut has already been rendered from this view. */
    CompletableFuture<List<PieceHash>> hashSlices(PieceRenderer renderer, PartPool pool) {
        CompletableFuture<List<PieceHash>> known = hashes;
        return known != null
                ? known
                : renderSlices(renderer).thenApply(pieces -> {
                    pieces.forEach(piece -> piece.parts().forEach(pool::recyclePart));
                    return computeHashes(pieces);
                });
    }

    static List<PieceHash> computeHashes(List<CutPiece> pieces) {
        return pieces.stream().map(CutPiece::computeHash).toList();
    }
}
