import io.ruthven.loadgen.workload.KeyPattern;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.util.concurrent.Executor;

/** Measures the position table and the stages of a cut for several shard counts. */
final class RenderBenchmark {
    public static void main(String[] arguments) {
        SampleBook book = new SampleBook();
        RowBatch hotDeltas = book.generateDeltas(KeyPattern.HOT_ACCOUNT, book.fillDeltas.getRowCount());
        try (Platform platform = new NioPlatform()) {
            Executor workers = platform.startWorkerPool("worker", 16);
            for (int shardCount : new int[] {1, 2, 4, 8}) {
                PositionStore store = book.openStore(PositionSettings.createDefault(shardCount), workers);
                System.out.println(shardCount + " shards");
                measureApply("Zipf", store, book.fillDeltas);
                measureApply("80% on one account", store, hotDeltas);
                System.out.println("  snapshot: "
                        + Timing.measureRuns(
                                200, 21, () -> store.takeSnapshot().join().close()));
                for (int threadCount : new int[] {1, 4, 8, 16}) {
                    CutRenderer renderer = new CutRenderer(workers, threadCount, new PartPool(1 << 30));
                    System.out.println("  render, " + threadCount + " threads: "
                            + Timing.measureRuns(5, 21, () -> {
                                RenderedCut cut = renderer.renderCut(book.createSource(store))
                                        .toCompletableFuture()
                                        .join();
                                cut.getResult().toCompletableFuture().join();
                                cut.release();
                            }));
                }
                measureStages(store);
            }
        }
    }

    private static void measureApply(String traffic, PositionStore store, RowBatch deltas) {
        Timing timing = Timing.measureRuns(1, 3, () -> SampleBook.applyDeltas(store, deltas));
        double count = deltas.getRowCount() / 1e3;
        System.out.printf("  apply, %s: %.1f to %.1f million/s%n", traffic, count / timing.max(), count / timing.min());
    }

    private static void measureStages(PositionStore store) {
        ByteWriter writer = new ByteWriter();
        PartPool pool = new PartPool(1 << 30);
        double gatherMs = 0;
        double hashMs = 0;
        try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
            for (long row = 0; row < snapshot.getRowCount(); row += RowCodec.CHUNK_ROW_COUNT) {
                long firstRow = row;
                int rowCount = (int) Math.min(RowCodec.CHUNK_ROW_COUNT, snapshot.getRowCount() - row);
                writer.clear();
                gatherMs += Timing.measureRun(() -> snapshot.encodeRows(firstRow, rowCount, writer));
                hashMs += Timing.measureRun(
                        () -> pool.recyclePart(pool.copyPart(writer.getArray(), 0, writer.getLength())));
            }
        }
        System.out.printf("  one thread: gather %.1f ms, SHA-256 %.1f ms%n", gatherMs, hashMs);
    }
}
