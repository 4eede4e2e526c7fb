package io.ruthven.cli.risk;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Compares the reports of workers on a sharded cluster, after an end of day, with the report on the whole cut. */
class SlicedRiskTest {
    private static final int ACCOUNT_COUNT = 40;

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;
    private static Path prices;
    private static int fillBatchCount;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(
                directory,
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withShardCount(3)
                        .withSliceCount(4));
        loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n2,OIL,1000\n");
        loadCsv("accounts", formatRows("account_id,name,desk", id -> id + ",=A" + id + "," + "d".repeat(id % 3)));
        loadCsv(
                "marks",
                "instrument_id,mark\n1,50\n2,75.85\n",
                "--marks-version=close",
                "--as-of=2024-01-31T21:00:00Z");
        loadFills("2024-01-31");
        cluster.runJson("eod", "--trade-date=2024-01-31", "--output-directory", directory.resolve("eod"));
        loadFills("2024-02-01");
        // Each account gets an opening position in the instrument that it does not trade.
        loadCsv(
                "positions",
                formatRows("account_id,instrument_id,quantity,cash", id -> id + "," + (2 - id % 2) + ",3,-7"),
                "--trade-date=2024-02-01");
        prices = cluster.writeCsv(
                "prices", "date,ACME,OIL\n2024-01-29,52,76.8\n2024-01-30,49,77.8\n2024-01-31,50,75.85\n");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void combinedReportEqualsThatOfTheWholeCut() throws IOException {
        Path wholeCut = directory.resolve("whole.cut");
        Path partCut = directory.resolve("part.cut");
        Path vectors = directory.resolve("vectors");
        cluster.runJson("cut", "create", "--request-id=run", "--output", wholeCut);
        cluster.runJson("cut", "create", "--request-id=run", "--slices=1-3", "--output", partCut);
        JsonNode whole = runVar(wholeCut, "--accounts-output", directory.resolve("whole.csv"))
                .assertExitStatus(0)
                .getJson();

        runVar(partCut, "--vectors-output", vectors.resolve("b.risk"), "--accounts-output", directory.resolve("b.csv"))
                .assertExitStatus(0);
        assertThat(runCommand("risk", "combine", vectors).assertExitStatus(1).err())
                .contains("slices 0-0", "missing");
        runVar(
                        wholeCut,
                        "--slices=0",
                        "--vectors-output",
                        vectors.resolve("a.risk"),
                        "--accounts-output",
                        directory.resolve("a.csv"))
                .assertExitStatus(0);

        JsonNode combined = CommandResult.runJson("risk", "combine", "--json", vectors);
        assertThat(selectCommonFields(combined)).isEqualTo(selectCommonFields(whole));
        assertThat(combined.at("/firm/profit_since_eod").isString()).isTrue();
        assertThat(combined.get("row_count").asInt()).isEqualTo(2 * ACCOUNT_COUNT);
        assertThat(runCommand("risk", "combine", vectors).out()).contains("desks by value at risk");
        List<String> accounts = readAccounts(directory.resolve("whole.csv"));
        assertThat(readAccounts(directory.resolve("a.csv"), directory.resolve("b.csv")))
                .containsExactlyInAnyOrderElementsOf(accounts);
        JsonNode first = whole.at("/accounts/0");
        assertThat(accounts.get(0))
                .startsWith(String.join(
                        ",",
                        "1,'=A1,d",
                        first.get("profit").asString(),
                        first.get("profit_since_eod").asString(),
                        first.get("gross_exposure").asString(),
                        first.get("net_exposure").asString(),
                        first.get("var").toString(),
                        first.get("es").toString()));

        assertThat(runVar(partCut).assertExitStatus(2).err()).contains("only slices 1-3 of 4", "--vectors-output");
        assertThat(runVar(partCut, "--slices=0-1", "--vectors-output", directory.resolve("refused"))
                        .assertExitStatus(2)
                        .err())
                .contains("only slices 1-3 of 4");
        assertThat(runCommand("risk", "combine", prices).assertExitStatus(1).err())
                .contains(prices + ": not a file of risk vectors");
    }

