import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.SliceCoverage;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Times new cuts that workers divide, and a second download of each, which needs no render and no confirmation.
 * Arguments: CONFIG WORKER_COUNT CUT_COUNT.
 */
final class WorkerDownloads {
    private final List<CutClient> workers = new ArrayList<>();
    private int sliceCount;
    private long position;
    private long byteCount;

    public static void main(String[] arguments) throws IOException {
        WorkerDownloads benchmark = new WorkerDownloads();
        while (benchmark.workers.size() < Integer.parseInt(arguments[1])) {
            RuthvenClient client = PeriodicCuts.openClient(arguments[0]);
            benchmark.sliceCount = client.getSliceMap().join().value().getSliceCount();
            benchmark.workers.add(client.getCutClient());
        }
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            String requestId = PeriodicCuts.createRequestId();
            benchmark.measureCut("new", (worker, slices) -> worker.createCut(requestId, "", slices));
            benchmark.measureCut("again", (worker, slices) -> worker.getCut(benchmark.position, slices));
            System.out.println();
        }
        System.exit(0);
    }

    private void measureCut(String name, BiFunction<CutClient, SliceRange, CompletableFuture<Cut>> request)
            throws IOException {
        long startBytes = PeriodicCuts.countReadBytes();
        double durationMs = Timing.measureRun(() -> downloadSlices(request));
        System.out.printf(
                "%s: %.0f ms, %.1f of %.1f MB received; ",
                name, durationMs, (PeriodicCuts.countReadBytes() - startBytes) / 1e6, byteCount / 1e6);
    }

    private void downloadSlices(BiFunction<CutClient, SliceRange, CompletableFuture<Cut>> request) {
        List<CompletableFuture<Cut>> downloads = IntStream.range(0, workers.size())
                .mapToObj(index ->
                        request.apply(workers.get(index), SliceRange.ofWorker(index, workers.size(), sliceCount)))
                .toList();
        SliceCoverage coverage = new SliceCoverage();
        byteCount = 0;
        for (CompletableFuture<Cut> download : downloads) {
            try (Cut cut = download.join()) {
                coverage.addCut(cut);
                position = cut.getPosition();
                byteCount += cut.getFileLength();
            }
        }
        coverage.requireComplete();
    }
}
