import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.Slabs;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The slices and kept cuts of one shard server, without a cluster. See README.md. */
public final class ShardHeap {
    private static final int ROWS_PER_ACCOUNT = 10;
    private static final int RENDER_THREAD_COUNT = 3;
    private static final int CUT_COUNT = 8;

    public static void main(String[] arguments) {
        int accountCount = Integer.parseInt(arguments[0]) / ROWS_PER_ACCOUNT;
        int poolCount = Integer.parseInt(arguments[1]);
        boolean reservesSlabs = Boolean.parseBoolean(arguments[2]);
        Sha256.warmUp();
        PagePool[] pools = new PagePool[poolCount];
        Arrays.setAll(pools, index -> new PagePool());
        Slice[] slices = new Slice[Slices.BUCKET_COUNT];
        Arrays.setAll(slices, index -> new Slice(pools[index % poolCount]));
        for (int id = 1; id <= accountCount; id++) {
            slices[Slices.getBucket(id)].putAccount(new Account(id, "account-" + id, "desk-" + id % 50));
        }
        printHeap("accounts", slices);
        long startNs = getCpuNs();
        addDeltas(slices, accountCount);
        long loadedNs = getCpuNs();
        addDeltas(slices, accountCount);
        long rowCount = (long) accountCount * ROWS_PER_ACCOUNT;
        System.out.printf(
                "insert_ns=%d update_ns=%d%n", (loadedNs - startNs) / rowCount, (getCpuNs() - loadedNs) / rowCount);
        printHeap("rows", slices);
        renderCuts(slices, reservesSlabs);
    }

    /** Visits each row once, in a scattered order of accounts. */
    private static void addDeltas(Slice[] slices, int accountCount) {
        SplittableRandom random = new SplittableRandom(1);
        for (long index = 0; index < (long) accountCount * ROWS_PER_ACCOUNT; index++) {
            long row = index * 1_000_000_007L % ((long) accountCount * ROWS_PER_ACCOUNT);
            int id = 1 + (int) (row / ROWS_PER_ACCOUNT);
            long key = RowKey.pack(id, 1 + 997 * (int) (row % ROWS_PER_ACCOUNT));
            slices[Slices.getBucket(id)].addDelta(key, 1, 0, random.nextInt(5000), 0, random.nextLong(1L << 36));
        }
    }

    private static void renderCuts(Slice[] slices, boolean reservesSlabs) {
        long maxKeptBytes = Runtime.getRuntime().maxMemory() / 4;
        PartPool pool = new PartPool(maxKeptBytes);
        if (reservesSlabs) {
            pool.reserveSlabs(maxKeptBytes);
        }
        ExecutorService workers = Executors.newFixedThreadPool(RENDER_THREAD_COUNT);
        PieceRenderer renderer = new PieceRenderer(workers, RENDER_THREAD_COUNT, pool, () -> {});
        Queue<List<RenderedPiece>> keptCuts = new ArrayDeque<>();
        long cutBytes = 0;
        for (int cut = 1; cut <= CUT_COUNT; cut++) {
            while (keptCuts.size() > 1 && (keptCuts.size() + 1) * cutBytes > maxKeptBytes) {
                keptCuts.remove().forEach(RenderedPiece::release);
            }
            long slabBytes = Slabs.getAllocatedBytes();
            long startCpuNs = ProcessHandle.current()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow()
                    .toNanos();
            long startJitMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
            long startNs = System.nanoTime();
            List<RenderedPiece> pieces = new ArrayList<>();
            for (Slice slice : slices) {
                pieces.add(renderer.renderSlice(slice.takeSnapshot()));
            }
            pieces.forEach(piece -> piece.getHash().toCompletableFuture().join());
            long cpuNs = ProcessHandle.current()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toNanos()
                    - startCpuNs;
            cutBytes = pieces.stream().mapToLong(RenderedPiece::getByteCount).sum();
            keptCuts.add(pieces);
            System.out.printf(
                    "cut %d: ms=%d cpu_ms=%d jit_ms=%d cut_mib=%d new_slabs_mib=%d%n",
                    cut,
                    (System.nanoTime() - startNs) / 1_000_000,
                    cpuNs / 1_000_000,
                    ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - startJitMs,
                    cutBytes >> 20,
                    (Slabs.getAllocatedBytes() - slabBytes) >> 20);
        }
        printHeap("kept cuts", slices);
        System.out.println("kept_cuts=" + keptCuts.size());
        workers.shutdown();
    }

    private static long getCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static void printHeap(String phase, Slice[] slices) {
        Arrays.stream(slices).forEach(Slice::getSummary);
        System.gc();
        System.out.printf(
                "%s: heap_mib=%d slabs_mib=%d pages_and_accounts_mib=%d%n",
                phase,
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
                Slabs.getAllocatedBytes() >> 20,
                Arrays.stream(slices).mapToLong(Slice::getByteCount).sum() >> 20);
    }
}
