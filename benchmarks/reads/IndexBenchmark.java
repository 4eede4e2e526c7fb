import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.read.EntryEncoder;
import io.ruthven.rows.read.LookupEncoder;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Measures the indexes of one shard server's 32 slices, in the CPU time of one thread. Property: {@code rows}. */
final class IndexBenchmark {
    private static final int SLICE_COUNT = 32;
    private static final int ROWS_PER_ACCOUNT = 10;
    private static final int INSTRUMENT_COUNT = 2_000_000;

    private final PagePool pool = new PagePool();
    private final List<Slice> slices =
            Stream.generate(() -> new Slice(pool)).limit(SLICE_COUNT).toList();
    private final int accountCount = Integer.getInteger("rows", 62_000_000) / ROWS_PER_ACCOUNT;

    public static void main(String[] arguments) {
        IndexBenchmark benchmark = new IndexBenchmark();
        benchmark.measureLinkedLists();
        benchmark.loadSlices();
        benchmark.measureReads();
        benchmark.measureOpenSnapshot();
    }

    /** The replicas' index for corporate actions, on the rows of one slice. */
    private void measureLinkedLists() {
        long startBytes = measureHeap();
        PositionStore store = new PositionStore(PositionSettings.createDefault(1), Runnable::run);
        measureStage("load of one slice with linked lists", () -> {
            for (int id = 1; id <= accountCount / SLICE_COUNT; id++) {
                visitKeys(id, key -> store.addDelta(RowKey.getAccountId(key), RowKey.getInstrumentId(key), 1, 5, 0, 7));
            }
            return store.countRows();
        });
        System.out.printf(
                "heap beyond the pages: %.1f bytes per row%n",
                (double) (measureHeap() - startBytes - store.getPageBytes()) / store.countRows());
        measureStage(
                "linked list of instrument 1000",
                () -> store.findInstrumentRows(1000).get(0).getRowCount());
    }

    private void loadSlices() {
        for (int id = 1; id <= accountCount; id++) {
            getSlice(id).putAccount(new Account(id, "ACCOUNT-" + id, "desk-" + id % 1000));
        }
        measureStage("load of rows", () -> {
            for (int id = 1; id <= accountCount; id++) {
                Slice slice = getSlice(id);
                visitKeys(id, key -> slice.addDelta(key, 1, 9 * 256, 5, 0, 7));
            }
            return slices.stream()
                    .mapToLong(slice -> slice.getSummary().rowCount())
                    .sum();
        });
    }

    private void measureReads() {
        for (int round = 0; round < 3; round++) {
            long startBytes = measureHeap();
            List<String> keys = List.of("account-" + accountCount / (round + 1));
            measureRead(
                    round == 0 ? "name, building the index" : "name",
                    slice ->
                            LookupEncoder.ofSelection(new Selection.Accounts(keys, Scope.ONLY_KEYS), slice.accounts()));
            System.out.printf(
                    "heap growth: %.1f bytes per account%n", (double) (measureHeap() - startBytes) / accountCount);
            measureRead(
                    "all accounts, as a lookup without an index",
                    slice -> LookupEncoder.ofSelection(new Selection.Accounts(List.of(), Scope.ALL), slice.accounts()));
            for (int instrumentId : new int[] {1_900_000 + round, 1000, 30, 1}) {
                measureRows("instrument " + instrumentId, new Selection.Rows("", instrumentId, false));
                measureRows("instrument " + instrumentId + " with names", new Selection.Rows("", instrumentId, true));
            }
            measureRows("desk", new Selection.Rows("desk-" + round, 0, true));
        }
    }

    /** Applies one second of a server's fills while a snapshot is open. */
    private void measureOpenSnapshot() {
        SplittableRandom random = new SplittableRandom(1);
        try (SliceSnapshot snapshot = slices.get(0).takeSnapshot()) {
            for (int count = 0; count < 125_000; count++) {
                int id = 1 + random.nextInt(accountCount);
                getSlice(id).addDelta(RowKey.pack(id, 1), 1, 9 * 256, 1, 0, 1);
            }
            System.out.printf(
                    "copied for 125,000 fills: %d MB%n", snapshot.rows().getCopiedBytes() >> 20);
        }
    }

    private void measureRows(String name, Selection.Rows selection) {
        measureRead(name, slice -> new RowEncoder(selection, slice.rows(), slice::accounts, RowScan::getScales));
    }

    private void measureRead(String name, Function<SliceSnapshot, EntryEncoder> encoderFactory) {
        List<SliceSnapshot> snapshots = new ArrayList<>();
        slices.forEach(slice -> snapshots.add(slice.takeSnapshot()));
        measureStage(name, () -> {
            long entryCount = 0;
            ByteWriter entry = new ByteWriter();
            for (SliceSnapshot snapshot : snapshots) {
                for (EntryEncoder encoder = encoderFactory.apply(snapshot);
                        encoder.writeNextEntry(entry);
                        entry.clear()) {
                    entryCount++;
                }
            }
            return entryCount;
        });
        snapshots.forEach(SliceSnapshot::close);
    }

    /** Instruments follow Zipf's law with exponent 1. */
    private static void visitKeys(int accountId, LongConsumer visitor) {
        new SplittableRandom(accountId)
                .doubles(ROWS_PER_ACCOUNT)
                .mapToLong(exponent -> RowKey.pack(accountId, (int) Math.pow(INSTRUMENT_COUNT, exponent)))
                .sorted()
                .forEach(visitor);
    }

    private Slice getSlice(int accountId) {
        return slices.get(Slices.getSlice(accountId, SLICE_COUNT));
    }

    private static long measureHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static void measureStage(String name, LongSupplier stage) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long entryCount = stage.getAsLong();
        long elapsedNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        System.out.printf("%s: %d entries, %.1f ms%n", name, entryCount, elapsedNs / 1e6);
    }
}
