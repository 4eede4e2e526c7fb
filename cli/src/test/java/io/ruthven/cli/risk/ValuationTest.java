package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Values 100 shares, bought at 100 on March 2, around splits, opening positions and ends of day. */
class ValuationTest {
    @TempDir
    Path directory;

    private ClusterFixture cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "cluster"), LocalClusterSettings.DEFAULT.withReplicaCount(1));
        loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n");
        loadCsv("accounts", "account_id,name\n1,alpha\n2,beta\n");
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
    void marksOfAnEarlierDateNeedTheirTime() {
        for (String date : List.of("2026-03-02", "2026-03-02T21:00:00Z", "2026-03-02 16:00", "2-Mar-26")) {
            assertThat(cluster.loadCsv("marks", "date,instrument_id,mark\n" + date + ",1,101\n", "--marks-version=old")
                            .assertExitStatus(2)
                            .err())
                    .contains("--as-of");
        }
        assertThat(cluster.loadCsv(
                                "marks",
                                "instrument_id,mark\n1,101\n",
                                "--marks-version=old",
                                "--as-of=2140-03-02T21:00:00Z")
                        .assertExitStatus(2)
                        .err())
                .contains("in the future");
        loadCsv(
                "marks",
                "date,instrument_id,mark\n2026-03-02,1,101\n",
                "--marks-version=old",
                "--as-of=2026-03-02T21:00:00Z");
    }

    @Test
    @Tag("known-issue")
    void staleHistoryChangesTheStatus() {
        endFirstDate();
        assertThat(getFirmFigure("profit")).isEqualTo("0");

        assertKnownIssue(runReport().get("status").asString(), "incomplete", "ok");
    }

    private static void assertKnownIssue(String actual, String expected, String faultyValue) {
        assertThatThrownBy(() -> assertThat(actual).isEqualTo(expected))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining('"' + faultyValue + '"');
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
        return runReport(options).get("firm").get(name).toString().replace("\"", "");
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
