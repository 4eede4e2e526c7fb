package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.loadgen.run.Target.DeliveredCut;
import io.ruthven.loadgen.run.Target.WorkerResults;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Takes and checks one process's share of the cuts in format 2. */
final class SlicedCuts implements AutoCloseable {
    /** The model is held at least this long before a shared cut, which another process's clock may request early. */
    private static final long MAX_CLOCK_ERROR_MS = 100;

    private final Consumers consumers;
    private final int sliceCount;
    private final Platform platform;
    private final CutWorkers workers;
    private @Nullable SliceChecker checker;
    private SliceJob job = SliceJob.NONE;

    SlicedCuts(RuthvenClient client, Consumers consumers, int sliceCount) {
        this.consumers = consumers;
        this.sliceCount = sliceCount;
        platform = client.getPlatform();
        workers = new CutWorkers(client, consumers.listWorkerSlices(sliceCount));
    }

    Book createBook(long seed, Book.Size size) {
        SliceRange slices = consumers.getPartitionSlices(sliceCount);
        return consumers.partition().count() == 1
                ? new Book(seed, size)
                : new Book(
                        seed,
                        size,
                        consumers.partition(),
                        accountId -> slices.containsSlice(Slices.getSlice(accountId, sliceCount)));
    }

    /** Waits until the other processes request their next cut, if there are any, and returns its request ID. */
    String awaitRequestId() {
        if (consumers.partition().count() == 1) {
            return UUID.randomUUID().toString();
        }
        long dueMs = getNextDueMs();
        for (long nowMs = System.currentTimeMillis(); nowMs < dueMs; nowMs = System.currentTimeMillis()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(dueMs - nowMs));
        }
        return "bench-" + dueMs;
    }

    long getEarliestCutEpochMs() {
        return consumers.partition().count() == 1 ? Long.MIN_VALUE : getNextDueMs() - MAX_CLOCK_ERROR_MS;
    }

    private long getNextDueMs() {
        long intervalMs = consumers.sharedCutInterval().toMillis();
        return ((System.currentTimeMillis() + MAX_CLOCK_ERROR_MS) / intervalMs + 1) * intervalMs;
    }

    void startLiveBooks(String marksVersion) {
        workers.startLiveBooks(awaitRequestId(), marksVersion);
    }

    /** Runs {@code newJob} on one cut that is not checked, and from then on on every cut. */
    void startJob(SliceJob newJob, String marksVersion) {
        job = newJob;
        CutWorkers.Deliveries deliveries = workers.takeCut(awaitRequestId(), marksVersion, job);
        deliveries.jobCheck().join();
        deliveries.cuts().forEach(cut -> cut.contents().close());
        deliveries.snapshots().forEach(snapshot -> snapshot.contents().close());
    }

    DeliveredCut takeCut(String requestId, String marksVersion) {
        CutWorkers.Deliveries deliveries = workers.takeCut(requestId, marksVersion, job);
        List<Cut> cuts =
                deliveries.cuts().stream().map(CutWorkers.Delivery::contents).toList();
        List<BookSnapshot> snapshots = deliveries.snapshots().stream()
                .map(CutWorkers.Delivery::contents)
                .toList();
        Cut first = cuts.get(0);
        return new DeliveredCut(
                first.getPosition(),
                first.getRowCount(),
                cuts.stream().mapToLong(Cut::getFileLength).sum(),
                first.getChecksum(),
                new WorkerResults(
                        deliveries.cuts().stream()
                                .map(CutWorkers.Delivery::endNs)
                                .toList(),
                        deliveries.snapshots().stream()
                                .map(CutWorkers.Delivery::endNs)
                                .toList(),
                        snapshots.stream().filter(BookSnapshot::isDownloaded).count()),
                model -> {
                    // First, because the job needs the cuts, which their check closes.
                    deliveries.jobCheck().join().accept(model);
                    checkCuts(cuts, snapshots, model);
                });
    }

    private void checkCuts(List<Cut> cuts, List<BookSnapshot> snapshots, ReferenceModel model) {
        if (checker == null) {
            checker = new SliceChecker(model.getBook(), sliceCount, platform);
        }
        try {
            checker.checkCuts(cuts, snapshots, model);
        } finally {
            cuts.forEach(Cut::close);
            snapshots.forEach(BookSnapshot::close);
        }
    }

    @Override
    public void close() {
        workers.close();
    }
}
