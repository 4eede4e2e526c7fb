package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Consumers that divide the slices of each cut. Each has its own client, threads and connections. */
final class CutWorkers implements AutoCloseable {
    /** One worker's verified slices, and the monotonic time at which it had them. */
    record Delivery(Cut cut, long endNs) {}

    private record Worker(RuthvenClient client, CutClient cutClient, SliceRange slices) {}

    private final List<Worker> workers = new ArrayList<>();

    /** Gives each worker a client with the configuration and the settings of {@code template}. */
    CutWorkers(RuthvenClient template, List<SliceRange> ranges) {
        for (SliceRange slices : ranges) {
            RuthvenClient client = RuthvenClient.connect(template.getConfig(), template.getSettings());
            workers.add(new Worker(client, new CutClient(client), slices));
        }
    }

    /** Has all workers request the cut at once. Requires that they receive one root, and each its own slices. */
    List<Delivery> takeCut(String requestId, String marksVersion) {
        List<CompletableFuture<Delivery>> downloads = workers.stream()
                .map(worker -> worker.cutClient
                        .createCut(requestId, marksVersion, worker.slices)
                        .thenApply(cut -> new Delivery(cut, System.nanoTime())))
                .toList();
        List<Delivery> deliveries =
                downloads.stream().map(CompletableFuture::join).toList();
        String expectedChecksum = deliveries.get(0).cut.getChecksum();
        for (int index = 0; index < workers.size(); index++) {
            Cut cut = deliveries.get(index).cut;
            SliceRange expectedSlices = workers.get(index).slices;
            if (!cut.getChecksum().equals(expectedChecksum) || !cut.getSlices().equals(expectedSlices)) {
                throw new VerificationException("a worker received slices %s of cut %s; expected slices %s of cut %s"
                        .formatted(cut.getSlices(), cut.getChecksum(), expectedSlices, expectedChecksum));
            }
        }
        return deliveries;
    }

    @Override
    public void close() {
        for (Worker worker : workers) {
            worker.cutClient.close();
            worker.client.close();
        }
    }
}
