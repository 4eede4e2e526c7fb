package io.ruthven.client.cut;

import io.ruthven.client.Awaiter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** Downloads a retained cut in batches of slices, so that it need not fit in memory. A batch has at least one slice. */
public record CutBatches(Downloader downloader, Awaiter awaiter, long maxBatchRowCount) {
    /** A row takes about 30 bytes with its share of the accounts, so a batch fills a quarter of the heap. */
    public static final long DEFAULT_BATCH_ROW_COUNT = Runtime.getRuntime().maxMemory() / 120;

    @FunctionalInterface
    public interface Downloader {
        CompletableFuture<Cut> downloadSlices(long position, SliceRange slices);

        /** Returns a downloader that keeps no slice's accounts for the next cut. */
        static Downloader of(CutClient cuts) {
            return (position, slices) ->
                    cuts.getCut(position, slices).whenComplete((cut, failure) -> cuts.forgetSlices(slices));
        }
    }

    @FunctionalInterface
    public interface BatchConsumer {
        /** {@code batch} is closed afterwards. */
        void acceptBatch(Cut batch) throws IOException;
    }

    public CutBatches(Downloader downloader, Awaiter awaiter) {
        this(downloader, awaiter, DEFAULT_BATCH_ROW_COUNT);
    }

    /** Writes the cut file of {@code slices}. {@code first} holds the first of them, and has the row counts of all. */
    public void writeFile(Cut first, SliceRange slices, OutputStream output) throws IOException {
        if (first.getSlices().equals(slices)) {
            first.writeTo(output);
            return;
        }
        first.writePortion(output, slices);
        forEachBatch(
                first.getRoot(),
                new SliceRange(first.getSlices().last() + 1, slices.last()),
                batch -> batch.writePortion(output, slices));
    }

    /** Passes {@code slices} of the cut with {@code root} to {@code consumer}, in order. */
    public void forEachBatch(CutRoot root, SliceRange slices, BatchConsumer consumer) throws IOException {
        for (int next = slices.first(); next <= slices.last(); ) {
            SliceRange range = selectBatch(root, new SliceRange(next, slices.last()));
            try (Cut batch = awaiter.await(downloader.downloadSlices(root.position(), range))) {
                if (!batch.getRoot().equals(root)) {
                    throw new IOException("the cluster has replaced the cut at position " + root.position());
                }
                consumer.acceptBatch(batch);
            }
            next = range.last() + 1;
        }
    }

    private SliceRange selectBatch(CutRoot root, SliceRange remaining) {
        long rowCount = 0;
        for (int slice = remaining.first(); slice <= remaining.last(); slice++) {
            rowCount += root.slices().get(slice).summary().rowCount();
            if (rowCount > maxBatchRowCount && slice > remaining.first()) {
                return new SliceRange(remaining.first(), slice - 1);
            }
        }
        return remaining;
    }
}
