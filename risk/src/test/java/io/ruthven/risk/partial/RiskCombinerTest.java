package io.ruthven.risk.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.csv.CsvOptions;
import io.ruthven.export.TestBook;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.SnapshotCoverage;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.report.AccountRisk;
import io.ruthven.risk.report.Amounts;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.SliceReport;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RiskCombinerTest {
    private static final int SLICE_COUNT = 8;
    private static final String SMALL_PRICES = "date,A,B\n2024-01-01,64,8\n2024-01-02,32,10\n2024-01-03,64,5\n";

    private final TestBook book = new TestBook();
    private final Random random = new Random(3);

    private SplitHistory splits = SplitHistory.EMPTY.withLaterSplitsListed();
    private RiskSettings settings = RiskSettings.DEFAULT;
    private MarketData marketData;

    @TempDir
    Path directory;

    @Test
    void figuresHaveTheSameBitsForEveryDivision() throws IOException {
        Cut unsliced = createLargeBook();
        Cut cut = SlicedBook.divideCut(unsliced, SLICE_COUNT);
        for (List<String> conditions : List.of(List.<String>of(), List.of("desk=rates", "desk=", "currency=EUR"))) {
            settings = RiskSettings.DEFAULT.withSelection(conditions, List.of("desk", "currency"));
            RiskReport whole = computeWhole(cut);
            assertThat(whole.isComplete()).isTrue();
            for (int workerCount : new int[] {1, 3, SLICE_COUNT}) {
                List<PartialReport> partials = new ArrayList<>();
                Map<Integer, String> accounts = new TreeMap<>();
                for (int worker = 0; worker < workerCount; worker++) {
                    SliceReport slices = computeSlices(cut, SliceRange.ofWorker(worker, workerCount, SLICE_COUNT));
                    partials.add(toPartial(slices, null));
                    accounts.putAll(describeAccounts(slices.report()));
                }
                Collections.shuffle(partials, random);
                CombinedReport combined = combinePartials(partials);

                assertThat(describeTotals(combined.report())).isEqualTo(describeTotals(whole));
                assertThat(combined.rowCount()).isEqualTo(cut.getRowCount());
                assertThat(accounts).isEqualTo(describeAccounts(whole));
            }
            RiskReport oneSlice = computeWhole(unsliced);
            assertThat(describeAccounts(oneSlice)).isEqualTo(describeAccounts(whole));
            assertThat(oneSlice.firm().amounts().profit())
                    .isEqualByComparingTo(whole.firm().amounts().profit());
            assertThat(oneSlice.firm().scenarioProfits())
                    .containsExactly(whole.firm().scenarioProfits(), within(1e-3));
            assertTailsEqualASort(whole);
        }
    }

    @Test
    void refusesAMissingRepeatedOrForeignSlice() throws IOException {
        Cut cut = createSmallBook();
        PartialReport first = computePartial(cut, "0-3");
        PartialReport second = computePartial(cut, "4-7");

        assertRefused(List.of(first, computePartial(cut, "6-7")), "slices 4-5", "are missing");
        assertRefused(List.of(first, second, computePartial(cut, "7")), "slice 7", "twice");
        book.addRow(1, cut.decodeInstruments().get(0), "1", "0");
        assertRefused(List.of(first, computePartial(renderSlicedCut(), "4-7")), "the cut's checksum");
    }

    @Test
    void refusesUnequalInputsByName() throws IOException {
        Cut cut = createSmallBook();
        PartialReport first = computePartial(cut, "0-3");

        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, LocalDate.of(2020, 1, 1), 2, 1)));
        assertRefused(List.of(first, computePartial(cut, "4-7")), "the list of splits");
        settings = new RiskSettings(new BigDecimal("0.9"), new BigDecimal("0.975"), null, Set.of(), 10);
        assertRefused(List.of(first, computePartial(cut, "4-7")), "--confidence: '0.9' and '0.99'");
        loadPrices(SMALL_PRICES.replace("32", "33"), null, 2);
        assertRefused(List.of(first, computePartial(cut, "4-7")), "the checksum of --prices");
    }

    @Test
    void refusesDamagedBytes() throws IOException {
        byte[] bytes = PartialCodec.encodePartial(computePartial(createSmallBook(), "0-7"));
        for (int offset = 0; offset < bytes.length; offset += 7) {
            byte[] damaged = bytes.clone();
            damaged[offset] ^= 1;
            byte[] truncated = Arrays.copyOf(bytes, offset);
            assertThatThrownBy(() -> PartialCodec.decodePartial(damaged)).isInstanceOf(MalformedDataException.class);
            assertThatThrownBy(() -> PartialCodec.decodePartial(truncated)).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void combinesSnapshotsByTheirReceipts() throws IOException {
        Cut cut = createSmallBook();
        PartialReport first = computeSnapshotPartial(cut, "0-3", 1);

        CombinedReport combined = combinePartials(List.of(first, computeSnapshotPartial(cut, "4-7", 1)));
        assertThat(combined.snapshotChecksum()).isEqualTo(SnapshotCoverage.computeChecksum(cut));
        assertThat(describeTotals(combined.report())).isEqualTo(describeTotals(computeWhole(cut)));
        assertRefused(List.of(first, computeSnapshotPartial(cut, "4-7", 2)), "term 2");
        assertRefused(List.of(first, computePartial(cut, "4-7")), "'cut' and 'snapshot'");
    }

    @Test
    void missingInputVoidsOnlyItsDeskAndTheFirm() throws IOException {
        createSmallBook();
        book.addRow(book.addAccount("unmarked"), book.addStock("B", null), "1", "0");
        Cut cut = renderSlicedCut();

        RiskReport combined = combineHalves(cut);
        assertThat(combined.firm()).isNull();
        assertThat(combined.desks()).map(desk -> desk.figures() != null).containsExactly(true, false);
        assertThat(combined.missingInputs())
                .hasSize(1)
                .isEqualTo(computeWhole(cut).missingInputs());
    }

    @Test
    void refusesACurrencyThatTheWholeBookWouldNotSelect() throws IOException {
        book.addStock("B", "1");
        book.addRow(book.addAccount(""), book.addInstrument("A", "EUR", "1", 0, "10"), "1", "0");
        loadPrices(SMALL_PRICES, null, 2);
        Cut cut = renderSlicedCut();

        assertThat(computeWhole(cut).currency()).isEqualTo("EUR");
        assertThatThrownBy(() -> combineHalves(cut)).hasMessageContainingAll("select EUR", "--currency");
        settings = new RiskSettings(settings.confidence(), settings.shortfallConfidence(), "EUR", Set.of(), 10);
        assertThat(describeTotals(combineHalves(cut))).isEqualTo(describeTotals(computeWhole(cut)));
    }

    @Test
    void refusesAHolidayThatOnlyTheWholeBookReveals() throws IOException {
        createSmallBook();
        book.addStock("B", "1");
        loadPrices(SMALL_PRICES + "2024-01-04,,7\n", null, 2);
        Cut cut = renderSlicedCut();

        assertThat(computeWhole(cut).isComplete()).isTrue();
        assertThatThrownBy(() -> combineHalves(cut)).hasMessageContainingAll("[2024-01-04]", "remove those rows");
        loadPrices(SMALL_PRICES + "2024-01-04,,\n", null, 2);
        assertThat(describeTotals(combineHalves(cut))).isEqualTo(describeTotals(computeWhole(cut)));
    }

    @Test
    void refusesAConditionThatNoSliceMeets() throws IOException {
        Cut cut = createSmallBook();
        settings = settings.withSelection(List.of("desk=equities", "desk=eqiuties"), List.of());

        assertThatThrownBy(() -> combineHalves(cut)).hasMessageContaining("has the desk 'eqiuties'");
    }

    @Test
    void calculatorFollowsChangesOfTheReferenceData() throws IOException {
        createSmallBook();
        RiskCalculator reused = createCalculator();
        List<Runnable> changes = List.of(
                () -> {},
                () -> book.addRow(book.addAccount("new"), book.addStock("B", "3"), "7", "1"),
                () -> book.addRow(book.addAccount("fx"), book.addInstrument("CASH", "EUR", "1", 0, null), "0", "1"),
                () -> book.addRate("EUR", "USD", "1.1"),
                () -> splits = SplitHistory.UNKNOWN);
        for (Runnable change : changes) {
            change.run();
            Cut cut = renderSlicedCut();
            RiskReport actual = reused.computeReport(cut, cut.getChecksum(), List.of(), splits);
            RiskReport expected = computeWhole(cut);
            assertThat(describeAccounts(actual)).isEqualTo(describeAccounts(expected));
            assertThat(actual.missingInputs()).isEqualTo(expected.missingInputs());
        }
    }

    private Cut createSmallBook() throws IOException {
        Instrument stock = book.addStock("A", "10");
        for (int index = 0; index < 20; index++) {
            book.addRow(book.addAccount("equities"), stock, Integer.toString(index - 3), "5");
        }
        loadPrices(SMALL_PRICES, null, 2);
        return renderSlicedCut();
    }

    /** Has accounts without rows, flat rows, accounts across the ends of chunks, and one that fills a chunk. */
    private Cut createLargeBook() throws IOException {
        int seriesCount = 40;
        StringBuilder model = new StringBuilder("symbol,proxy\n");
        List<Instrument> instruments = new ArrayList<>();
        for (int index = 0; index < 34_000; index++) {
            instruments.add(book.addInstrument(
                    "S" + index, index % 3 == 0 ? "EUR" : "USD", "1", index % 2, random.nextInt(1, 999) + ".37"));
            model.append("S" + index + ",P" + index % seriesCount + "\n");
        }
        book.addRate("EUR", "USD", "1.0853");
        for (int index = 0; index < 1500; index++) {
            int accountId =
                    book.addAccount(List.of("RATES", "", "equities", "Rates").get(index % 4));
            int rowCount = index == 700 ? instruments.size() : index % 50 == 0 ? 4000 : random.nextInt(7);
            int first = random.nextInt(instruments.size() - rowCount + 1);
            for (Instrument instrument : instruments.subList(first, first + rowCount)) {
                book.addRow(
                        accountId, instrument, Integer.toString(random.nextInt(-9, 10)), random.nextInt(999) + ".01");
            }
        }
        StringBuilder prices = new StringBuilder("date,EURUSD");
        IntStream.range(0, seriesCount).forEach(series -> prices.append(",P").append(series));
        for (int day = 0; day <= MarketDataFiles.DEFAULT_WINDOW; day++) {
            prices.append('\n').append(LocalDate.of(2023, 1, 1).plusDays(day));
            // Few distinct prices give equal profits in many scenarios.
            random.ints(seriesCount + 1, 95, 105)
                    .forEach(price -> prices.append(',').append(price));
        }
        loadPrices(prices.toString(), model.toString(), MarketDataFiles.DEFAULT_WINDOW);
        return book.renderCut();
    }

    private static void assertTailsEqualASort(RiskReport report) {
        double[] sum = new double[report.scenarioDates().size()];
        for (AccountRisk account : report.accounts()) {
            RiskFigures figures = account.figures();
            double[] profits = figures.scenarioProfits();
            Arrays.setAll(sum, scenario -> sum[scenario] + profits[scenario]);
            Arrays.sort(profits);
            assertThat(figures.valueAtRisk()).isEqualTo(0.0 - profits[2]);
            assertThat(figures.expectedShortfall())
                    .isCloseTo(-(Arrays.stream(profits, 0, 6).sum() + 0.25 * profits[6]) / 6.25, within(1e-6));
        }
        assertThat(report.firm().scenarioProfits()).containsExactly(sum, within(1e-3));
    }

    private Cut renderSlicedCut() {
        return SlicedBook.divideCut(book.renderCut(), SLICE_COUNT);
    }

    private void loadPrices(String prices, String model, int window) throws IOException {
        marketData = new MarketData(new MarketDataFiles(
                Files.writeString(directory.resolve("prices.csv"), prices),
                model == null ? null : Files.writeString(directory.resolve("model.csv"), model),
                null,
                window,
                CsvOptions.DEFAULT));
    }

    private RiskCalculator createCalculator() {
        return new RiskCalculator(marketData, settings, RetiredInstruments.NONE);
    }

    private RiskReport computeWhole(Cut cut) {
        return RiskCalculator.computeReport(cut, splits, marketData, settings);
    }

    private SliceReport computeSlices(Cut cut, SliceRange slices) {
        return createCalculator().computeSlices(cut.selectSlices(slices), cut.getChecksum(), List.of(), splits, false);
    }

    private PartialReport computePartial(Cut cut, String slices) {
        return toPartial(computeSlices(cut, SliceRange.parse(slices)), null);
    }

    private PartialReport computeSnapshotPartial(Cut cut, String text, long term) {
        SliceRange slices = SliceRange.parse(text);
        CutRoot root = cut.getRoot();
        return toPartial(
                createCalculator().computeSlices(cut.selectSlices(slices), "", List.of(), splits, false),
                new SnapshotReceipt(
                        cut.getHeader().clusterId(),
                        cut.getPosition(),
                        term,
                        root.referenceHash(),
                        SLICE_COUNT,
                        slices,
                        root.slices().subList(slices.first(), slices.last() + 1).stream()
                                .map(slice -> slice.summary())
                                .toList()));
    }

    private static PartialReport toPartial(SliceReport slices, SnapshotReceipt receipt) {
        return PartialCodec.decodePartial(PartialCodec.encodePartial(
                new PartialReport(slices.report(), slices.totals(), new DeskBaselines(Map.of(), "none"), receipt)));
    }

    private RiskReport combineHalves(Cut cut) {
        return combinePartials(List.of(computePartial(cut, "0-3"), computePartial(cut, "4-7")))
                .report();
    }

    private static CombinedReport combinePartials(List<PartialReport> partials) {
        RiskCombiner combiner = new RiskCombiner();
        partials.forEach(
                partial -> combiner.addPartial("worker " + partial.totals().slices(), partial));
        return combiner.combinePartials();
    }

    private static void assertRefused(List<PartialReport> partials, String... expectedFragments) {
        assertThatThrownBy(() -> combinePartials(partials))
                .isInstanceOf(CombineException.class)
                .hasMessageContainingAll(expectedFragments);
    }

    /** The text of a double identifies its bits. */
    private static List<String> describeTotals(RiskReport report) {
        List<String> lines = new ArrayList<>(List.of(report.currency(), describeVector(report.firm())));
        report.desks().forEach(desk -> lines.add(desk.desk() + describeVector(desk.figures())));
        report.groups()
                .forEach(group -> lines.add(group.key() + describeAmounts(group.amounts()) + group.valueAtRisk() + " "
                        + group.expectedShortfall()));
        return lines;
    }

    private static Map<Integer, String> describeAccounts(RiskReport report) {
        return report.accounts().stream()
                .collect(Collectors.toMap(
                        risk -> risk.account().id(),
                        risk -> risk.figures() == null
                                ? "incomplete"
                                : describeFigures(risk.figures())
                                        + risk.figures().topInstruments()));
    }

    private static String describeVector(RiskFigures figures) {
        return describeFigures(figures) + Arrays.toString(figures.scenarioProfits());
    }

    private static String describeFigures(RiskFigures figures) {
        return describeAmounts(figures.amounts()) + figures.valueAtRisk() + " " + figures.expectedShortfall();
    }

    private static String describeAmounts(Amounts amounts) {
        return List.of(
                        amounts.profit().stripTrailingZeros(),
                        amounts.grossExposure().stripTrailingZeros(),
                        amounts.netExposure().stripTrailingZeros())
                .toString();
    }
}
