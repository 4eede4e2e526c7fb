package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.slice.SliceRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Consumers that divide the slices of each cut. Each has its own client, threads and connections. */
final class CutWorkers implements AutoCloseable {
    /** One worker's verified slices, and the monotonic time at which it had them. */
    record Delivery<T extends CutContents>(T contents, long endNs) {}

    /** {@code snapshots} is empty without live books. */
    record Deliveries(
            List<Delivery<Cut>> cuts,
            List<Delivery<BookSnapshot>> snapshots,
            CompletableFuture<Consumer<ReferenceModel>> jobCheck) {}

    private record Worker(RuthvenClient client, CutClient cutClient, SliceRange slices) {}

    private final List<Worker> workers = new ArrayList<>();
    private final List<LiveBook> liveBooks = new ArrayList<>();

    /** Gives each worker a client with the configuration and the settings of {@code template}. */
    CutWorkers(RuthvenClient template, List<SliceRange> ranges) {
        for (SliceRange slices : ranges) {
            RuthvenClient client = RuthvenClient.connect(template.getConfig(), template.getSettings());
            workers.add(new Worker(client, new CutClient(client), slices));
        }
    }

    /** Gives each worker a live book of its slices, which stops with its client. */
    void startLiveBooks(String requestId, String marksVersion) {
        List<Delivery<Cut>> cuts =
                takeCut(requestId, marksVersion, SliceJob.NONE).cuts();
        for (int index = 0; index < workers.size(); index++) {
            try (Cut cut = cuts.get(index).contents) {
                liveBooks.add(workers.get(index).client.getHistoryClient().startLiveBook(cut));
            }
        }
    }

    /** Has all workers request the cut at once, and its snapshot if they have live books. */
    Deliveries takeCut(String requestId, String marksVersion, SliceJob job) {
        var snapshots = requestAll(liveBooks, book -> book.createSnapshot(requestId, marksVersion));
        var cuts = liveBooks.isEmpty()
                ? requestAll(workers, worker -> worker.cutClient.createCut(requestId, marksVersion, worker.slices))
                : requestAll(liveBooks, book -> book.createCut(requestId, marksVersion));
        var jobCheck = job.startRun(liveBooks.isEmpty() ? listContents(cuts) : listContents(snapshots));
        Deliveries deliveries = new Deliveries(
                cuts.stream().map(CompletableFuture::join).toList(),
                snapshots.stream().map(CompletableFuture::join).toList(),
                jobCheck);
        checkCuts(deliveries.cuts);
        checkSnapshots(deliveries);
        return deliveries;
    }

    private static <S, T extends CutContents> List<CompletableFuture<Delivery<T>>> requestAll(
            List<S> sources, Function<S, CompletableFuture<T>> request) {
        return sources.stream()
                .map(source -> request.apply(source).thenApply(contents -> new Delivery<>(contents, System.nanoTime())))
                .toList();
    }

    private static <T extends CutContents> List<CompletableFuture<CutContents>> listContents(
            List<CompletableFuture<Delivery<T>>> deliveries) {
        return deliveries.stream()
                .map(delivery -> delivery.<CutContents>thenApply(Delivery::contents))
                .toList();
    }

    private static void checkSnapshots(Deliveries deliveries) {
        for (int index = 0; index < deliveries.snapshots.size(); index++) {
            BookSnapshot snapshot = deliveries.snapshots.get(index).contents;
            Cut cut = deliveries.cuts.get(index).contents;
            if (snapshot.getPosition() != cut.getPosition()
                    || !snapshot.getSlices().equals(cut.getSlices())) {
                throw new VerificationException(
                        "a snapshot has slices %s at position %d; expected slices %s at position %d"
                                .formatted(
                                        snapshot.getSlices(),
                                        snapshot.getPosition(),
                                        cut.getSlices(),
                                        cut.getPosition()));
            }
        }
    }

    /** Requires that the workers have received one root, and each its own slices. */
    private void checkCuts(List<Delivery<Cut>> deliveries) {
        String expectedChecksum = deliveries.get(0).contents.getChecksum();
        for (int index = 0; index < workers.size(); index++) {
            Cut cut = deliveries.get(index).contents;
            SliceRange expectedSlices = workers.get(index).slices;
            if (!cut.getChecksum().equals(expectedChecksum) || !cut.getSlices().equals(expectedSlices)) {
                throw new VerificationException("a worker received slices %s of cut %s; expected slices %s of cut %s"
                        .formatted(cut.getSlices(), cut.getChecksum(), expectedSlices, expectedChecksum));
            }
        }
    }

    @Override
    public void close() {
        for (Worker worker : workers) {
            worker.cutClient.close();
            worker.client.close();
        }
    }
}
