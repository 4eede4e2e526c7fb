package io.ruthven.tables.publish;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.export.CutDescription;
import io.ruthven.export.OrderedPipeline;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.tables.publish.Destination.SliceWriter;
import io.ruthven.tables.store.ParallelTasks;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Downloads a cut in batches of slices, and writes each slice to a {@link Destination}. */
public final class CutPublisher {
    /** A row takes about 30 bytes with its share of the accounts, so a batch fills a quarter of the heap. */
    private static final int HEAP_BYTES_PER_ROW = 120;

    /** The buffers of an encoder take up to 12 MiB, and those of all another quarter of the heap. */
    private static final int HEAP_BYTES_PER_ENCODER = 48 << 20;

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
        this(client, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ROW);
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
                if (slices.getCount() == 1) {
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
        for (int next = slices.first(); next <= slices.last(); ) {
            SliceRange range = selectBatch(root, new SliceRange(next, slices.last()));
            // A client keeps the accounts of every slice that it has downloaded, so several batches cannot share one.
            try (CutClient ownClient = range.equals(slices) ? null : new CutClient(client);
                    Cut batch = (ownClient == null ? client.getCutClient() : ownClient)
                            .getCut(root.position(), range)
                            .join()) {
                if (!batch.getRoot().equals(root)) {
                    throw new IOException("the cluster has replaced the cut at position " + root.position());
                }
                writeBatch(batch, writer, Math.min(parallelism, range.getCount()));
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

    private static void writeBatch(Cut batch, SliceWriter writer, int parallelism) throws IOException {
        int maxEncoderCount = (int) Math.max(2, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENCODER);
        int threadCount = Math.min(parallelism, maxEncoderCount / 2);
        int encoderCount =
                Math.max(2, Math.min(maxEncoderCount, OrderedPipeline.getDefaultEncoderCount()) / threadCount);
        ParallelTasks.processAll(
                IntStream.rangeClosed(
                                batch.getSlices().first(), batch.getSlices().last())
                        .boxed()
                        .toList(),
                threadCount,
                slice -> writer.writeSlice(batch.selectSlices(new SliceRange(slice, slice)), encoderCount));
    }
}
