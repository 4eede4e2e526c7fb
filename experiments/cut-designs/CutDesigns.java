import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Measures the apply thread's latency from each fill's scheduled time, with one cut in every period. */
final class CutDesigns {
    private static final long PERIOD_NS = 60_000_000;
    private static final int WARM_UP_COUNT = 8;
    private static final int CUT_COUNT = 20;

    public static void main(String[] arguments) {
        SampleBook book = new SampleBook();
        try (Platform platform = new NioPlatform()) {
            Executor workers = platform.startWorkerPool("shard", 4);
            Supplier<Design> queuedPages =
                    () -> new Design.CopyOnWritePages(book.openStore(PositionSettings.createDefault(4), workers));
            measureDesign("table copy", new Design.TableCopy(book), book);
            measureDesign("row epochs", new Design.RowEpochs(book), book);
            measureDesign("shadow table", new Design.ShadowTable(new HashTable(book, 4), queuedPages.get()), book);
            measureDesign(
                    "pages, inline",
                    new Design.CopyOnWritePages(book.openStore(new PositionSettings(1, 16, 1), Runnable::run)),
                    book);
            measureDesign("pages, queued", queuedPages.get(), book);
        }
    }

    private static void measureDesign(String name, Design design, SampleBook book) {
        System.gc();
        for (int fillsPerSecond : new int[] {2_500_000, 250_000}) {
            Histogram latencyNs = new Histogram(10_000_000_000L, 2);
            Histogram cutNs = new Histogram(10_000_000_000L, 2);
            long intervalNs = 1_000_000_000 / fillsPerSecond;
            int fillCount = (int) (PERIOD_NS / intervalNs);
            long expectedSum = design.startCut().getAsLong();
            for (int period = 0; period < WARM_UP_COUNT + CUT_COUNT; period++) {
                if (period == WARM_UP_COUNT) {
                    latencyNs.reset();
                    cutNs.reset();
                }
                long startNs = System.nanoTime();
                CompletableFuture<Long> endNs = readCut(design.startCut(), expectedSum);
                for (int fill = 0; fill < fillCount; fill++) {
                    expectedSum += applyAt(
                            startNs + fill * intervalNs, design, book.fillDeltas, period * fillCount + fill, latencyNs);
                }
                cutNs.recordValue(endNs.join() - startNs);
            }
            System.out.printf(
                    "%-14s %,9d fills/s: apply p99 %6d us, p99.9 %6d us, max %6d us; sorted scan p50 %.1f ms, max %.1f ms%n",
                    name,
                    fillsPerSecond,
                    latencyNs.getValueAtPercentile(99) / 1000,
                    latencyNs.getValueAtPercentile(99.9) / 1000,
                    latencyNs.getMaxValue() / 1000,
                    cutNs.getValueAtPercentile(50) / 1e6,
                    cutNs.getMaxValue() / 1e6);
        }
    }

    private static long applyAt(long scheduledNs, Design design, RowBatch deltas, int index, Histogram latencyNs) {
        while (System.nanoTime() < scheduledNs) {
            Thread.onSpinWait();
        }
        design.applyDelta(deltas, index);
        latencyNs.recordValue(System.nanoTime() - scheduledNs);
        return Design.sumValues(deltas, index);
    }

    private static CompletableFuture<Long> readCut(LongSupplier cut, long expectedSum) {
        return CompletableFuture.supplyAsync(() -> {
            if (cut.getAsLong() != expectedSum) {
                throw new IllegalStateException("the cut differs from the fills before its marker");
            }
            return System.nanoTime();
        });
    }
}
