package io.ruthven.loadgen.cluster;

import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.RowMatcher;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the slices of a cut with the model, in parallel. */
final class SliceChecker {
    private final Platform platform;
    private final Executor threads;
    private final int[][] accountIndexesBySlice;
    private final Set<PieceHash> checkedReferenceHashes = ConcurrentHashMap.newKeySet();

    SliceChecker(Book book, int sliceCount, Platform platform) {
        this.platform = platform;
        threads = platform.startLowPriorityPool(
                "slice-checker", Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
        accountIndexesBySlice = ReferenceData.groupAccountIndexes(book, sliceCount);
    }

    /** Checks the marks and every row. All {@code cuts} have one root. The model must not change until this returns. */
    void checkCuts(List<Cut> cuts, List<BookSnapshot> snapshots, ReferenceModel model) {
        Stream<Runnable> checks = Stream.concat(
                Stream.of(() -> checkMarks(cuts.get(0), model.getBook())),
                Stream.<CutContents>concat(cuts.stream(), snapshots.stream())
                        .flatMap(cut -> IntStream.rangeClosed(
                                        cut.getSlices().first(), cut.getSlices().last())
                                .<Runnable>mapToObj(slice -> () -> checkSlice(cut, slice, model))));
        try {
            CompletableFuture.allOf(checks.map(check -> CompletableFuture.runAsync(check, threads))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof VerificationException mismatch ? mismatch : e;
        }
    }

    /** The client has verified the bytes against the hash, so equal hashes have equal marks. */
    private void checkMarks(Cut cut, Book book) {
        if (checkedReferenceHashes.add(cut.getRoot().referenceHash())) {
            CutChecker.checkMarks(cut, book);
        }
    }

    private void checkSlice(CutContents cut, int slice, ReferenceModel model) {
        RowMatcher matcher = RowMatcher.ofAccounts(model, accountIndexesBySlice[slice]);
        RowBatch rows = new RowBatch();
        for (int chunkIndex = 0; chunkIndex < cut.getSliceChunkCount(slice); chunkIndex++) {
            platform.yieldCore();
            cut.decodeSliceChunk(slice, chunkIndex, rows);
            CutChecker.matchRows(rows, 0, Integer.MAX_VALUE, matcher);
        }
        matcher.matchEnd();
    }
}
