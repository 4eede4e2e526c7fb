import com.sun.management.ThreadMXBean;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import java.lang.management.ManagementFactory;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Measures one thread of a shard server, in CPU time. Arguments: row count, slice count. */
final class SliceBenchmark {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int FILLS_PER_CUT = 500_000;
    private static final int CUT_COUNT = 12;

    private final Slice[] slices;
    private final Book book;
    private final PieceRenderer renderer = new PieceRenderer(Runnable::run, 1, new PartPool(Long.MAX_VALUE), () -> {});

    private SliceBenchmark(int rowCount, int sliceCount) {
        book = new Book(1, new Book.Size(rowCount, rowCount / 10, 1_000_000));
        PagePool pages = new PagePool();
        slices = Stream.generate(() -> new Slice(pages)).limit(sliceCount).toArray(Slice[]::new);
    }

    public static void main(String[] arguments) {
        Sha256.warmUp();
        int rowCount = Integer.parseInt(arguments[0]);
        SliceBenchmark benchmark = new SliceBenchmark(rowCount, Integer.parseInt(arguments[1]));
        benchmark.loadBook(rowCount);
        for (int cut = 0; cut < CUT_COUNT; cut++) {
            benchmark.measureCut(rowCount, cut);
        }
        benchmark.measureRecomputation(rowCount);
    }

    private void loadBook(int rowCount) {
        int accountCount = book.getSize().accountCount();
        System.out.println(measureStage("accounts", accountCount, () -> {
            for (int index = 0; index < accountCount; index++) {
                int id = book.getAccountId(index);
                getSlice(id).putAccount(new Account(id, "RH" + id, "desk-" + id % 20));
            }
            Arrays.stream(slices).forEach(Slice::getSummary);
        }));
        long accountBytes = countBytes();
        RowBatch deltas = generateDeltas(KeyPattern.OPENING_BALANCES, 0, rowCount);
        System.out.println(measureStage("new rows", rowCount, () -> applyDeltas(deltas)));
        System.out.printf(
                "%.1f bytes per account, %.1f per row%n",
                (double) accountBytes / accountCount, (double) (countBytes() - accountBytes) / rowCount);
    }

    /** The fills apply while the snapshots are open, so each first write copies its page. */
    private void measureCut(int rowCount, int cut) {
        RowBatch deltas = generateDeltas(KeyPattern.ZIPF, cut * FILLS_PER_CUT, FILLS_PER_CUT);
        List<SliceSnapshot> snapshots = new ArrayList<>();
        List<RenderedPiece> pieces = new ArrayList<>();
        List<String> stages = new ArrayList<>();
        stages.add(measureStage("fills", FILLS_PER_CUT, () -> applyDeltas(deltas)));
        stages.add(measureStage(
                "snapshot",
                rowCount,
                () -> Arrays.stream(slices).forEach(slice -> snapshots.add(slice.takeSnapshot()))));
        stages.add(measureStage("fills with copies", FILLS_PER_CUT, () -> applyDeltas(deltas)));
        stages.add(measureStage(
                "render", rowCount, () -> snapshots.forEach(snapshot -> pieces.add(renderer.renderSlice(snapshot)))));
        List<CutPart> rowParts = new ArrayList<>();
        for (int index = 0; index < pieces.size(); index++) {
            List<CutPart> parts =
                    pieces.get(index).getContents().toCompletableFuture().join().parts();
            rowParts.addAll(
                    parts.subList(snapshots.get(index).accounts().getParts().size(), parts.size()));
        }
        stages.add(measureStage("limit", rowCount, () -> copyAndHash(rowParts)));
        long byteCount = rowParts.stream().mapToLong(CutPart::length).sum();
        System.out.printf("%s; %.1f bytes per row%n", String.join("; ", stages), (double) byteCount / rowCount);
        pieces.forEach(RenderedPiece::release);
    }

    /** The least work of a render: one sequential copy of its bytes from memory, and their SHA-256. */
    private static void copyAndHash(List<CutPart> parts) {
        byte[] buffer = new byte[CutPart.MAX_BYTES];
        for (CutPart part : parts) {
            System.arraycopy(part.bytes(), part.offset(), buffer, 0, part.length());
            if (!Arrays.equals(Sha256.computeDigest(buffer, 0, part.length()), part.digest())) {
                throw new IllegalStateException("a part does not match its digest");
            }
        }
    }

    private void measureRecomputation(int rowCount) {
        System.out.println(measureStage("recomputed summary", rowCount, () -> {
            for (Slice slice : slices) {
                try (SliceSnapshot snapshot = slice.takeSnapshot()) {
                    if (!snapshot.recomputeSummary().equals(snapshot.getSummary())) {
                        throw new IllegalStateException("the kept summary differs from the recomputed one");
                    }
                }
            }
        }));
    }

    private RowBatch generateDeltas(KeyPattern pattern, int firstSequence, int count) {
        FillCursor fill = new FillCursor(new FillSource(book, LocalDate.EPOCH, 1, pattern, IdFormat.COUNTER));
        return SampleBook.generateDeltas(book, fill, firstSequence, count);
    }

    private void applyDeltas(RowBatch deltas) {
        for (int row = 0; row < deltas.getRowCount(); row++) {
            long key = deltas.getKey(row);
            getSlice(RowKey.getAccountId(key))
                    .addDelta(
                            key, 1, 9 * 256, deltas.getQuantity(row), deltas.getCashHigh(row), deltas.getCashLow(row));
        }
    }

    private Slice getSlice(int accountId) {
        return slices[Slices.getSlice(accountId, slices.length)];
    }

    private long countBytes() {
        return Arrays.stream(slices).mapToLong(Slice::getByteCount).sum();
    }

    /** Returns the CPU time and the allocation for each of {@code count} items. */
    private static String measureStage(String name, int count, Runnable stage) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNs = THREADS.getCurrentThreadCpuTime();
        stage.run();
        double elapsedNs = THREADS.getCurrentThreadCpuTime() - startNs;
        double allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        return "%s %.2f ns (%.2f B)".formatted(name, elapsedNs / count, allocatedBytes / count);
    }
}
