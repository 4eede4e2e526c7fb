import io.ruthven.cli.risk.AccountsCsv;
import io.ruthven.csv.CsvOptions;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.PriceHistory;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.*;
import io.ruthven.protocol.slice.*;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.SliceReport;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.OutputStream;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Times the risk of one machine's share of a clearing house: 20 million rows, 2 million accounts, and 2 million instruments
 * on 50,000 price series. It leaves book.cut, prices.csv and model.csv in its directory. The properties rows, accounts,
 * instruments, slices and runs change the sizes.
 */
public final class SliceRiskBenchmark {
    private static final int ROW_COUNT = Integer.getInteger("rows", 20_000_000);
    private static final int SLICE_COUNT = Integer.getInteger("slices", 8);
    private static final int RUN_COUNT = Integer.getInteger("runs", 7);
    private static final LocalDate DATE = LocalDate.of(2025, 1, 2);
    private static final Book BOOK = new Book(
            1,
            new Book.Size(
                    ROW_COUNT,
                    Integer.getInteger("accounts", ROW_COUNT / 10),
                    Integer.getInteger("instruments", 2_000_000),
                    Book.Shape.SKEWED));

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Path prices = directory.resolve("prices.csv");
        Path model = directory.resolve("model.csv");
        try (Writer pricesOutput = Files.newBufferedWriter(prices);
                Writer modelOutput = Files.newBufferedWriter(model)) {
            PriceHistory.writeSharedSeries(BOOK, 1, DATE, pricesOutput, modelOutput);
        }
        Cut cut = renderCut();
        try (OutputStream output = Files.newOutputStream(directory.resolve("book.cut"))) {
            cut.writeTo(output);
        }
        System.out.printf(
                "%,d rows on %d cores%n",
                cut.getRowCount(), Runtime.getRuntime().availableProcessors());
        MarketData marketData = measure(
                "market data",
                1,
                () -> new MarketData(new MarketDataFiles(prices, model, null, 250, CsvOptions.DEFAULT)));
        RiskCalculator calculator = new RiskCalculator(marketData, RiskSettings.DEFAULT, RetiredInstruments.NONE);
        Callable<SliceReport> computation = () -> calculator.computeSlices(
                cut, cut.getChecksum(), List.of(), SplitHistory.EMPTY.withLaterSplitsListed(), false);
        SliceReport report = measure("first report", 1, computation);
        if (!report.report().isComplete()) {
            throw new IllegalStateException("the report is incomplete");
        }
        measure("same marks", RUN_COUNT, computation);
        measure("new marks", RUN_COUNT, () -> {
            calculator.discardMarks();
            return computation.call();
        });
        measure("accounts as CSV", RUN_COUNT, () -> {
            AccountsCsv.writeAccounts(report.report(), OutputStream.nullOutputStream());
            return report;
        });
        measureLimit(cut.getRowCount());
    }

    /** The least work: reading the series of each row once, in this order, and adding it to a vector in the first cache. */
    private static void measureLimit(long rowCount) throws Exception {
        int instrumentCount = BOOK.getSize().instrumentCount();
        double[][] series = new double[Math.min(instrumentCount, Math.max(12_000, instrumentCount / 40))][250];
        int[] rowSeries = IntStream.range(0, BOOK.getRowCapacity())
                .filter(row -> BOOK.getRank(row) < ROW_COUNT)
                .map(row -> BOOK.getInstrumentIndex(row) % series.length)
                .toArray();
        measure(
                "limit: the product alone",
                RUN_COUNT,
                () -> IntStream.range(0, (int) (rowCount / 4096))
                        .parallel()
                        .mapToDouble(block -> {
                            double[] sums = new double[250];
                            for (int row = block * 4096; row < (block + 1) * 4096; row += 4) {
                                addRows(
                                        sums,
                                        series[rowSeries[row]],
                                        series[rowSeries[row + 1]],
                                        series[rowSeries[row + 2]],
                                        series[rowSeries[row + 3]]);
                            }
                            return sums[block % 250];
                        })
                        .sum());
    }

    private static void addRows(double[] sums, double[] first, double[] second, double[] third, double[] fourth) {
        for (int s = 0; s < sums.length; s++) {
            sums[s] += (3 * first[s] + 5 * second[s]) + (7 * third[s] + 9 * fourth[s]);
        }
    }

    private static <T> T measure(String name, int runCount, Callable<T> stage) throws Exception {
        var system = (com.sun.management.OperatingSystemMXBean)
                java.lang.management.ManagementFactory.getOperatingSystemMXBean();
        long[] wallMs = new long[runCount];
        long[] cpuMs = new long[runCount];
        T result = null;
        for (int run = 0; run < runCount; run++) {
            long startCpuNs = system.getProcessCpuTime();
            long startNs = System.nanoTime();
            result = stage.call();
            wallMs[run] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            cpuMs[run] = TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime() - startCpuNs);
        }
        Arrays.sort(wallMs);
        Arrays.sort(cpuMs);
        System.out.printf(
                "%s: median %d ms, slowest %d ms, median CPU %d ms%n",
                name, wallMs[runCount / 2], wallMs[runCount - 1], cpuMs[runCount / 2]);
        return result;
    }

    private static Cut renderCut() {
        long timestampMicros = TimeUnit.DAYS.toMicros(DATE.toEpochDay());
        List<CutPiece> pieces = new ArrayList<>();
        pieces.add(new CutPiece(List.of(new CutHeader(new UUID(1, 1), 1, timestampMicros, 0, "close").toPiecePart())));
        SectionWriter instruments = new SectionWriter(PieceSection.INSTRUMENTS);
        SectionWriter marks = new SectionWriter(PieceSection.MARKS);
        for (int index = 0; index < BOOK.getSize().instrumentCount(); index++) {
            int id = BOOK.getInstrumentId(index);
            Instrument instrument =
                    new Instrument(id, BOOK.getSymbol(index), BigDecimal.valueOf(BOOK.getMultiplier(index)));
            instruments.addEntry(id, new InstrumentEntry(instrument, Attributes.NONE)::encode);
            marks.addEntry(id, new Mark(id, BigDecimal.valueOf(BOOK.getMark(index), Book.PRICE_SCALE))::encode);
        }
        List<CutPart> reference = new ArrayList<>(instruments.finishParts());
        reference.addAll(marks.finishParts());
        pieces.add(new CutPiece(reference));
        List<SlicePiece> slices = new ArrayList<>();
        for (CutPiece piece : IntStream.range(0, SLICE_COUNT)
                .parallel()
                .mapToObj(SliceRiskBenchmark::renderSlice)
                .toList()) {
            pieces.add(piece);
            int rowCount = piece.listParts(PieceSection.ROWS).stream()
                    .mapToInt(CutPart::getEntryCount)
                    .sum();
            slices.add(new SlicePiece(slices.size(), piece.computeHash(), new SliceSummary(rowCount, 0, 0)));
        }
        CutRoot root = new CutRoot(1, pieces.get(0).computeHash(), pieces.get(1).computeHash(), slices);
        return new Cut(root, SliceRange.ofAll(SLICE_COUNT), pieces, null);
    }

    private static CutPiece renderSlice(int slice) {
        SectionWriter accounts = new SectionWriter(PieceSection.ACCOUNTS);
        List<CutPart> chunks = new ArrayList<>();
        RowBatch rows = new RowBatch();
        SplittableRandom random = new SplittableRandom(slice);
        for (int index = 0; index < BOOK.getSize().accountCount(); index++) {
            int id = BOOK.getAccountId(index);
            if (Slices.getSlice(id, SLICE_COUNT) != slice) {
                continue;
            }
            accounts.addEntry(
                    id, new AccountEntry(new Account(id, "RH" + id, "desk-" + id % 20), Attributes.NONE)::encode);
            for (int row = BOOK.getFirstRow(index); row < BOOK.getFirstRow(index + 1); row++) {
                if (BOOK.getRank(row) < ROW_COUNT) {
                    int instrument = BOOK.getInstrumentIndex(row);
                    long quantity = random.nextInt(-500, 1000);
                    long cash = -quantity * BOOK.getMark(instrument) * BOOK.getMultiplier(instrument) * 99_000;
                    rows.addRow((long) id << 32 | BOOK.getInstrumentId(instrument), quantity, cash >> 63, cash);
                    if (rows.getRowCount() == RowCodec.CHUNK_ROW_COUNT) {
                        chunks.add(drainChunk(rows));
                    }
                }
            }
        }
        if (rows.getRowCount() > 0) {
            chunks.add(drainChunk(rows));
        }
        List<CutPart> parts = new ArrayList<>(accounts.finishParts());
        parts.addAll(chunks);
        return new CutPiece(parts);
    }

    private static CutPart drainChunk(RowBatch rows) {
        ByteWriter writer = new ByteWriter();
        PieceSection.ROWS.writePrefix(writer, rows.getRowCount());
        RowCodec.encodeRows(rows, writer);
        rows.clear();
        return CutPart.of(writer.toByteArray());
    }
}
