package io.ruthven.tables.publish;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutBatches;
import io.ruthven.client.cut.CutClient;
import io.ruthven.export.CutDescription;
import io.ruthven.export.ParallelTasks;
import io.ruthven.export.Parallelism;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.tables.publish.Destination.SliceWriter;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Downloads a cut in batches of slices, and writes each slice to a {@link Destination}. */
public final class CutPublisher {
    private final RuthvenClient client;
    private final long maxBatchRowCount;

    /** Selects the retained cut at {@code position}, or else creates one. */
    public record Request(
            @Nullable Long position,
            String requestId,
            String marksVersion,
            @Nullable SliceRange slices) {}

    public record PendingCut(Request request, CompletableFuture<Cut> firstSlice) {}

    public CutPublisher(RuthvenClient client) {
        this(client, CutBatches.DEFAULT_BATCH_ROW_COUNT);
    }

    /** A batch has at least one slice, whatever {@code maxBatchRowCount}. */
    public CutPublisher(RuthvenClient client, long maxBatchRowCount) {
        this.client = client;
        this.maxBatchRowCount = maxBatchRowCount;
    }

    /** Requests the cut and returns at once, so that the caller can open the destination meanwhile. */
    public PendingCut requestCut(Request request) {
        return new PendingCut(request, downloadFirstSlice(request));
    }

    /** Writes the requested slices, or all. {@link Destination#commitCut} makes them visible. */
    public CutDescription writeSlices(PendingCut pending, Destination destination) throws IOException {
        Request request = pending.request();
        try (Cut first = pending.firstSlice().join()) {
            CutDescription cut = CutDescription.of(first);
            SliceRange slices = request.slices() == null ? SliceRange.ofAll(cut.sliceCount()) : request.slices();
            if (slices.last() >= cut.sliceCount()) {
                throw new IOException("slices " + slices + " do not exist; the cut at position " + cut.position()
                        + " has slices " + SliceRange.ofAll(cut.sliceCount()));
            }
            Optional<SliceWriter> writer = destination.startCut(first);
            if (writer.isPresent()) {
                if (slices.getCount() == 1 && first.getSlices().equals(slices)) {
                    writeBatch(first, writer.get(), 1);
                } else {
                    writeBatches(first.getRoot(), slices, writer.get(), destination.getParallelism());
                }
                writer.get().finishSlices(slices);
            }
            return cut;
        }
    }

    /** Any slice comes with the row counts of all, which the batches need. */
    private CompletableFuture<Cut> downloadFirstSlice(Request request) {
        CutClient cuts = client.getCutClient();
        int slice = request.slices() == null ? 0 : request.slices().first();
        SliceRange range = new SliceRange(slice, slice);
        if (request.position() != null) {
            return cuts.getCut(request.position(), range);
        }
        return client.getConfig().getShards().isEmpty()
                ? cuts.createCut(request.requestId(), request.marksVersion())
                : cuts.createCut(request.requestId(), request.marksVersion(), range);
    }

    private void writeBatches(CutRoot root, SliceRange slices, SliceWriter writer, int parallelism) throws IOException {
        CutClient cuts = client.getCutClient();
        // The next cut reuses the accounts if all fit in one batch.
        CutBatches.Downloader downloader = (position, range) -> range.equals(slices)
                ? cuts.getCut(position, range)
                : CutBatches.Downloader.of(cuts).downloadSlices(position, range);
        new CutBatches(downloader, Awaiter.BLOCKING, maxBatchRowCount)
                .forEachBatch(
                        root,
                        slices,
                        batch -> writeBatch(
                                batch,
                                writer,
                                Math.min(parallelism, batch.getSlices().getCount())));
    }

    private static void writeBatch(Cut batch, SliceWriter writer, int maxThreadCount) throws IOException {
        Parallelism parallelism = Parallelism.ofThreads(maxThreadCount, batch, 1);
        ParallelTasks.processAll(
                IntStream.rangeClosed(
                                batch.getSlices().first(), batch.getSlices().last())
                        .boxed()
                        .toList(),
                parallelism.threadCount(),
                slice -> writer.writeSlice(
                        batch.selectSlices(new SliceRange(slice, slice)), parallelism.encoderCount()));
    }
}
