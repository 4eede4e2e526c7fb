import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;

/** Ruthven's side of compare.py: writes a generated book, then times one report for each line on standard input. */
public final class RiskBenchmark {
    private static final int ROW_COUNT = 2_000_000;
    private static final int ACCOUNT_COUNT = 40_000;
    private static final int INSTRUMENT_COUNT = 12_000;
    private static final int DESK_COUNT = 40;
    private static final Random RANDOM = new Random(1);

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        List<Mark> marks = writePrices(directory.resolve("prices.csv"));
        Cut cut = renderCut(writeRows(directory.resolve("rows.bin")), marks);
        MarketData marketData = new MarketData(MarketDataFiles.ofPrices(directory.resolve("prices.csv")));
        System.out.println(cut.getRowCount() + " rows, " + Runtime.getRuntime().availableProcessors() + " cores");
        while (System.in.read() == '\n') {
            long startNs = System.nanoTime();
            RiskReport report = RiskCalculator.computeReport(cut, SplitHistory.EMPTY, marketData, RiskSettings.DEFAULT);
            long elapsedNs = System.nanoTime() - startNs;
            writeResults(directory.resolve("results.bin"), report);
            System.out.println(elapsedNs / 1e6);
        }
    }

    /** Writes a random walk per instrument and returns its last prices. */
    private static List<Mark> writePrices(Path file) throws IOException {
        long[] prices = RANDOM.longs(INSTRUMENT_COUNT, 100_000, 5_000_000).toArray();
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write("date");
            for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
                writer.write(",S" + id);
            }
            for (int day = 0; day <= MarketDataFiles.DEFAULT_WINDOW; day++) {
                writer.write("\n" + LocalDate.of(2024, 1, 1).plusDays(day));
                double marketReturn = 0.01 * RANDOM.nextGaussian();
                for (int index = 0; index < INSTRUMENT_COUNT; index++) {
                    prices[index] = Math.round(prices[index] * Math.exp(marketReturn + 0.02 * RANDOM.nextGaussian()));
                    writer.write("," + BigDecimal.valueOf(prices[index], 4));
                }
            }
        }
        return IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(index -> new Mark(index + 1, BigDecimal.valueOf(prices[index], 4)))
                .toList();
    }

    /** Gives every account and instrument a row, and draws the other rows with a Zipf exponent of about 1. */
    private static PositionStore writeRows(Path file) throws IOException {
        PositionStore positions = new PositionStore(PositionSettings.createDefault(1), Runnable::run);
        BitSet existingRows = new BitSet();
        try (DataOutputStream output = openOutput(file)) {
            for (int row = 0; row < ROW_COUNT; ) {
                int account = row < ACCOUNT_COUNT ? row : drawSkewedIndex(ACCOUNT_COUNT);
                int instrument = row < ACCOUNT_COUNT ? row % INSTRUMENT_COUNT : drawSkewedIndex(INSTRUMENT_COUNT);
                if (!existingRows.get(account * INSTRUMENT_COUNT + instrument)) {
                    existingRows.set(account * INSTRUMENT_COUNT + instrument);
                    int quantity = RANDOM.nextInt(-5000, 5001);
                    long cash = -quantity * RANDOM.nextLong(1000, 50_000) * 10_000_000;
                    positions.addDelta(account + 1, instrument + 1, 0, quantity, cash >> 63, cash);
                    output.writeInt(account);
                    output.writeInt(instrument);
                    output.writeInt(quantity);
                    row++;
                }
            }
        }
        return positions;
    }

    private static int drawSkewedIndex(int count) {
        return (int) Math.pow(count + 1, RANDOM.nextDouble()) - 1;
    }

    private static Cut renderCut(PositionStore positions, List<Mark> marks) {
        CutSource source = new CutSource(
                new CutInfo(1, new UUID(1, 1), "benchmark", 0, 1, "close", null, 0, ""),
                0,
                List.of(),
                IntStream.rangeClosed(1, INSTRUMENT_COUNT)
                        .mapToObj(id -> new Instrument(id, "S" + id, BigDecimal.ONE))
                        .toList(),
                IntStream.rangeClosed(1, ACCOUNT_COUNT)
                        .mapToObj(id -> new Account(id, "A" + id, "D" + id % DESK_COUNT))
                        .toList(),
                MarksVersion.of("close", marks, List.of()),
                positions.takeSnapshot());
        return new CutRenderer(Runnable::run, 1, new PartPool(0))
                .renderCut(source)
                .thenCompose(RenderedCut::assembleCut)
                .toCompletableFuture()
                .join();
    }

    private static void writeResults(Path file, RiskReport report) throws IOException {
        List<RiskFigures> results = new ArrayList<>();
        report.accounts().forEach(account -> results.add(account.figures()));
        results.add(report.firm());
        try (DataOutputStream output = openOutput(file)) {
            for (RiskFigures figures : results) {
                output.writeDouble(figures.valueAtRisk());
                output.writeDouble(figures.expectedShortfall());
            }
        }
    }

    private static DataOutputStream openOutput(Path file) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    }
}
