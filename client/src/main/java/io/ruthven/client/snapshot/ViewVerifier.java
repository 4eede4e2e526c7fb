package io.ruthven.client.snapshot;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.AgreedSummary;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.cut.PieceClient;
import io.ruthven.client.cut.VerifiedPieces;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.SliceWarmUp;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Internal: turns the views of one book into verified snapshots and cuts. It downloads the slices if there is no view, or
 * if the view differs from the cluster, so its result never depends on the book being right. Thread-safe.
 */
public final class ViewVerifier {
    /** Learns how the book relates to the cuts. */
    public interface Observer {
        /** Every byte of the book's view at {@code position} matches the confirmed cut. */
        void onVerified(long position);

        /** The book had no view at {@code position}, where the cluster has {@code rowCount} rows. */
        void onMissed(long position, long rowCount);

        /** The cluster has migrated to shard servers, so its cuts have more slices than the book's views. */
        void onSliceCountChanged(int sliceCount);
    }

    private final RuthvenClient client;
    private final @Nullable SliceRange slices;
    private final RecentViews views;
    private final Observer observer;
    private final PartPool pool = new PartPool(PartPool.DEFAULT_MAX_FREE_BYTES);
    private final PieceRenderer renderer;

    /** {@code slices} is null for all, however many a cut has. */
    public ViewVerifier(RuthvenClient client, @Nullable SliceRange slices, RecentViews views, Observer observer) {
        this.client = client;
        this.slices = slices;
        this.views = views;
        this.observer = observer;
        client.getPlatform().startWarmUp("render-warm-up", SliceWarmUp::warmUp);
        renderer = new PieceRenderer(
                client.getCutClient().getRenderWorkers(),
                CutClient.RENDER_THREAD_COUNT,
                pool,
                client.getPlatform()::yieldCore);
    }

    public CompletableFuture<BookSnapshot> createSnapshot(String requestId, String marksVersion) {
        return client.trackCall(placeCut(requestId, marksVersion).thenCompose(this::takeSnapshot));
    }

    public CompletableFuture<Cut> createCut(String requestId, String marksVersion) {
        return client.trackCall(placeCut(requestId, marksVersion).thenCompose(this::takeCut));
    }

    private CompletableFuture<Long> placeCut(String requestId, String marksVersion) {
        CreateCut command = new CreateCut(requestId, marksVersion, CutRoot.FORMAT_VERSION);
        return views.findPosition(command, () -> client.getCutClient().placeCut(command));
    }

    private CompletableFuture<BookSnapshot> takeSnapshot(long position) {
        CompletableFuture<Optional<BookView>> awaited = views.awaitView(position);
        if (awaited.isDone() && awaited.join().isEmpty()) {
            return downloadMissedCut(position).thenCompose(this::wrapCut);
        }
        // The requests overlap the book's way to the marker, and the one for the root comes last.
        CompletableFuture<CutRoot> root = new CompletableFuture<>();
        CompletableFuture<AgreedSummary> summary = getPieces().pollSummary(position, slices, root);
        CompletableFuture<CutPiece> reference = summary.thenCompose(agreed ->
                getPieces().downloadReference(position, agreed.receipt().referenceHash()));
        var unused = getPieces().downloadPieces(position, List.of()).whenComplete((pieces, failure) -> {
            if (failure == null) {
                root.complete(pieces.getRoot());
            } else {
                root.completeExceptionally(failure);
            }
        });
        return useView(
                awaited,
                view -> reference.thenCompose(piece ->
                        checkSliceCount(view, summary.join().receipt().sliceCount())
                                        && view.verifySummaries(summary.join().receipt())
                                ? CompletableFuture.completedFuture(new BookSnapshot(
                                        new ViewContents(view.retain(), summary.join(), piece),
                                        summary.join().receipt(),
                                        confirmView(view, summary.join().receipt(), root)))
                                : getPieces().downloadSlices(position, slices).thenCompose(this::wrapCut)),
                () -> downloadMissedCut(position).thenCompose(this::wrapCut));
    }

    /** Summaries are kept incrementally, so only this render notices a page that was damaged in memory. */
    private CompletableFuture<String> confirmView(
            BookView view, SnapshotReceipt receipt, CompletableFuture<CutRoot> root) {
        long position = view.getWatermark().position();
        view.retain();
        return client.trackCall(root.thenCompose(confirmed -> view.hashSlices(renderer, pool)
                        .thenApply(hashes -> {
                            if (!view.verifyHashes(hashes, confirmed)
                                    || !confirmed.referenceHash().equals(receipt.referenceHash())) {
                                throw new DivergenceException(position);
                            }
                            observer.onVerified(position);
                            return confirmed.computeChecksum();
                        }))
                .whenComplete((checksum, failure) -> view.release()));
    }

    /** A cut lacks only the term of its position. */
    private CompletableFuture<BookSnapshot> wrapCut(Cut cut) {
        return getPieces()
                .pollSummary(cut.getPosition(), slices, CompletableFuture.completedFuture(cut.getRoot()))
                .thenApply(agreed ->
                        new BookSnapshot(cut, agreed.receipt(), CompletableFuture.completedFuture(cut.getChecksum())));
    }

    private CompletableFuture<Cut> takeCut(long position) {
        CompletableFuture<Optional<BookView>> awaited = views.awaitView(position);
        if (awaited.isDone() && awaited.join().isEmpty()) {
            return downloadMissedCut(position);
        }
        CompletableFuture<VerifiedPieces> voterPieces =
                getPieces().downloadPieces(position, List.of(CutRoot.HEADER_PIECE, CutRoot.REFERENCE_PIECE));
        return useView(
                awaited,
                view -> view.renderSlices(renderer)
                        .thenCompose(
                                rendered -> voterPieces.thenCompose(others -> assembleCut(view, others, rendered))),
                () -> downloadMissedCut(position));
    }

    private CompletableFuture<Cut> assembleCut(BookView view, VerifiedPieces others, List<CutPiece> rendered) {
        long position = others.getRoot().position();
        if (!checkSliceCount(view, others.getRoot().slices().size())
                || !view.verifyHashes(BookView.computeHashes(rendered), others.getRoot())) {
            return getPieces().downloadSlices(position, slices);
        }
        observer.onVerified(position);
        List<CutPiece> all =
                Stream.concat(others.pieces().stream(), rendered.stream()).toList();
        return CompletableFuture.completedFuture(
                new VerifiedPieces(others.root(), all).assembleCut(view.getSlices(), pool));
    }

    /** Returns whether {@code view} is divided like a cut of {@code sliceCount} slices, and tells the book if not. */
    private boolean checkSliceCount(BookView view, int sliceCount) {
        if (slices == null && view.getSlices().getCount() != sliceCount) {
            observer.onSliceCountChanged(sliceCount);
            return false;
        }
        return true;
    }

    /** Releases the awaited view once the result of {@code action} is complete. */
    private static <T> CompletableFuture<T> useView(
            CompletableFuture<Optional<BookView>> awaited,
            Function<BookView, CompletableFuture<T>> action,
            Supplier<CompletableFuture<T>> fallback) {
        return awaited.thenCompose(found -> found.map(action).orElseGet(fallback))
                .whenComplete((result, failure) -> awaited.join().ifPresent(BookView::release));
    }

    private CompletableFuture<Cut> downloadMissedCut(long position) {
        return getPieces().downloadSlices(position, slices).thenApply(cut -> {
            observer.onMissed(position, cut.getRowCount());
            return cut;
        });
    }

    private PieceClient getPieces() {
        return client.getCutClient().getPieceClient();
    }
}
