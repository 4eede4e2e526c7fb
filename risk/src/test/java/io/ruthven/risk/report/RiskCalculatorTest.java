package io.ruthven.risk.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.csv.CsvOptions;
import io.ruthven.export.TestBook;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.valuation.ExactFactors;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RiskCalculatorTest {
    /** The returns are -50%, +100%, -25%, 0 for A and +25%, -50%, 0, +100% for B. */
    private static final String PRICES = """
            date,A,B,OIL,NEW,comment
            2024-01-05,48,10,7,5,unordered
            2023-12-29,n/a,1,1,,outside the window
            2024-01-01,64,8,10,,
            2024-01-02,32,10,-30,,
            2024-01-03,64,5,0,,
            2024-01-04,48,5,5,5,
            """;

    private static final RiskSettings SETTINGS =
            new RiskSettings(new BigDecimal("0.75"), new BigDecimal("0.625"), null, Set.of("EUR"), 3);

    private final TestBook book = new TestBook();

    @TempDir
    Path directory;

    @Test
    void sumsScenarioVectorsRatherThanAccountFigures() throws IOException {
        Instrument a = book.addStock("A", "10");
        Instrument b = book.addStock("B", "4");
        book.addRow(book.addAccount("=hedged"), a, "12", "-100");
        book.addRow(book.addAccount("=hedged"), a, "-12", "130");
        book.addRow(book.addAccount(""), b, "3", "0");
        book.addRow(3, a, "6", "-70");

        RiskReport report = computeReport(null, null);

        RiskFigures first = report.accounts().get(0).figures();
        assertThat(first.scenarioProfits()).containsExactly(-60, 120, -30, 0);
        assertThat(first.valueAtRisk()).isEqualTo(30);
        assertThat(first.expectedShortfall()).isEqualTo((60 + 0.5 * 30) / 1.5);
        assertThat(report.desks()).hasSize(1);
        assertThat(report.desks().get(0).figures().valueAtRisk()).isZero();
        assertAmounts(report.desks().get(0).figures(), "30", "240", "0");
        assertAmounts(report.firm(), "32", "312", "72");
        assertThat(report.firm().expectedShortfall()).isEqualTo(23);
        assertThat(report.firm().topInstruments()).containsExactly(new Contributor(1, "A", 25));
        assertThat(report.firm().topAccounts())
                .containsExactly(new Contributor(1, "account-1", 50), new Contributor(3, "account-3", 23));

        ByteArrayOutputStream export = new ByteArrayOutputStream();
        ScenarioExporter.exportScenarios(report, export);
        assertThat(export.toString(UTF_8).lines())
                .startsWith(
                        "scope,desk,account_id,2024-01-02,2024-01-03,2024-01-04,2024-01-05",
                        "firm,,,-27.0,54.0,-15.0,12.0",
                        "desk,'=hedged,,0.0,0.0,0.0,0.0");
    }

    @Test
    void computesTailSizeInDecimal() {
        double[] profits =
                IntStream.rangeClosed(1, 1000).mapToDouble(loss -> -loss).toArray();
        LossTail.Size size = LossTail.Size.of(1000, new BigDecimal("0.9"));
        LossTail tail = new LossTail(size, size);
        tail.selectWorst(profits);
        assertThat(tail.getValueAtRisk()).isEqualTo(900);
        assertThat(tail.computeShortfall(profits)).isEqualTo(950.5);
    }

    @Test
    void appliesAbsoluteChangesProxiesAndSuppliedProfits() throws IOException {
        book.addRow(book.addAccount(""), book.addInstrument("OIL", "USD", "1000", 0, "-2"), "1", "0");
        book.addRow(book.addAccount(""), book.addStock("NEW", "8"), "1", "0");
        book.addRow(book.addAccount(""), book.addInstrument("CALL", "EUR", "100", 1, "3"), "0.5", "0");
        book.addRate("EUR", "USD", "4");

        RiskReport report = computeReport(
                "symbol,price_change,proxy\noil,Absolute,\nNEW,,a\n",
                "date,CALL\n2024-01-02,1\n2024-01-03,2\n2024-01-04,3\n2024-01-05,-4\n");

        assertThat(report.accounts().get(0).figures().scenarioProfits()).containsExactly(-40_000, 30_000, 5000, 2000);
        assertThat(report.accounts().get(1).figures().scenarioProfits()).containsExactly(-4, 8, -2, 0);
        assertThat(report.accounts().get(2).figures().scenarioProfits())
                .containsExactly(new double[] {2, 4, 6, -8}, within(1e-12));
        assertAmounts(report.firm(), "-1392", "2608", "-1392");
        assertThat(report.overrides().values())
                .map(scenarios -> scenarios.method() + scenarios.proxy())
                .containsExactly("ABSOLUTE", "RELATIVEa", "SUPPLIED");
    }

    @Test
    void flatRowKeepsItsCashAndZeroIsAValidMark() throws IOException {
        book.addRow(book.addAccount(""), book.addInstrument("EXPIRED", "BRL", "1", 0, null), "0", "-24.18");
        book.addRow(1, book.addInstrument("A", "BRL", "1", 0, "0"), "5", "-1");
        RiskReport report = computeReport(null, null);
        assertThat(report.currency()).isEqualTo("BRL");
        assertAmounts(report.firm(), "-25.18", "0", "0");
        assertThat(Double.toString(report.firm().valueAtRisk())).isEqualTo("0.0");
    }

    @Test
    void reportsMissingMark() throws IOException {
        book.addRow(book.addAccount(""), book.addStock("A", null), "1", "0");
        assertMissingData("marks version 'close' lacks the mark", "A (instrument 1)");
    }

    @Test
    void reportsMissingExchangeRate() throws IOException {
        book.addRow(book.addAccount(""), book.addStock("A", "1"), "1", "0");
        book.addRow(1, book.addInstrument("B", "JPY", "1", 0, "1"), "0", "5");
        assertMissingData("exchange rate from JPY to USD");
    }

    @Test
    void reportsUnusableHistoryAndNamesEveryInstrument() throws IOException {
        book.addAccount("");
        for (String symbol : List.of("A", "a", "NEW", "OIL", "UNLISTED")) {
            book.addRow(1, book.addStock(symbol, "1"), "1", "0");
        }
        assertMissingData(
                "no column a",
                "line 4, field NEW: no value for 2024-01-01",
                "price of 2024-01-02 is not positive",
                "no column UNLISTED");
    }

    @Test
    void amountsEqualBigDecimalArithmeticAtEveryMagnitude() throws IOException {
        Random random = new Random(7);
        BigDecimal rate = new BigDecimal("1.0853");
        book.addRate("EUR", "USD", rate.toString());
        List<BigDecimal> marks = new ArrayList<>();
        List<Instrument> instruments = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            marks.add(BigDecimal.valueOf(random.nextLong() >> random.nextInt(1, 64), random.nextInt(19)));
            instruments.add(book.addInstrument(
                    "S" + index,
                    index % 2 == 0 ? "USD" : "EUR",
                    "0.5",
                    random.nextInt(9),
                    marks.get(index).toString()));
        }
        List<Amounts> expected = new ArrayList<>();
        for (int account = 0; account < 100; account++) {
            int accountId = book.addAccount("");
            Amounts sum = Amounts.ZERO;
            for (Instrument instrument : instruments) {
                BigDecimal quantity =
                        BigDecimal.valueOf(random.nextLong() >> (account % 64), instrument.quantityScale());
                BigDecimal cash =
                        new BigDecimal(new BigInteger(account + 27, random).negate(), instrument.getCashScale());
                book.addRow(accountId, instrument, quantity.toString(), cash.toString());
                BigDecimal conversion = instrument.currency().equals("EUR") ? rate : BigDecimal.ONE;
                BigDecimal value = quantity.multiply(marks.get(instrument.id() - 1))
                        .multiply(instrument.multiplier())
                        .multiply(conversion);
                sum = sum.add(new Amounts(value.add(cash.multiply(conversion)), value.abs(), value));
            }
            expected.add(sum);
        }

        RiskReport report = computeReport(
                instruments.stream()
                        .map(instrument -> instrument.symbol() + ",absolute,OIL\n")
                        .collect(Collectors.joining("", "symbol,price_change,proxy\n", "")),
                null);

        for (int account = 0; account < expected.size(); account++) {
            Amounts amounts = expected.get(account);
            assertAmounts(
                    report.accounts().get(account).figures(),
                    amounts.profit().toString(),
                    amounts.grossExposure().toString(),
                    amounts.netExposure().toString());
        }
    }

    @Test
    void exactSumSpillsBeforeItOverflows() {
        BigDecimal largest = BigDecimal.valueOf(Long.MAX_VALUE);
        ExactFactors.Sum sum = new ExactFactors(new BigDecimal[] {largest}).startSum();
        for (int i = 0; i < 10; i++) {
            sum.addProduct(Long.MIN_VALUE, 0);
        }
        assertThat(sum.toBigDecimal())
                .isEqualByComparingTo(
                        largest.multiply(BigDecimal.valueOf(Long.MIN_VALUE)).multiply(BigDecimal.TEN));
    }

    @Test
    void reportIsIdenticalForAnyThreadCount() throws Exception {
        Random random = new Random(11);
        List<Instrument> instruments = IntStream.range(0, 9)
                .mapToObj(index -> book.addStock(index % 2 == 0 ? "A" : "B", "1.3" + index + "7"))
                .toList();
        for (int account = 0; account < 5000; account++) {
            int accountId = book.addAccount("desk-" + account % 3);
            instruments.forEach(
                    instrument -> book.addRow(accountId, instrument, Integer.toString(random.nextInt()), "1"));
        }
        Cut cut = book.renderCut();
        MarketData marketData = readMarketData(
                instruments.stream()
                        .map(instrument -> instrument.id() + "," + instrument.symbol() + "\n")
                        .collect(Collectors.joining("", "instrument_id,proxy\n", "")),
                null);
        List<String> exports = new ArrayList<>();
        for (int threadCount : new int[] {1, 2, 7}) {
            ForkJoinPool pool = new ForkJoinPool(threadCount);
            RiskReport report = pool.submit(() -> RiskCalculator.computeReport(
                            cut, SplitHistory.EMPTY.withLaterSplitsListed(), marketData, SETTINGS))
                    .get();
            pool.shutdown();
            ByteArrayOutputStream export = new ByteArrayOutputStream();
            ScenarioExporter.exportScenarios(report, export);
            exports.add(export.toString(UTF_8) + report.firm().topInstruments());
        }
        assertThat(cut.getChunkCount()).isGreaterThan(1);
        assertThat(exports.stream().distinct().count()).isEqualTo(1);
    }

    private void assertMissingData(String... expectedFragments) throws IOException {
        RiskReport report = computeReport(null, null);
        assertThat(report.firm()).isNull();
        assertThat(report.accounts().get(0).figures()).isNull();
        assertThat(MissingInput.summarizeInputs(report.missingInputs())).contains(expectedFragments);
    }

    @Test
    void refusesOverridesOfUndefinedSymbols() {
        book.addStock("OIL", "10");

        assertThatThrownBy(() -> computeReport("symbol,price_change\noil,absolute\nOLI,absolute\n", null))
                .isInstanceOf(MissingDataException.class)
                .hasMessageContainingAll("model.csv", "OLI")
                .hasMessageNotContaining("oil");
        assertThatThrownBy(() -> computeReport(null, "date,OLI\n2024-01-05,1\n"))
                .isInstanceOf(MissingDataException.class)
                .hasMessageContainingAll("profits.csv", "OLI");
    }

    @Test
    void proxyNamesAnotherInstrumentInAnyLetterCase() throws IOException {
        book.addStock("A", "1");
        book.addRow(book.addAccount(""), book.addStock("NEW", "8"), "1", "0");

        assertThat(computeReport("symbol,proxy\nNEW,a\n", null).firm().scenarioProfits())
                .containsExactly(-4, 8, -2, 0);
    }

    @Test
    void refusesScenarioProfitsWithoutSymbols() {
        assertThatThrownBy(() -> readMarketData(null, "date\n2024-01-05\n"))
                .hasMessageContainingAll("profits.csv", "no column besides the date");
    }

    @Test
    void netsDesksThatDifferOnlyInLetterCase() throws IOException {
        Instrument stock = book.addStock("A", "10");
        book.addRow(book.addAccount("Rates"), stock, "12", "0");
        book.addRow(book.addAccount("RATES"), stock, "-12", "0");

        assertThat(computeReport(null, null).desks()).singleElement().satisfies(desk -> {
            assertThat(desk.desk()).isEqualTo("Rates");
            assertThat(desk.figures().valueAtRisk()).isZero();
        });
    }

    private static void assertAmounts(RiskFigures figures, String profit, String grossExposure, String netExposure) {
        assertThat(figures.amounts().profit()).isEqualByComparingTo(profit);
        assertThat(figures.amounts().grossExposure()).isEqualByComparingTo(grossExposure);
        assertThat(figures.amounts().netExposure()).isEqualByComparingTo(netExposure);
    }

    private RiskReport computeReport(String model, String scenarioProfits) throws IOException {
        return RiskCalculator.computeReport(
                book.renderCut(),
                SplitHistory.EMPTY.withLaterSplitsListed(),
                readMarketData(model, scenarioProfits),
                SETTINGS);
    }

    private MarketData readMarketData(String model, String scenarioProfits) throws IOException {
        return new MarketData(new MarketDataFiles(
                writeFile("prices.csv", PRICES),
                writeFile("model.csv", model),
                writeFile("profits.csv", scenarioProfits),
                4,
                CsvOptions.DEFAULT));
    }

    private Path writeFile(String name, String contents) throws IOException {
        return contents == null ? null : Files.writeString(directory.resolve(name), contents);
    }
}
