package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.wire.Query;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Values 100 shares, bought at 100 on March 2, around splits, opening positions and ends of day. */
class ValuationTest {
    private static final String SPLITS_HEADER = "trade_date,instrument_id,numerator,denominator";

    @TempDir
    Path directory;

    private ClusterFixture cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "cluster"), LocalClusterSettings.DEFAULT.withReplicaCount(1));
        loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n");
        loadCsv("accounts", "account_id,name\n1,alpha\n2,beta\n");
        cluster.runJson("source", "define", "--source=1", "--from-date=2026-03-02", "--in-date-order");
        loadFill("2026-03-02", "first");
        Files.writeString(
                directory.resolve("prices.csv"), "date,ACME\n2026-02-25,100\n2026-02-26,99\n2026-02-27,100\n");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void openingOnAnExDateIsNoProfit() {
        endFirstDate();
        loadSplit("2026-03-03", 2);
        loadOpening();

        assertThat(getFirmFigure("profit_since_eod", "--eod=" + directory.resolve("eod")))
                .isEqualTo("0");
    }

    @Test
    void reversedOpeningIsNoProfitAfterALateSplit() {
        loadOpening();
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=close", "--as-of=2026-03-03T21:00:00Z");
        loadCsv(
                "reversals",
                "trade_date,booking_id,original_booking_id,original_trade_date,reason\n2026-03-04,R1,opening:2:1,2026-03-03,error\n");
        loadSplit("2026-03-03", 2);
        runEndOfDay("2026-03-03").assertExitStatus(0);

        assertThat(getFirmFigure("profit_since_eod", "--eod=" + directory.resolve("eod")))
                .isEqualTo("0");
    }

    @Test
    void lateOpeningOfADateWithoutFillsIsNoProfit() throws IOException {
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close");
        runEndOfDay("2026-03-03", "--confirm").assertExitStatus(0);
        loadOpening();
        loadFill("2026-03-04", "next");

        assertThat(getRestatedProfit("2026-03-04")).isEqualTo("0");
    }

    @Test
    void crashOfAShareKeepsItsFiguresIfTheClusterHasNoLaterSplit() {
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=crash");
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change\nACME,absolute\n");

        assertThat(getFirmFigure("profit", model)).isEqualTo("-5000");
        cluster.runJson(
                "risk",
                "watch",
                model,
                "--window=2",
                "--count=1",
                "--prices=" + directory.resolve("prices.csv"),
                "--output-directory=" + directory.resolve("reports"));
    }

    @Test
    void extractOfAnotherClusterKeepsItsMarksVersion() throws IOException {
        endFirstDate();
        stopCluster();
        startCluster();
        loadCsv("marks", "instrument_id,mark\n1,150\n", "--marks-version=later");

        assertThat(runEndOfDay("2026-03-02", "--restate").assertExitStatus(1).err())
                .contains("'close'", "--marks-version");
        endFirstDate();
        assertThat(directory.resolve("eod/manifest.json")).content().contains("\"marks_version\":\"close\"");
    }

    @Test
    void releasedClientIsToldNotToInvertARoundedMark() {
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            LongSupplier answer = () -> new ByteReader(
                            client.query(Query.Table.ACTIVATION_POSITION).join().value())
                    .readVarLong();
            loadSplit("2026-03-03", 2);
            assertThat(answer.getAsLong())
                    .isLessThan(client.listSplits().join().value().get(0).position());
            loadSplit("2026-03-04", 3);
            assertThat(answer.getAsLong())
                    .isEqualTo(client.listSplits().join().value().get(1).position());
        }
    }

    @Test
    void oldCloseReplacesNoLaterMarks() {
        endFirstDate();
        loadCsv("marks", "instrument_id,mark\n1,90\n", "--marks-version=intraday", "--as-of=now");

        assertThat(cluster.loadCsv("marks", "instrument_id,mark\n1,101\n", "--marks-version=corrected")
                        .assertExitStatus(2)
                        .err())
                .contains("--as-of");
        loadCsv("marks", "instrument_id,mark,date\n1,101,2026-03-02\n", "--marks-version=corrected");
        loadCsv("marks", "instrument_id,mark\n1,90\n", "--marks-version=intraday");
        assertThat(getFirmFigure("profit")).isEqualTo("-1000");
    }

    @Test
    void oldMarksChangeTheStatusAlsoWithoutTheCluster() throws IOException {
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=old", "--as-of=2026-02-20T21:00:00Z");
        assertThat(getFirmFigure("profit")).isEqualTo("0");
        assertThat(runReport().toString()).contains("\"status\":\"stale\"", "\"marks_date\":\"2026-02-20\"");

        stopCluster();
        startCluster();
        assertThat(runReport().get("status").asString()).isEqualTo("stale");
    }

    @Test
    void splitBetweenARowsDateAndItsVersionsDateRemovesTheMark() {
        loadCsv(
                "marks",
                "instrument_id,mark,date\n1,100,2026-03-02\n",
                "--marks-version=last",
                "--as-of=2026-03-03T10:00:00Z");
        loadSplit("2026-03-03", 4);

        assertThat(getFirmFigure("profit")).isEqualTo("null");
        assertThat(runReport().get("missing").toString()).contains("ACME", "mark");

        loadCsv(
                "marks",
                "instrument_id,mark,date\n1,25,2026-03-03\n",
                "--marks-version=next",
                "--as-of=2026-03-04T10:00:00Z");
        loadSplit("2026-03-05", 5);
        assertThat(getFirmFigure("profit")).isEqualTo("0");
    }

    @Test
    void rowInUtcHasTheDateOfTheMarketsOffset() {
        loadCsv(
                "marks",
                "instrument_id,mark,timestamp\n1,100,2026-03-03T01:00:00Z\n",
                "--marks-version=close",
                "--as-of=2026-03-02T20:00:00-05:00");
        loadSplit("2026-03-03", 2);

        assertThat(getFirmFigure("profit")).isEqualTo("0");
    }

    @Test
    void rowAtMidnightInUtcKeepsItsDate() {
        loadCsv(
                "marks",
                "instrument_id,mark,date\n1,50,2026-03-03 00:00:00+00:00\n",
                "--marks-version=close",
                "--as-of=2026-03-03T16:00:00-05:00");
        loadSplit("2026-03-03", 2);

        assertThat(getFirmFigure("profit")).isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource({"20:00, 0", "22:30, null", "16:00, null"})
    void midnightInUtcThatEndsTheVersionsDateIsATimeOnlyIfItEqualsTheAsOfTime(String time, String expectedProfit) {
        loadCsv(
                "marks",
                "instrument_id,mark,timestamp\n1,100,2026-03-03T00:00:00Z\n",
                "--marks-version=close",
                "--as-of=2026-03-02T" + time + ":00-04:00");
        loadSplit("2026-03-03", 2);

        assertThat(getFirmFigure("profit")).isEqualTo(expectedProfit);
    }

    @Test
    void midnightAmongOtherTimesInUtcIsATime() {
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,OIL,1\n");
        String marks = "instrument_id,mark,timestamp\n1,100,2026-03-03T00:00:00Z\n2,7,2026-03-03T12:59:00Z\n";
        String asOf = "--as-of=2026-03-03T09:00:00-04:00";
        loadCsv("marks", marks, "--marks-version=before", asOf);
        loadSplit("2026-03-03", 2);

        assertThat(getFirmFigure("profit")).isEqualTo("null");
        assertThat(cluster.loadCsv("marks", marks, "--marks-version=after", asOf)
                        .assertExitStatus(2)
                        .err())
                .contains("line 2", "the row has the date 2026-03-02");
    }

    @Test
    void reportWithoutTheCutsClusterKeepsItsFiguresAfterACrashIfTheSplitsFileCoversLaterSplits() throws IOException {
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=crash");
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change\nACME,absolute\n");
        String earlierSplits = "--splits=" + cluster.writeCsv("earlier", SPLITS_HEADER + "\n");
        String allSplits = "--splits=" + cluster.writeCsv("all", SPLITS_HEADER + ",cut_status\n");

        assertThat(getFirmFigure("profit", model, earlierSplits)).isEqualTo("-5000");
        stopCluster();
        startCluster();
        assertThat(runReport(model, allSplits).at("/firm/var").asDouble()).isEqualTo(100);
        assertThat(runReport(model, earlierSplits).toString()).contains("\"incomplete\"", "cut_status");
    }

    @Test
    void splitsFileHidesNoSplitThatIsBookedAfterTheCut() throws IOException {
        String model = createCutBeforeAdjustedPrices();
        String earlierSplits = "--splits=" + cluster.writeCsv("earlier", SPLITS_HEADER + "\n");
        String allSplits =
                "--splits=" + cluster.writeCsv("all", SPLITS_HEADER + ",cut_status\n2026-03-03,1,11,10,later\n");
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,OIL,1\n");
        loadStockDividend(2);
        assertThat(runReport(model, earlierSplits).get("status").asString()).isEqualTo("ok");

        loadStockDividend(1);

        assertThat(runReport(model, earlierSplits).toString()).contains("\"incomplete\"", "--adjusted-through");
        for (String splits : List.of(earlierSplits, allSplits)) {
            assertThat(runReport(model, splits, "--adjusted-through=2026-03-03")
                            .at("/firm/var")
                            .doubleValue())
                    .isCloseTo(1100, within(1e-9));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredClusterListsTheSplitsAfterAnEarlierCut(boolean isCutAfterBackup) throws IOException {
        String model = createCutBeforeAdjustedPrices();
        cluster.runJson("backup", "--output-directory", directory.resolve("backup"));
        if (isCutAfterBackup) {
            IntStream.range(0, 10).forEach(index -> loadFill("2026-03-02", "lost-" + index));
            cluster.runJson("cut", "create", "--output", directory.resolve("book.cut"));
        }
        cluster.restoreBackup(directory.resolve("backup"));
        assertThat(runReport(model).get("status").asString()).isEqualTo("ok");

        loadStockDividend(1);

        assertThat(runReport(model).toString()).contains("\"incomplete\"", "11-for-10 split");
    }

    @Test
    void restoredClusterSuppliesTheOpeningsOfACutOnlyIfItHasThatHistory() throws IOException {
        endFirstDate();
        cluster.runJson("backup", "--output-directory", directory.resolve("before"));
        loadOpening();
        String option = "--eod=" + directory.resolve("eod");
        assertThat(getFirmFigure("profit_since_eod", option)).isEqualTo("0");
        cluster.runJson("backup", "--output-directory", directory.resolve("after"));

        cluster.restoreBackup(directory.resolve("after"));
        assertThat(runReport(option).at("/firm/profit_since_eod").asString()).isEqualTo("0");
        cluster.restoreBackup(directory.resolve("before"));
        assertThat(runReport(option).toString()).contains("not a cut of the configured cluster");
    }

    @Test
    void bookingsDecideWhichSplitsOfAFileTheCutHas() {
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close", "--as-of=2026-03-02T21:00:00Z");
        cluster.runJson("cut", "create", "--output", directory.resolve("book.cut"));
        loadSplit("2026-03-03", 2);
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change,split_adjusted\nACME,absolute,no\n");
        String currentSplits = "--splits=" + cluster.writeCsv("current", SPLITS_HEADER + "\n2026-03-03,1,2,1\n");
        assertThat(runReport(model, currentSplits).at("/firm/var").doubleValue())
                .isEqualTo(100);

        for (String rows : List.of("", "2026-03-03,1,2,1,", "2026-03-02,1,2,1,applied")) {
            String splits = "--splits=" + cluster.writeCsv("splits", SPLITS_HEADER + ",cut_status\n" + rows + "\n");
            assertThat(Double.parseDouble(getFirmFigure("var", model, splits)))
                    .as(rows)
                    .isEqualTo(100);
        }
        String otherDate = "--splits=" + cluster.writeCsv("splits", SPLITS_HEADER + "\n2026-03-02,1,2,1\n");
        assertThat(runReport(model, otherDate).toString())
                .as("a correction or a second split")
                .contains("\"incomplete\"", "cut_status");
    }

    @Test
    void splitThatIsBookedAgainAfterTheCutCountsOnce() {
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close", "--as-of=2026-02-27T21:00:00Z");
        loadSplit("2026-03-04", 2);
        cluster.runJson("cut", "create", "--output", directory.resolve("book.cut"));
        loadCsv("reversals", "trade_date,booking_id,original_booking_id,reason\n2026-03-04,R1,S2,date\n");
        loadSplit("2026-03-03", 2);
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change\nACME,absolute\n");
        String adjusted = "--adjusted-through=2026-03-04";

        assertThat(runReport(model, adjusted).toString()).contains("\"incomplete\"", "cut_status");
        String splits =
                "--splits=" + cluster.writeCsv("splits", SPLITS_HEADER + ",cut_status\n2026-03-03,1,2,1,applied\n");
        assertThat(runReport(model, adjusted, splits).at("/firm/var").doubleValue())
                .isEqualTo(200);
    }

    @Test
    void timestampInAnotherSpellingKeepsItsDate() {
        loadSplit("2026-03-03", 2);
        for (String time : List.of(
                "20260302-19:59:00",
                "2026/03/02 16:00:00",
                "02-Mar-2026 16:00",
                "Mar 2, 2026, 4:00 PM",
                "2026-03-03 01:00:00 UTC")) {
            assertThat(loadMorningMark(time).assertExitStatus(2).err()).contains("the row has the date 2026-03-02");
        }
        for (String time :
                List.of("20260303-07:59:00", " 2026-03-03 12:00:00.123 GMT", "07:59:00", "07:59-05:00", "T07:59")) {
            loadMorningMark(time).assertExitStatus(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"03/02/2026", "1772485200", "2026-03-02  16:00", "2026-03-02 at 16:00"})
    void oldMarkDoesNotValueTheNewUnitsHoweverItsDateIsWritten(String time) {
        loadSplit("2026-03-03", 2);
        assertThat(loadMorningMark(time).assertExitStatus(2).err()).contains("line 2");
    }

    @Test
    void retirementHidesNoSplitThatIsBookedAfterTheCut() throws IOException {
        String model = createCutBeforeAdjustedPrices();
        loadStockDividend(1);
        loadCsv("expiries", "trade_date,booking_id,instrument_id,settlement_price,reason\n2026-03-04,E,1,100,merger\n");
        runEndOfDay("2026-03-05", "--confirm").assertExitStatus(0);

        assertThat(runReport(model).toString()).contains("\"incomplete\"", "11-for-10 split");
    }

    @Test
    void openingOfADateThatClosesAfterTheCutIsNoProfit() {
        loadFill("2026-03-03", "next");
        loadFill("2026-03-02", "late");
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close");
        runEndOfDay("2026-03-03").assertExitStatus(0);
        loadCsv("positions", "account_id,instrument_id,quantity,cash\n2,1,100,-6000\n", "--trade-date=2026-03-02");
        runEndOfDay("2026-03-03", "--finished-sources=1").assertExitStatus(0);

        assertThat(getFirmFigure("profit_since_eod", "--eod=" + directory.resolve("eod")))
                .isEqualTo("0");
    }

    @Test
    void lateOpeningIsNoProfitOfTheNextDatesRestatedCut() throws IOException {
        endFirstDate();
        loadCsv("positions", "account_id,instrument_id,quantity,cash\n2,1,100,-6000\n", "--trade-date=2026-03-02");
        loadFill("2026-03-03", "next");

        assertThat(getRestatedProfit("2026-03-03")).isEqualTo("0");
    }

    @Test
    void baselineIsNotReadFromAnotherCluster() throws IOException {
        endFirstDate();
        loadOpening();
        String option = "--eod=" + directory.resolve("eod");
        assertThat(getFirmFigure("profit_since_eod", option)).isEqualTo("0");
        stopCluster();
        startCluster();
        for (int index = 0; index < 30; index++) {
            loadFill("2026-03-03", "other-" + index);
        }

        JsonNode report = runReport(option);

        assertThat(report.at("/firm/profit_since_eod").isNull()).isTrue();
        assertThat(report.toString()).contains("not a cut of the configured cluster");
    }

    @Test
    void restatementRefusesAnEditedArchive() throws IOException {
        loadFill("2026-03-03", "next");
        runEndOfDay("2026-03-03").assertExitStatus(0);
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("eod/fills-2026-03-02.csv.gz"))).close();

        assertThat(runEndOfDay("2026-03-03", "--restate").assertExitStatus(1).err())
                .contains("does not match its checksum");
    }

    @Test
    void inexactSplitKeepsTheProfit() {
        endFirstDate();
        loadSplit("2026-03-03", 3);

        assertThat(getFirmFigure("profit")).as("300 x 33.3333333333 - 10,000").isEqualTo("-0.00000001");
    }

    @Test
    void undatedMarksPrecedeAFutureExDate() {
        loadSplit(LocalDate.now(ZoneOffset.UTC).plusDays(2).toString(), 4);
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close");

        assertThat(getFirmFigure("profit")).isEqualTo("0");
    }

    @Test
    void rebookedSplitKeepsUndatedMarks() {
        loadSplit("2026-03-03", 4);
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=intraday");
        loadCsv("reversals", "trade_date,booking_id,original_booking_id,reason\n2026-03-03,R1,S4,ratio\n");
        loadSplit("2026-03-03", 2);

        assertThat(getFirmFigure("profit")).isEqualTo("0");
    }

    @Test
    void eveningSplitKeepsTheExactCloseByTradeDate() {
        loadSplit("2026-03-03", 3);
        endFirstDate();
        loadCsv("marks", "instrument_id,mark\n1,34\n", "--marks-version=open", "--as-of=2026-03-03T15:00:00Z");
        assertThat(directory.resolve("eod/trade-date-positions.csv")).content().contains(",100,-10000,100,0,");
        assertThat(getFirmFigure("profit_since_eod", "--eod=" + directory.resolve("eod")))
                .isEqualTo("200");
    }

    @Test
    void marksOfAnEarlierDateHaveThatDate() {
        loadSplit("2026-03-03", 2);
        for (String date : List.of("2026-03-02", "2026-03-02T21:00:00Z", "2026-03-02 16:00", "2-Mar-26")) {
            loadCsv("marks", "date,instrument_id,mark\n" + date + ",1,100\n", "--marks-version=" + date.length());
            assertThat(getFirmFigure("profit")).isEqualTo("0");
        }
        assertThat(cluster.loadCsv(
                                "marks",
                                "instrument_id,mark\n1,101\n",
                                "--marks-version=old",
                                "--as-of=2140-03-02T21:00:00Z")
                        .assertExitStatus(2)
                        .err())
                .contains("in the future");
    }

    @ParameterizedTest
    @ValueSource(strings = {"relative", "absolute"})
    void smallSplitThatIsBookedAfterTheCutIsNoPriceMove(String priceChange) throws IOException {
        loadFill("2026-03-03", "night");
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close", "--as-of=2026-03-02T21:00:00Z");
        Files.writeString(
                directory.resolve("prices.csv"),
                "date,ACME\n2026-02-26,80\n2026-02-27,80\n"
                        + (priceChange.equals("relative")
                                ? "2026-03-02,100\n2026-03-03,95.24\n"
                                : "2026-03-02,95.24\n"));
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change\nACME," + priceChange + "\n");
        assertThat(getFirmFigure("profit", model)).isEqualTo("0");

        loadCsv(
                "splits",
                "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,S,1,21,20,dividend\n");

        assertThat(runReport(model).toString()).contains("\"incomplete\"", "21-for-20 split");
    }

    @Test
    void staleHistoryChangesTheStatus() {
        endFirstDate();
        assertThat(getFirmFigure("profit")).isEqualTo("0");
        assertThat(runReport().get("status").asString()).isEqualTo("ok");
        loadFill("2026-03-09", "next-week");
        assertThat(getFirmFigure("profit")).isEqualTo("0");
        assertThat(runReport().get("status").asString()).isEqualTo("stale");
    }

    @Test
    void positionsByTradeDateTakeNoLaterSplit() throws IOException {
        loadSplit("2026-03-03", 4);
        endFirstDate();
        String model = "--model=" + cluster.writeCsv("model", "symbol,price_change,split_adjusted\nACME,absolute,no\n");
        Files.copy(directory.resolve("eod/trade-date-positions.cut"), directory.resolve("book.cut"));
        Path sidecar = Files.copy(
                directory.resolve("eod/trade-date-positions.cut.splits.csv"), directory.resolve("book.cut.splits.csv"));
        assertThat(runReport(model).at("/firm/var").doubleValue()).isEqualTo(100);
        Files.delete(sidecar);
        assertThat(runReport(model).at("/firm/var").doubleValue())
                .as("with the cluster's splits")
                .isEqualTo(100);
    }

    @Test
    void reversalOfABookingOfAClosedDateCountsUnlessItIsAnOpening() {
        loadCsv(
                "adjustments",
                "trade_date,booking_id,account_id,instrument_id,quantity,cash,reason\n2026-03-02,fee,1,1,0,-7,fee\n");
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            FillId id = FillId.ofBackOffice(LocalDate.of(2026, 3, 2), "opening");
            client.submit(new OpeningPosition(id, 2, 1, BigDecimal.TEN, BigDecimal.ZERO, "migration"))
                    .join();
        }
        loadFill("2026-03-03", "next");
        loadCsv(
                "reversals",
                "trade_date,booking_id,original_booking_id,original_trade_date,reason\n2026-03-04,R1,fee,2026-03-02,error\n2026-03-04,R2,opening,2026-03-02,error\n");
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close");
        runEndOfDay("2026-03-03").assertExitStatus(0);
        assertThat(getFirmFigure("profit_since_eod", "--eod=" + directory.resolve("eod")))
                .isEqualTo("7");
    }

    @Test
    void retirementStopsNeitherReportsNorMarks() {
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,OIL,1\n3,GAS,1\n");
        loadCsv(
                "expiries",
                "trade_date,booking_id,instrument_id,settlement_price,reason\n2026-03-02,E2,2,1,expiry\n2026-03-02,E3,3,1,expiry\n");
        loadFill("2026-03-03", "next");
        runEndOfDay("2026-03-03").assertExitStatus(0);
        String model = "--model="
                + cluster.writeCsv("model", "instrument_id,symbol,price_change\n,OIL,absolute\n3,,absolute\n");

        loadCsv("marks", "instrument_id,mark\nACME,100\nOIL,1\n3,1\n", "--marks-version=close");
        assertThat(getFirmFigure("profit", model)).isEqualTo("0");
        assertThat(runReport(model).get("retired_overrides").toString()).isEqualTo("[\"3\",\"OIL\"]");
        cluster.runJson(
                "risk",
                "watch",
                model,
                "--window=2",
                "--count=1",
                "--prices=" + directory.resolve("prices.csv"),
                "--output-directory=" + directory.resolve("reports"));

        cluster.loadCsv("marks", "symbol,mark\nACME,100\nOLI,1\n", "--marks-version=typo")
                .assertExitStatus(2);
        assertThat(runReport("--model=" + cluster.writeCsv("typo", "symbol,price_change\nOLI,absolute\n"))
                        .get("error")
                        .asString())
                .contains("OLI");
    }

    @Test
    void symbolStaysRetiredAfterManyEndsOfDay() {
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,OIL,1\n");
        loadCsv("expiries", "trade_date,booking_id,instrument_id,settlement_price,reason\n2026-03-02,E2,2,1,expiry\n");
        runEndOfDay("2026-03-03", "--confirm").assertExitStatus(0);
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            for (int day = 4; day < 16; day++) {
                assertThat(client.submit(new PinEndOfDay(
                                        LocalDate.of(2026, 3, day),
                                        "eod-" + day,
                                        "",
                                        CreateCut.FORMAT_VERSION,
                                        false,
                                        true))
                                .join()
                                .isSuccess())
                        .isTrue();
            }
        }

        loadCsv("marks", "symbol,mark\nACME,100\nOIL,1\n", "--marks-version=close");
        assertThat(getFirmFigure(
                        "profit", "--model=" + cluster.writeCsv("model", "symbol,price_change\nOIL,absolute\n")))
                .isEqualTo("0");
    }

    @Test
    void retiredProxyKeepsItsSplits() throws IOException {
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,NEW,1\n");
        loadSplit("2026-03-03", 2);
        loadCsv(
                "expiries",
                "trade_date,booking_id,instrument_id,settlement_price,deliver_instrument_id,deliver_quantity,deliver_price,reason\n2026-03-04,E1,1,50,2,1,50,merger\n");
        loadCsv("marks", "instrument_id,mark\n2,50\n", "--marks-version=close", "--as-of=2026-03-04T21:00:00Z");
        Files.writeString(
                directory.resolve("prices.csv"), "date,ACME\n2026-02-27,100\n2026-03-02,99\n2026-03-03,49.5\n");
        runEndOfDay("2026-03-05", "--confirm").assertExitStatus(0);
        String figure = getFirmFigure(
                "var", "--model=" + cluster.writeCsv("model", "symbol,proxy\nNEW,ACME\n"), "--adjusted-through=none");

        assertThat(Double.parseDouble(figure)).isCloseTo(100, within(1e-9));
    }

    @Test
    void marksLoaderRefusesAnUnusedColumnOption() {
        cluster.loadCsv("marks", "symbol,price,close\nACME,1,2\n", "--marks-version=close", "--column=close=close")
                .assertExitStatus(2);
        loadCsv(
                "marks",
                "symbol,price,close\nACME,1,2\n",
                "--marks-version=close",
                "--column=mark=close",
                "--column=rate=fx",
                "--exchange-rates=" + cluster.writeCsv("rates", "from,to,fx\nEUR,USD,1.1\n"));
    }

    /** Ends and restates {@code date}, and returns the day's profit of the restated cut. */
    private String getRestatedProfit(String date) throws IOException {
        String nextOption = "--output-directory=" + directory.resolve("next");
        cluster.runJson("eod", "--trade-date=" + date, nextOption);
        cluster.runJson("eod", "--trade-date=" + date, nextOption, "--restate");
        Files.copy(directory.resolve("next/positions.cut"), directory.resolve("book.cut"));
        return runReport("--eod=" + directory.resolve("eod"))
                .at("/firm/profit_since_eod")
                .asString();
    }

    /** Writes prices that are adjusted for {@link #loadStockDividend}, and returns the option for absolute price changes. */
    private String createCutBeforeAdjustedPrices() throws IOException {
        loadCsv("marks", "instrument_id,mark\n1,110\n", "--marks-version=close");
        cluster.runJson("cut", "create", "--output", directory.resolve("book.cut"));
        Files.writeString(
                directory.resolve("prices.csv"), "date,ACME\n2026-02-26,110\n2026-02-27,100\n2026-03-02,100\n");
        return "--model=" + cluster.writeCsv("model", "symbol,price_change,split_adjusted\nACME,absolute,yes\n");
    }

    private CommandResult loadMorningMark(String time) {
        return cluster.loadCsv(
                "marks",
                "instrument_id,mark,timestamp\n1,100,\"" + time + "\"\n",
                "--marks-version=last",
                "--as-of=2026-03-03T08:00:00-05:00");
    }

    private void loadStockDividend(int instrumentId) {
        loadCsv(
                "splits",
                SPLITS_HEADER
                        + ",booking_id,reason\n2026-03-03,%d,11,10,S%d,dividend\n"
                                .formatted(instrumentId, instrumentId));
    }

    private void endFirstDate() {
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close", "--as-of=2026-03-02T21:00:00Z");
        runEndOfDay("2026-03-02").assertExitStatus(0);
    }

    private CommandResult runEndOfDay(String date, String... options) {
        return runCommand(options, "eod", "--trade-date=" + date, "--output-directory=" + directory.resolve("eod"));
    }

    /** Reports on a new cut. */
    private String getFirmFigure(String name, String... options) {
        cluster.runJson("cut", "create", "--output", directory.resolve("book.cut"));
        return String.valueOf(runReport(options).get("firm").get(name)).replace("\"", "");
    }

    private JsonNode runReport(String... options) {
        return runCommand(
                        options,
                        "risk",
                        "var",
                        "--window=2",
                        "--cut=" + directory.resolve("book.cut"),
                        "--prices=" + directory.resolve("prices.csv"),
                        "--json")
                .getJson();
    }

    private CommandResult runCommand(String[] options, String... arguments) {
        return cluster.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of(options)).toArray());
    }

    private void loadFill(String date, String id) {
        loadCsv(
                "fills",
                "trade_date,source,fill_id,account_id,instrument_id,side,quantity,price\n" + date + ",1," + id
                        + ",1,1,buy,100,100\n");
    }

    private void loadSplit(String exDate, int numerator) {
        loadCsv(
                "splits",
                "trade_date,booking_id,instrument_id,numerator,denominator,reason\n%s,S%d,1,%d,1,ratio\n"
                        .formatted(exDate, numerator, numerator));
    }

    private void loadOpening() {
        loadCsv("positions", "account_id,instrument_id,quantity,cash\n2,1,1000,-80000\n", "--trade-date=2026-03-03");
    }

    private void loadCsv(String kind, String contents, Object... options) {
        cluster.loadCsv(kind, contents, options).assertExitStatus(0);
    }
}
