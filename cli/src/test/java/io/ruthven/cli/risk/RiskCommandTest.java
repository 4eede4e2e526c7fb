package io.ruthven.cli.risk;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.cli.testing.SharedData;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.csv.CsvOptions;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RiskCommandTest {
    private static final String CLOSE_TIME_OPTION = "--as-of=2024-01-31T21:00:00Z";
    private static final String FILL_HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";

    @TempDir
    Path directory;

    @Test
    void matchesTheReferenceFiguresToTheCent() throws IOException {
        Path data = SharedData.getDirectory("sp500-prices");
        Path cutFile = directory.resolve("book.cut");
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            cluster.loadReferenceData(data);
            cluster.runJson("load", "fills", data.resolve("fills.csv"));
            cluster.runJson("cut", "create", "--output", cutFile);
        }
        List<String> lines = Files.readAllLines(data.resolve("expected-var.csv"));
        assertThat(lines).hasSize(31).startsWith("scope,window,confidence,var,es");
        for (String line : lines.subList(1, lines.size())) {
            String[] expected = line.split(",", -1);
            JsonNode report = runCommand(
                            "risk",
                            "var",
                            "--json",
                            "--cut=" + cutFile,
                            "--prices=" + data.resolve("prices.csv"),
                            "--window=" + expected[1],
                            "--confidence=" + expected[2],
                            "--es-confidence=" + expected[2])
                    .assertExitStatus(0)
                    .getJson();
            JsonNode figures = expected[0].equals("firm")
                    ? report.get("firm")
                    : report.get("accounts").get(Integer.parseInt(expected[0]) - 1);
            assertThat(figures.get("var").doubleValue())
                    .as(line)
                    .isCloseTo(Double.parseDouble(expected[3]), within(0.005));
            assertThat(figures.get("es").doubleValue())
                    .as(line)
                    .isCloseTo(Double.parseDouble(expected[4]), within(0.005));
            assertThat(report.at("/accounts/3/profit").stringValue()).isEqualTo("-2418");
        }
    }

    @Test
    void watchReportsChangesThroughFailoverAndRecordsFailures() throws IOException {
        Path output = directory.resolve("reports");
        try (ClusterFixture cluster = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(cluster.getCluster().getConfigFile());
                CutClient cuts = new CutClient(client)) {
            Path prices = cluster.writeCsv("prices", "date,ACME\n2024-01-29,8\n2024-01-30,4\n2024-01-31,5\n");
            MarketDataFiles files = new MarketDataFiles(prices, null, null, 2, CsvOptions.DEFAULT);
            RiskWatcher watcher = new RiskWatcher(
                    client, cuts, files, RiskSettings.DEFAULT, new ReportDirectory(output, 1), Duration.ZERO);
            CutSupplier cutSupplier =
                    () -> cuts.createCut(UUID.randomUUID().toString(), "").join();
            bookFirstDay(cluster, CLOSE_TIME_OPTION);
            assertThat(watcher.runReport(cutSupplier).status()).isEqualTo(RiskRun.Status.LATE);

            cluster.getCluster()
                    .getReplica(cluster.getCluster().waitForLeader())
                    .kill();
            cluster.loadCsv(
                            "marks",
                            "instrument_id,mark\n1,7\n",
                            "--marks-version",
                            "noon",
                            "--as-of=2024-02-01T12:00:00Z")
                    .assertExitStatus(0);
            watcher.runReport(cutSupplier);
            assertThat(output.toFile().list())
                    .as("a report, a cut, its splits and the link")
                    .hasSize(4);

            JsonNode report = JsonMapper.shared().readTree(output.resolve("latest"));
            assertThat(report.at("/firm/profit").stringValue()).isEqualTo("30");
            assertThat(report.at("/desks/0/profit_since_eod").stringValue()).isEqualTo("20");
            assertThat(report.at("/accounts/0/change/var").doubleValue()).isEqualTo(10);
            assertThat(report.at("/sources/0/age_seconds").doubleValue()).isPositive();
            JsonNode offline = runCommand(
                            "risk",
                            "var",
                            "--json",
                            "--window=2",
                            "--prices=" + prices,
                            "--cut=" + output.resolve("cut-" + report.get("position") + ".cut"),
                            "--eod-cut=" + directory.resolve("eod/positions.cut"))
                    .assertExitStatus(0)
                    .getJson();
            assertThat(offline.at("/firm/profit_since_eod").stringValue()).isEqualTo("20");

            cluster.loadCsv("accounts", "account_id,name\n2,migrated\n").assertExitStatus(0);
            cluster.loadCsv(
                            "positions",
                            "account_id,instrument_id,quantity,cash\n2,1,3,-1\n",
                            "--trade-date=2024-02-01")
                    .assertExitStatus(0);
            for (int run = 0; run < 2; run++) {
                assertThat(watcher.runReport(cutSupplier).profitSinceEndOfDay())
                        .as("of an opening position, only the day's price change counts")
                        .isEqualByComparingTo("26");
            }

            cluster.loadCsv(
                            "splits",
                            "trade_date,booking_id,instrument_id,reason,numerator,denominator\n2024-02-02,s,1,split,2,1\n")
                    .assertExitStatus(0);
            assertThat(watcher.runReport(cutSupplier).report().splits().entries())
                    .as("a split since the previous report")
                    .hasSize(1);

            cluster.loadCsv("fills", FILL_HEADER + "2024-02-01,1,b,1,2,1,1\n").assertExitStatus(0);
            CommandResult failed = cluster.runCommand(
                    "risk",
                    "watch",
                    "--prices=" + prices,
                    "--window=2",
                    "--output-directory=" + output,
                    "--interval=10ms",
                    "--count=2");
            assertThat(failed.assertExitStatus(1).out()).hasLineCount(2).contains("INCOMPLETE");
            assertThat(JsonMapper.shared()
                            .readTree(output.resolve("latest"))
                            .get("error")
                            .stringValue())
                    .contains("lacks the mark", "UNMARKED");
        }
    }

    @Test
    void splitOfVersion1GivesNoFigure() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(
                directory,
                LocalClusterSettings.DEFAULT.withReplicaCount(1).withServerSetting("max_state_machine_version", "1"))) {
            Object[] arguments = prepareReportAfterSplit(cluster);
            assertThat(cluster.runCommand(arguments).assertExitStatus(1).err()).contains("no list of splits", "ACME");
        }
    }

    @Test
    void cutWithoutItsSplitsFileUsesTheClusterOrHasNoFigure() throws IOException {
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            Object[] arguments = Stream.concat(
                            Stream.of(prepareReportAfterSplit(cluster, CLOSE_TIME_OPTION)),
                            Stream.of("--adjusted-through=none"))
                    .toArray();
            Files.delete(SplitHistory.getSidecarFile(directory.resolve("book.cut")));

            JsonNode online = cluster.runCommand(arguments).assertExitStatus(0).getJson();
            assertThat(online.at("/firm/var").doubleValue()).as("1% of 50").isCloseTo(0.5, within(1e-9));
            CommandResult offline = runCommand(arguments).assertExitStatus(1);
            assertThat(offline.err()).contains("no list of splits");
            assertThat(offline.getJson().at("/firm/var").isNumber()).isFalse();
        }
    }

    @Test
    void reconcilesByTradeDateAndKeepsTheCashOfRetiredRows() throws IOException {
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            bookFirstDay(cluster);
            cluster.runJson("source", "define", "--source=1", "--from-date=2024-01-31", "--in-date-order");
            cluster.loadCsv(
                            "fills",
                            FILL_HEADER
                                    + "2024-02-01,1,b,1,2,3,1\n2024-02-01,1,c,1,2,-3,2\n2024-02-02,1,night,1,1,7,5\n")
                    .assertExitStatus(0);
            Path extract = directory.resolve("second");
            cluster.runJson("eod", "--trade-date=2024-02-01", "--output-directory", extract);
            Path statement = cluster.writeCsv("statement", "account,symbol,quantity,cash\none,ACME,10,-40\n");
            runCommand("reconcile", "--eod", extract, "--positions", statement).assertExitStatus(0);
            runCommand("reconcile", "--cut", extract.resolve("positions.cut"), "--positions", statement)
                    .assertExitStatus(1);

            cluster.runJson(
                    "eod",
                    "--trade-date=2024-02-02",
                    "--retire-flat-rows",
                    "--output-directory",
                    directory.resolve("third"));
            assertThat(cluster.runJson("positions", "--account=1").get("rows").values())
                    .map(row -> row.get("instrument_id") + " " + row.get("cash").stringValue())
                    .containsExactly("1 -75", Integer.MAX_VALUE + " 3");
        }
    }

    /** Returns the arguments of a report on unadjusted prices across a 5-for-4 split. */
    private Object[] prepareReportAfterSplit(ClusterFixture cluster, String... marksOptions) {
        bookFirstDay(cluster, marksOptions);
        cluster.loadCsv(
                        "splits",
                        "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2024-02-01,s,1,5,4,split\n")
                .assertExitStatus(0);
        Path cutFile = directory.resolve("book.cut");
        cluster.runJson("cut", "create", "--output", cutFile);
        Path prices = cluster.writeCsv("prices", "date,ACME\n2024-01-30,5\n2024-01-31,5\n2024-02-01,3.96\n");
        return new Object[] {"risk", "var", "--json", "--window=2", "--prices=" + prices, "--cut=" + cutFile};
    }

    private void bookFirstDay(ClusterFixture cluster, String... marksOptions) {
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier,quantity_scale\n1,ACME,1,1\n2,UNMARKED,1,0\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name,desk\n1,one,equities\n").assertExitStatus(0);
        cluster.loadCsv(
                        "marks",
                        "instrument_id,mark\n1,5\n",
                        Stream.concat(Stream.of("--marks-version=close"), Stream.of(marksOptions))
                                .toArray())
                .assertExitStatus(0);
        cluster.loadCsv("fills", FILL_HEADER + "2024-01-31,1,a,1,1,10,4\n").assertExitStatus(0);
        cluster.runJson("eod", "--trade-date", "2024-01-31", "--output-directory", directory.resolve("eod"));
    }
}