    @Test
    void workersOfOneDirectoryPublishEachRunOnce() throws IOException {
        Path output = directory.resolve("reports");
        try (RuthvenClient client = RuthvenClient.connect(cluster.getCluster().getConfigFile());
                SliceWatcher first = createWatcher(client, "0-2", output);
                SliceWatcher second = createWatcher(client, "3", output)) {
            for (int run = 1; run <= 3; run++) {
                loadFills("2024-02-01");
                Instant startTime = Instant.ofEpochSecond(run);
                SliceWatcher.SliceRun firstRun = first.runReport(startTime);
                assertThat(firstRun.ownRun().error()).isNull();
                assertThat(firstRun.combinedRun()).isNull();
                loadFills("2024-02-01");
                assertThat(second.runReport(startTime).combinedRun().error()).isNull();

                JsonNode latest = JsonMapper.shared().readTree(output.resolve("latest"));
                Path cutFile = directory.resolve("watched.cut");
                cluster.runJson("cut", "get", latest.get("position"), "--output", cutFile);
                assertThat(selectCommonFields(latest))
                        .isEqualTo(selectCommonFields(runVar(cutFile).getJson()));
            }
        }
        assertThat(output.toFile().list())
                .containsExactlyInAnyOrder("latest", "report-19700101T000003.000Z.json", "slices-19700101T000003.000Z");
    }

    @Test
    void watchTakesAnySetOfSlices() throws IOException {
        Path output = directory.resolve("one-process");
        List<Object> arguments = new ArrayList<>(List.of(
                "risk",
                "watch",
                "--window=2",
                "--prices",
                prices,
                "--output-directory",
                output,
                "--interval=1h",
                "--count=1"));
        assertThat(runWith(arguments, "--slices=0-2,2").assertExitStatus(2).err())
                .contains("slice 2 twice");
        assertThat(runWith(arguments, "--slices=4").assertExitStatus(2).err()).contains("slices 0-3");
        assertThat(runWith(arguments, "--slices=3,0,1-2").assertExitStatus(0).out())
                .contains("slices 1-2", "VaR");
        assertThat(JsonMapper.shared()
                        .readTree(output.resolve("latest"))
                        .get("row_count")
                        .asInt())
                .isEqualTo(2 * ACCOUNT_COUNT);
    }

    private static SliceWatcher createWatcher(RuthvenClient client, String text, Path output) throws IOException {
        SliceRange slices = SliceRange.parse(text);
        MarketDataFiles files = new MarketDataFiles(prices, null, null, 2, CsvOptions.DEFAULT);
        return new SliceWatcher(
                client,
                slices,
                new PeriodicCuts(client, "", true, slices),
                new CurrentModel(files, RiskSettings.DEFAULT, RetiredInstruments.NONE),
                new ReportDirectory(output, 1),
                Duration.ofHours(1));
    }

    private static JsonNode selectCommonFields(JsonNode report) {
        ObjectNode fields = (ObjectNode) report.deepCopy();
        fields.remove(List.of("accounts", "overrides", "row_count", "start_time"));
        Stream.concat(Stream.of(fields.get("firm")), fields.get("desks").valueStream())
                .forEach(scope -> ((ObjectNode) scope).remove(List.of("top_accounts", "top_instruments")));
        return fields;
    }

    private static List<String> readAccounts(Path... files) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Path file : files) {
            lines.addAll(Files.readAllLines(file).stream().skip(1).toList());
        }
        return lines;
    }

    private static CommandResult runVar(Path cutFile, Object... options) {
        return runWith(
                List.of(
                        "risk",
                        "var",
                        "--json",
                        "--window=2",
                        "--prices",
                        prices,
                        "--cut",
                        cutFile,
                        "--eod",
                        directory.resolve("eod")),
                options);
    }

    private static CommandResult runWith(List<Object> arguments, Object... options) {
        return cluster.runCommand(
                Stream.concat(arguments.stream(), Stream.of(options)).toArray());
    }

    private static void loadFills(String tradeDate) {
        int batch = fillBatchCount++;
        loadCsv(
                "fills",
                formatRows(
                        "trade_date,source,fill_id,account_id,instrument_id,quantity,price",
                        id -> tradeDate + ",1," + batch + "-" + id + "," + id + "," + (1 + id % 2) + "," + (2 * id - 31)
                                + ",60.1"));
    }

    private static String formatRows(String header, IntFunction<String> rowOfAccount) {
        return IntStream.rangeClosed(1, ACCOUNT_COUNT)
                .mapToObj(rowOfAccount)
                .collect(Collectors.joining("\n", header + "\n", "\n"));
    }

    private static void loadCsv(String kind, String contents, Object... options) {
        cluster.loadCsv(kind, contents, options).assertExitStatus(0);
    }
}
