package io.ruthven.risk.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvOptions;
import io.ruthven.export.TestBook;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PriceHistoryTest {
    private static final LocalDate EX_DATE = LocalDate.of(2024, 1, 3);
    private static final String UNADJUSTED = "date,A\n2024-01-01,200\n2024-01-02,196\n2024-01-03,98\n";

    private final TestBook book = new TestBook();
    private final Instrument stock = book.addStock("A", "100");
    private SplitHistory splits = SplitHistory.EMPTY;
    private LocalDate adjustedThrough;
    private LocalDate marksDate = LocalDate.of(2024, 1, 5);

    @TempDir
    Path directory;

    @BeforeEach
    void addPosition() {
        book.addRow(book.addAccount("equities"), stock, "1", "0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date,A,B\n2023-12-29,100,1\n2023-12-31,#N/A,\n2024-01-01,,1\n2024-01-02,98,1\n2024-01-03,98,1\n",
                "date,A\n2021-01-04,250\n2021-01-05,245\n2024-01-02,98\n2024-01-03,98\n",
                "Price,Close,Volume\nTicker,A,A\nDate,,\n2024-01-01,100,5\n2024-01-02,98,6\n2024-01-03,98,7\n",
                "Ticker,A,A\nPrice,Close,Adj Close\nDate,,\n2024-01-01,5,100\n2024-01-02,6,98\n2024-01-03,7,98\n"
            })
    void vendorsFilesGiveTheDailyReturns(String prices) throws IOException {
        assertScenarios(prices, null, -2, 0);
    }

    @ParameterizedTest
    @CsvSource({"trade_date,DATE,DATE", "date,DATE,DATE", "date,BRK\u00a0B,BRK B", "date,E\u0301S,\u00c9S"})
    void headersMatchSymbols(String dateHeader, String header, String symbol) throws IOException {
        book.addRow(1, book.addStock(symbol, "10"), "1", "0");
        assertScenarios(
                dateHeader + ",A," + header + "\n2024-01-01,1,10\n2024-01-02,1,9\n2024-01-03,1,9\n", null, -1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrideThatDiffersInSignificantLetterCaseIsRefused(boolean isModel) throws IOException {
        book.addRow(1, book.addStock("CLc1", "18"), "1", "0");
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        String prices = "date,A,CLc1\n2024-01-01,1,20\n2024-01-02,1,18\n2024-01-03,1,18\n";
        assertScenarios(prices, "symbol,price_change\nclc1,absolute\n", -2, 0);
        Path override = Files.writeString(
                directory.resolve("override.csv"),
                isModel ? "symbol,price_change\nCLC1,absolute\n" : "date,CLC1\n2024-01-02,-5\n2024-01-03,0\n");
        MarketData marketData = new MarketData(new MarketDataFiles(
                directory.resolve("prices.csv"),
                isModel ? override : null,
                isModel ? null : override,
                2,
                CsvOptions.DEFAULT));

        assertThatThrownBy(
                        () -> RiskCalculator.computeReport(book.renderCut(), splits, marketData, RiskSettings.DEFAULT))
                .hasMessageContainingAll("override.csv", "CLC1", "CLc1");
    }

    @Test
    void convertsPricesBeforeASplitOnlyOnce() throws IOException {
        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, EX_DATE, 2, 1)));
        for (String model : List.of("symbol,price_change\nA,relative\n", "symbol,price_change\nA,absolute\n")) {
            adjustedThrough = null;
            assertIncomplete(UNADJUSTED, model, "--adjusted-through");
            adjustedThrough = MarketDataFiles.UNADJUSTED;
            assertScenarios(UNADJUSTED, model, -2, 0);
            adjustedThrough = MarketDataFiles.LAST_ROW;
            assertScenarios("date,A\n2024-01-01,100\n2024-01-02,98\n2024-01-03,98\n", model, -2, 0);
        }
        book.addRow(1, book.addStock("NEW", "50"), "1", "0");
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        assertScenarios(UNADJUSTED, "symbol,proxy\nNEW,A\n", -3, 0);
    }

    @Test
    void vendorColumnHasTheSplitsOfTheInstrumentThatUsesIt() throws IOException {
        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, EX_DATE, 2, 1)));
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        String prices = UNADJUSTED.replace("A", "A.N");
        assertScenarios(prices, "symbol,proxy\nA,A.N\n", -2, 0);
        assertScenarios(prices, "symbol,proxy,price_change,split_adjusted\nA,A.N,absolute,no\n", -2, 0);

        book.addRow(1, book.addStock("NEW", "50"), "1", "0");
        assertScenarios(prices, "symbol,proxy\nA,A.N\nNEW,A.N\n", -3, 0);
        assertScenarios(
                "date,INDEX\n2024-01-01,100\n2024-01-02,98\n2024-01-03,98\n",
                "symbol,proxy,split_adjusted\nA,INDEX,yes\nNEW,INDEX,yes\n",
                -3,
                0);
    }

    @Test
    void ignoresPricesAfterTheCut() throws IOException {
        assertScenarios("date,A\n2024-01-03,100\n2024-01-04,98\n2024-01-05,98\n2024-01-08,49\n", null, -2, 0);
    }

    @Test
    void differencesThatAreAdjustedForASplitAfterTheCutKeepTheCutsUnits() throws IOException {
        String prices = "date,A\n2024-01-03,51\n2024-01-04,50\n2024-01-05,50\n";
        String laterRow = "2024-01-08,50\n";
        String model = "symbol,price_change,split_adjusted\nA,absolute,";
        for (String history : List.of(prices, prices + laterRow, prices.replace(",50", ",99") + laterRow)) {
            assertIncomplete(history, model, "a split after the cut");
            assertIncomplete(history, model + "yes", "a split after the cut");
        }
        assertScenarios(prices + laterRow, model + "no", -1, 0);
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        assertScenarios("date,A\n2024-01-03,102\n2024-01-04,100\n2024-01-05,100\n" + laterRow, model, -2, 0);

        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, LocalDate.of(2024, 1, 8), 2, 1, false)))
                .withLaterSplitsListed();
        assertScenarios(prices + laterRow, model + "yes", -2, 0);
    }

    @Test
    void splitOnTheCutsDateThatWasBookedAfterItIsNoReturn() throws IOException {
        String prices = "date,A\n2024-01-03,125\n2024-01-04,100\n2024-01-05,50\n";
        assertIncomplete(prices, "a split after the cut");

        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, LocalDate.of(2024, 1, 5), 2, 1, false)))
                .withLaterSplitsListed();
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        assertScenarios(prices, null, -20, 0);
    }

    @Test
    void historyThatEndsBeforeTheCutKeepsTheCutsUnits() throws IOException {
        String prices = "date,A\n2024-01-02,51\n2024-01-03,50\n2024-01-04,50\n";
        String model = "symbol,price_change,split_adjusted\nA,absolute,";

        assertIncomplete(prices, model, "a split after the cut");
        assertScenarios(prices, model + "no", -1, 0);
        assertIncomplete(prices.replace(",5", ",9"), model, "--adjusted-through");
    }

    @Test
    void largeIntradayMoveOfAFutureKeepsItsFigures() throws IOException {
        book.addRow(1, book.addInstrument("OIL", "USD", "1000", 0, "2"), "1", "0");

        assertScenarios(
                "date,A,OIL\n2024-01-02,1,19\n2024-01-03,1,18\n2024-01-04,1,18\n",
                "symbol,price_change\nOIL,absolute\n",
                -1000,
                0);
    }

    @Test
    void differencesOfAShareNeedAStatementWithoutAListOfLaterSplits() throws IOException {
        // Adjusted for a 10-for-9 split.
        String prices = "date,A\n2024-01-02,99\n2024-01-03,90\n2024-01-04,90\n";
        String model = "symbol,price_change\nA,absolute\n";
        assertIncomplete(prices, model, "--adjusted-through");

        LocalDate exDate = LocalDate.of(2024, 1, 8);
        adjustedThrough = exDate;
        assertIncomplete(prices, model, "--splits");

        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, exDate, 10, 9, false)))
                .withLaterSplitsListed();
        assertScenarios(prices, model, -10, 0);
    }

    @Test
    void listOfBookedSplitsDoesNotOverrideAMarkInOtherUnits() throws IOException {
        splits = SplitHistory.EMPTY.withLaterSplitsListed();
        String prices = "date,A\n2024-01-03,51\n2024-01-04,50\n2024-01-05,50\n2024-01-08,50\n";
        String model = "symbol,price_change\nA,absolute\n";
        assertIncomplete(prices, model, "a split after the cut");
        assertScenarios(prices.replace(",5", ",9"), model, -1, 0);
    }

    /** The cut is of January 5, the ex-date of an 8-for-7 split that it lacks. */
    @Test
    void closeThatIsNewerThanTheMarksNeedsTheLaterSplits() throws IOException {
        String prices = "date,A\n2024-01-03,100\n2024-01-04,100\n2024-01-05,87.5\n";
        marksDate = null;
        assertIncomplete(prices, "newer than the marks");
        marksDate = LocalDate.of(2024, 1, 4);
        assertIncomplete(prices, "newer than the marks");

        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, LocalDate.of(2024, 1, 5), 8, 7, false)))
                .withLaterSplitsListed();
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        assertScenarios(prices, null, 0, 0);
    }

    @Test
    void statedAdjustmentDoesNotCoverASplitThatThePricesPrecede() throws IOException {
        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, LocalDate.of(2024, 1, 5), 2, 1)));
        String model = "symbol,price_change,split_adjusted\nA,absolute,yes\n";
        assertIncomplete("date,A\n2024-01-02,204\n2024-01-03,200\n2024-01-04,200\n", model, "--adjusted-through");
        adjustedThrough = MarketDataFiles.LAST_ROW;
        assertScenarios("date,A\n2024-01-02,204\n2024-01-03,200\n2024-01-04,200\n", model, -2, 0);
        adjustedThrough = LocalDate.of(2024, 1, 5);
        assertScenarios("date,A\n2024-01-02,102\n2024-01-03,100\n2024-01-04,100\n", model, -2, 0);
    }

    @Test
    void marksOfProxiedHoldingsDoNotRemoveTheLastClose() throws IOException {
        book.addRow(1, book.addStock("B", "125"), "1", "0");
        book.addRow(1, book.addStock("C", "130"), "1", "0");
        book.addRow(1, book.addStock("D", "135"), "1", "0");
        assertScenarios(
                "date,A,INDEX\n2024-01-02,125,125\n2024-01-03,125,125\n2024-01-04,125,125\n2024-01-05,100,100\n",
                "symbol,proxy\nB,A\nC,INDEX\nD,INDEX\n",
                0,
                -98);
    }

    @Test
    void jumpAfterOneMarkIsNoReturnAlthoughTheOtherMarksAreCurrent() throws IOException {
        for (String symbol : List.of("B", "C")) {
            book.addRow(1, book.addStock(symbol, "10"), "1", "0");
        }
        assertIncomplete(
                "date,A,B,C\n2024-01-03,100,7,7\n2024-01-04,100,7,7\n2024-01-05,50,10,10\n", "a split after the cut");
    }

    @Test
    void cutAtTheCloseUsesThatClose() throws IOException {
        assertScenarios("date,A\n2024-01-02,125\n2024-01-03,125\n2024-01-04,125\n2024-01-05,100.1\n", null, 0, -19.92);
    }

    @Test
    void smallSplitOfARetiredInstrumentNeedsItsColumn() throws IOException {
        List<SplitHistory.Entry> entries = List.of(new SplitHistory.Entry(99, EX_DATE, 21, 20));
        String prices = "date,OLD.N\n2024-01-01,125\n2024-01-02,105\n2024-01-03,100\n";
        String model = "instrument_id,proxy,split_adjusted\n1,OLD.N,no\n";
        for (String symbol : List.of("", "OLD")) {
            splits = new SplitHistory(true, entries, Set.of(), Map.of(99, symbol));
            assertIncomplete(prices, model, "retired instrument 99");
            assertScenarios(prices, model + "99,OLD.N,\n", -16, 0);
            assertScenarios(prices, model + "99,OLD.L,\n", -16, -100.0 / 21);
        }
        assertScenarios(prices, model.replace(",no", ",yes"), -16, -100.0 / 21);
    }

    @Test
    void weekendPricesOfOneHoldingGiveTheOthersNoWrongFigure() throws IOException {
        book.addRow(book.addAccount("crypto"), book.addStock("COIN", "10"), "1", "0");
        RiskReport report = assertIncomplete(
                "date,A,COIN\n2023-12-28,100,10\n2023-12-29,98,10\n2023-12-30,,9\n2024-01-02,98,9\n",
                "no value for 2023-12-30");
        assertThat(report.desks())
                .filteredOn(desk -> desk.figures() != null)
                .singleElement()
                .satisfies(desk -> assertThat(desk.figures().valueAtRisk()).isCloseTo(1, within(1e-9)));
    }

    @Test
    void positionsOfAnEarlierTradeDateKeepTheOldUnits() throws IOException {
        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, EX_DATE, 2, 1)))
                .forTradeDate(EX_DATE.minusDays(1));
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        assertScenarios(UNADJUSTED, "symbol,price_change\nA,absolute\n", -4, 0);
        assertScenarios(UNADJUSTED, null, -2, 0);
        adjustedThrough = EX_DATE;
        assertScenarios(
                "date,A\n2024-01-01,100\n2024-01-02,98\n2024-01-03,98\n", "symbol,price_change\nA,absolute\n", -4, 0);
    }

    @Test
    void historyMayBeAdjustedForOnlyOneOfTwoSplits() throws IOException {
        splits = new SplitHistory(
                true,
                List.of(
                        new SplitHistory.Entry(1, EX_DATE.minusDays(1), 2, 1),
                        new SplitHistory.Entry(1, EX_DATE, 2, 1)));
        adjustedThrough = EX_DATE.minusDays(1);
        assertScenarios(UNADJUSTED, null, -2, 0);
    }

    @Test
    void statedAdjustmentKeepsARealLossOnAnExDate() throws IOException {
        splits = new SplitHistory(
                true,
                List.of(
                        new SplitHistory.Entry(1, EX_DATE.minusDays(1), 11, 10),
                        new SplitHistory.Entry(1, EX_DATE, 11, 10)));
        assertScenarios(
                "date,A\n2024-01-01,100\n2024-01-02,100\n2024-01-03,91\n", "symbol,split_adjusted\nA,yes\n", 0, -9);
    }

    @Test
    void proxyKeepsTheSplitsOfItsRetiredInstrument() throws IOException {
        List<SplitHistory.Entry> entries = List.of(new SplitHistory.Entry(99, EX_DATE, 2, 1));
        adjustedThrough = MarketDataFiles.UNADJUSTED;
        String prices = UNADJUSTED.replace("A", "OLD");
        splits = new SplitHistory(true, entries, Set.of(), Map.of(99, "OLD"));
        assertScenarios(prices, "symbol,proxy\nA,OLD\n", -2, 0);
        assertScenarios(prices.replace("OLD", "OLD.N"), "symbol,proxy\nA,OLD.N\nOLD,OLD.N\n", -2, 0);

        splits = new SplitHistory(true, entries, Set.of(), Map.of(99, ""));
        assertThat(MissingInput.summarizeInputs(
                        computeReport(prices, "symbol,proxy\nA,OLD\n").missingInputs()))
                .contains("retired instrument 99", "split_adjusted");
        assertScenarios(prices, "instrument_id,proxy\n1,OLD\n99,OLD\n", -2, 0);
        assertScenarios(
                "date,INDEX\n2024-01-01,100\n2024-01-02,98\n2024-01-03,98\n",
                "symbol,proxy,split_adjusted\nA,INDEX,yes\n",
                -2,
                0);
    }

    @Test
    void sidecarKeepsLaterSplitsAndThoseOfRetiredInstruments() throws IOException {
        splits = new SplitHistory(
                        true,
                        List.of(
                                new SplitHistory.Entry(1, EX_DATE, 2, 1, false),
                                new SplitHistory.Entry(99, EX_DATE, 3, 2)),
                        Set.of(),
                        Map.of(99, "OLD"))
                .withMarksDate(EX_DATE);
        Path cutFile = directory.resolve("book.cut");
        splits.writeSidecar(book.renderCut(), Files.newOutputStream(SplitHistory.getSidecarFile(cutFile)));
        assertThat(SplitHistory.readSidecar(cutFile, book.renderCut())).isEqualTo(splits);
    }

    @Test
    void checksumIsThatOfThePricesThatWereParsed() throws IOException {
        Path prices = Files.writeString(directory.resolve("prices.csv"), "Closing prices\n" + UNADJUSTED);
        String expectedChecksum = FileChecksums.computeSha256(List.of(prices));
        Path replacement = Files.writeString(directory.resolve("next.csv"), "date,A\n");
        // The notice of the title row is printed while the file is being parsed.
        CsvOptions options = new CsvOptions(
                CsvOptions.DEFAULT.decimalSeparator(),
                CsvOptions.DEFAULT.dateOrder(),
                ColumnMapping.NONE,
                false,
                notice -> assertThat(replacement.toFile().renameTo(prices.toFile()))
                        .isTrue());

        MarketData marketData = new MarketData(new MarketDataFiles(prices, null, null, 2, options));

        assertThat(replacement).doesNotExist();
        assertThat(marketData.getChecksums()).containsEntry("prices", expectedChecksum);
    }

    @Test
    void refusesToGuessAtUnknownOrSmallSplits() throws IOException {
        splits = SplitHistory.UNKNOWN;
        assertIncomplete("date,A\n2024-01-01,100\n2024-01-02,95\n2024-01-03,95\n", "no list of splits");
        splits = new SplitHistory(true, List.of(new SplitHistory.Entry(1, EX_DATE, 101, 100)));
        String prices = "date,A\n2024-01-01,100\n2024-01-02,98\n2024-01-03,98\n";
        assertIncomplete(prices, "101-for-100 split");
        assertScenarios(prices, "symbol,split_adjusted\nA,no\n", -2, 1);
    }

    @Test
    void sidecarBelongsToOneCutAndOmitsRetiredInstruments() throws IOException {
        SplitHistory.Entry live = new SplitHistory.Entry(1, EX_DATE, 2, 1);
        splits = new SplitHistory(true, List.of(live, new SplitHistory.Entry(99, EX_DATE, 3, 2)));
        Path cutFile = directory.resolve("book.cut");
        splits.writeSidecar(book.renderCut(), Files.newOutputStream(SplitHistory.getSidecarFile(cutFile)));
        assertThat(SplitHistory.readSidecar(cutFile, book.renderCut()))
                .isEqualTo(new SplitHistory(true, List.of(live)));
        book.addRow(1, stock, "1", "0");
        assertThat(SplitHistory.readSidecar(cutFile, book.renderCut())).isEqualTo(SplitHistory.UNKNOWN);
    }

    @Test
    void sharedSymbolLeavesOtherAccountsAndDesksTheirFigures() throws IOException {
        book.addRow(book.addAccount("pairs"), book.addStock("B", "1"), "1", "0");
        book.addRow(2, book.addStock("B", "1"), "-1", "0");
        RiskReport report = assertIncomplete(
                "date,A,B\n2024-01-01,100,1\n2024-01-02,98,1\n2024-01-03,98,1\n",
                "several instruments have the symbol B");
        assertThat(report.desks().get(0).figures().valueAtRisk()).isCloseTo(2, within(1e-9));
        assertThat(report.desks().get(1).figures()).isNull();
    }

    @Test
    void exchangeRatesMoveCashAndCountAsItsContribution() throws IOException {
        book.addRow(1, book.addInstrument("FLAT", "GBX", "1", 0, null), "0", "8000");
        book.addRate("GBX", "USD", "0.0125");
        assertIncomplete(UNADJUSTED, "no column GBPUSD");
        String prices = "date,A,GBP/USD\n2024-01-01,1,1.25\n2024-01-02,1,1.2\n2024-01-03,1,1.2\n";
        assertScenarios(prices, null, -4, 0);
        assertThat(computeReport(prices, null).firm().topInstruments())
                .map(RiskFigures.Contributor::name)
                .containsExactly("FLAT");
    }

    @Test
    void openingPositionJoinsTheBaselineInTheUnitsOfItsMarks() {
        EndOfDayProfits profits = new EndOfDayProfits(book.renderCut(), EX_DATE.minusDays(1), "USD");
        profits.addOpening(
                new RowChange(1, 1, BigDecimal.valueOf(30), BigDecimal.valueOf(-400)),
                stock,
                EX_DATE,
                List.of(new SplitHistory.Entry(1, EX_DATE, 3, 1)));
        assertThat(profits.sumProfits(book.renderCut().decodeAccounts())).isEqualByComparingTo("700");
    }

    private void assertScenarios(String prices, String model, double... expected) throws IOException {
        RiskReport report = computeReport(prices, model);
        assertThat(report.missingInputs()).isEmpty();
        assertThat(report.firm().scenarioProfits()).containsExactly(expected, within(1e-9));
    }

    private RiskReport assertIncomplete(String prices, String expectedReason) throws IOException {
        return assertIncomplete(prices, null, expectedReason);
    }

    private RiskReport assertIncomplete(String prices, String model, String expectedReason) throws IOException {
        RiskReport report = computeReport(prices, model);
        assertThat(report.firm()).isNull();
        assertThat(MissingInput.summarizeInputs(report.missingInputs())).contains(expectedReason);
        return report;
    }

    private RiskReport computeReport(String prices, String model) throws IOException {
        MarketDataFiles files = new MarketDataFiles(
                Files.writeString(directory.resolve("prices.csv"), prices),
                model == null ? null : Files.writeString(directory.resolve("model.csv"), model),
                null,
                2,
                CsvOptions.DEFAULT,
                adjustedThrough);
        return RiskCalculator.computeReport(
                book.renderCut(), splits.withMarksDate(marksDate), new MarketData(files), RiskSettings.DEFAULT);
    }
}
