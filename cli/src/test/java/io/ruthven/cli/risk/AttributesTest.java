package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.risk.NaiveBook.Fill;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Attributes from CSV files to exports, positions and risk, on an unsharded and a sharded cluster. */
class AttributesTest {
    private static final int ACCOUNT_COUNT = 30;
    private static final int DAY = NaiveBook.DAY_COUNT - 1;
    private static final LocalDate FIRST_DATE = LocalDate.of(2026, 3, 1);
    private static final List<String> ENTITIES = List.of("Ltd", "Société, SA", "");
    private static final List<String> SECTORS = List.of("Energy", "Banks", "ENERGY", "");
    private static final NaiveBook BOOK = new NaiveBook(new Random(1));
    private static final List<ClusterFixture> CLUSTERS = new ArrayList<>();

    @TempDir
    static Path directory;

    private static Path pricesFile;

    @BeforeAll
    static void startClusters() throws IOException {
        Random random = new Random(2);
        for (int count = 0; count < 300; count++) {
            BOOK.fills.add(new Fill(
                    DAY,
                    random.nextInt(1, ACCOUNT_COUNT),
                    random.nextInt(4),
                    random.nextInt(-40, 40) * 2 + 1,
                    BigDecimal.valueOf(99)));
        }
        pricesFile = Files.writeString(
                directory.resolve("prices.csv"),
                "date,S0,S1,S2,S3,EURUSD,JPYUSD\n"
                        + formatLines(
                                0,
                                NaiveBook.DAY_COUNT,
                                day -> FIRST_DATE.plusDays(day) + ","
                                        + Stream.of(BOOK.basePrices[day])
                                                .map(price -> price + ",")
                                                .collect(Collectors.joining())
                                        + BOOK.getRate(day, "EUR") + "," + BOOK.getRate(day, "JPY")));
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT.withReplicaCount(1);
        for (LocalClusterSettings topology :
                List.of(settings, settings.withShardCount(3).withSliceCount(4))) {
            ClusterFixture cluster = ClusterFixture.start(Files.createTempDirectory(directory, "cluster"), topology);
            CLUSTERS.add(cluster);
            loadBook(cluster);
            cluster.runJson("cut", "create", "--output", getCutFile(CLUSTERS.size() - 1));
        }
    }

    @AfterAll
    static void stopClusters() {
        CLUSTERS.forEach(ClusterFixture::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void groupsEqualAFullRevaluation(int topology) {
        JsonNode report = runRisk(topology, "--group-by=Legal Entity", "--group-by=sector")
                .assertExitStatus(0)
                .getJson();

        assertThat(report.get("groups")).hasSize(9);
        for (JsonNode group : report.get("groups")) {
            String entity = group.get("key").get("legal_entity").asString();
            String sector = group.get("key").get("sector").asString();
            assertFigures(
                    group,
                    fill -> getEntity(fill.accountId()).equals(entity)
                            && SECTORS.get(fill.instrument()).equalsIgnoreCase(sector));
        }
        assertFigures(report.get("firm"), fill -> true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void conditionsSelectTheRowsOfEveryFigure(int topology) {
        JsonNode report = runRisk(
                        topology,
                        "--where=legal_entity=ltd",
                        "--where=legal_entity=",
                        "--where=currency=EUR",
                        "--group-by=desk")
                .assertExitStatus(0)
                .getJson();

        Predicate<Fill> isSelected = fill -> fill.accountId() % 3 != 1 && fill.instrument() % 2 == 1;
        assertFigures(report.get("firm"), isSelected);
        assertThat(report.get("accounts")).hasSize(20);
        report.get("accounts")
                .forEach(account -> assertFigures(
                        account,
                        isSelected.and(fill ->
                                fill.accountId() == account.get("account_id").asInt())));
        assertThat(report.get("groups")).hasSize(2);
        report.get("groups")
                .forEach(group -> assertFigures(
                        group,
                        isSelected.and(fill ->
                                group.get("key").get("desk").asString().equals("desk" + fill.accountId() % 2))));
        assertThat(report.get("profit_since_eod_unavailable").asString()).contains("--where");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void exportAndPositionsHaveTheSelectedRows(int topology) throws IOException {
        Object[] conditions = {"--where=legal_entity=société, sa", "--where=sector=Banks"};
        List<String> expectedKeys = BOOK.fills.stream()
                .filter(fill -> fill.accountId() % 3 == 1 && fill.instrument() == 1)
                .map(Fill::accountId)
                .distinct()
                .sorted()
                .map(accountId -> accountId + ",2")
                .toList();

        List<String> lines = exportLines(getCutFile(topology), conditions);
        JsonNode positions = CLUSTERS.get(topology).runJson("positions", conditions[0], conditions[1]);

        assertThat(lines.get(0)).endsWith(",multiplier,legal_entity,sector");
        assertThat(lines.subList(1, lines.size()))
                .allMatch(line -> line.endsWith(",\"Société, SA\",Banks"))
                .map(line -> line.substring(0, line.indexOf(",S1,")))
                .isEqualTo(expectedKeys);
        assertThat(positions
                        .get("rows")
                        .valueStream()
                        .map(row -> row.get("account_id") + "," + row.get("instrument_id")))
                .isEqualTo(expectedKeys);
    }

    @Test
    void misspelledConditionsAreRefused() {
        assertThat(runRisk(0, "--group-by=entity").assertExitStatus(2).err())
                .contains("no attribute 'entity'", "legal_entity, sector");
        assertThat(runRisk(0, "--where=sector=Bank").assertExitStatus(2).err())
                .contains("no instrument", "sector 'Bank'");
        assertThat(runRisk(0, "--where=sector").assertExitStatus(2).err()).contains("NAME=VALUE");
    }

    @Test
    void updatesKeepOtherValuesAndPastCutsHaveThoseOfTheirPosition() throws IOException {
        ClusterFixture cluster = CLUSTERS.get(0);
        long position =
                cluster.runJson("positions", "--account=1").get("position").asLong();
        // The new multiplier of instrument 1 is rejected, so its attribute must not change either.
        JsonNode load = cluster.loadCsv(
                        "instruments",
                        "instrument_id,multiplier,sector\n1,7,Rejected\n3,100,\n4,1,Mining\n",
                        "--attribute=sector")
                .assertExitStatus(1)
                .getJson();
        cluster.loadCsv("instruments", "instrument_id\n2\n", "--attribute=sector", "--value=sector=")
                .assertExitStatus(0);

        assertThat(load.get("attributes_applied").asInt()).isEqualTo(2);
        assertThat(listSectors(cluster)).containsExactly("Energy", "", "ENERGY", "Mining");
        assertThat(listSectors(cluster, "--at-position=" + position)).isEqualTo(SECTORS);
        cluster.loadCsv("instruments", "instrument_id,sector\n2,Banks\n", "--attribute=sector")
                .assertExitStatus(0);
    }

    @Test
    void endOfDayExportsHaveTheAttributes(@TempDir Path extracts) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "eod"), LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            loadBook(cluster);
            LocalDate date = FIRST_DATE.plusDays(DAY);
            cluster.loadCsv(
                            "fills",
                            "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n" + date.plusDays(1)
                                    + ",1,later,30,2,1,1\n")
                    .assertExitStatus(0);

            for (int run = 0; run < 2; run++) {
                cluster.runJson("eod", "--trade-date", date, "--output-directory", extracts, "--confirm");
            }

            for (String name : List.of("positions.csv", "trade-date-positions.csv")) {
                assertThat(Files.readAllLines(extracts.resolve(name)))
                        .anyMatch(line -> line.startsWith("3,2,") && line.endsWith(",Ltd,Banks"));
            }
            assertThat(CommandResult.runCommand(
                                    "risk",
                                    "var",
                                    "--cut",
                                    extracts.resolve("positions.cut"),
                                    "--prices",
                                    pricesFile,
                                    "--window=10",
                                    "--group-by=sector")
                            .assertExitStatus(0)
                            .out())
                    .contains("sector=Banks");
        }
    }

    @Test
    void badFilesChangeNothing() {
        ClusterFixture cluster = CLUSTERS.get(0);
        String header = "account_id,name,legal_entity,sector\n777,new,Ltd,x\n";

        assertThat(cluster.loadCsv(
                                "accounts", header + "778,other," + "x".repeat(65) + ",x\n", "--attribute=legal_entity")
                        .assertExitStatus(2)
                        .err())
                .contains("line 3", "legal_entity", "64 bytes");
        assertThat(cluster.loadCsv("accounts", header + "777,new,Inc,x\n", "--attribute=legal_entity")
                        .assertExitStatus(2)
                        .err())
                .contains("line 3", "line 2 has the same key");
        assertThat(cluster.loadCsv("accounts", header, "--attribute=region")
                        .assertExitStatus(2)
                        .err())
                .contains("region");
        assertThat(cluster.loadCsv("accounts", header, "--attribute=name")
                        .assertExitStatus(2)
                        .err())
                .contains("built-in column");
        assertThat(cluster.loadCsv("accounts", header, "--attribute=sector")
                        .assertExitStatus(1)
                        .err())
                .contains("attribute_name_taken");
        cluster.runCommand("positions", "--account=777").assertExitStatus(2);
    }

    private static void loadBook(ClusterFixture cluster) {
        Path mapping = cluster.writeCsv("mapping", "header,rule,value,meaning\nGICS,attribute,,sector\n");
        cluster.loadCsv(
                        "instruments",
                        "instrument_id,symbol,multiplier,currency,GICS\n"
                                + formatLines(
                                        0,
                                        4,
                                        index -> (index + 1) + ",S" + index + "," + NaiveBook.MULTIPLIERS.get(index)
                                                + "," + NaiveBook.CURRENCIES.get(index) + "," + SECTORS.get(index)),
                        "--mapping",
                        mapping)
                .assertExitStatus(0);
        cluster.loadCsv(
                        "accounts",
                        "account_id;name;desk;Legal Entity\n"
                                + formatLines(
                                        1,
                                        ACCOUNT_COUNT + 1,
                                        id -> id + ";A" + id + ";desk" + id % 2 + ";" + getEntity(id)),
                        "--attribute=Legal Entity",
                        "--min-batched-rows=1")
                .assertExitStatus(0);
        cluster.loadCsv(
                        "fills",
                        "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n"
                                + formatLines(0, BOOK.fills.size(), index -> {
                                    Fill fill = BOOK.fills.get(index);
                                    return FIRST_DATE.plusDays(DAY) + ",1,f" + index + "," + fill.accountId() + ","
                                            + (fill.instrument() + 1) + "," + fill.quantity() + "," + fill.price();
                                }))
                .assertExitStatus(0);
        Path rates = cluster.writeCsv(
                "rates",
                "from_currency,to_currency,rate\nEUR,USD," + BOOK.getRate(DAY, "EUR") + "\nJPY,USD,"
                        + BOOK.getRate(DAY, "JPY") + "\n");
        cluster.loadCsv(
                        "marks",
                        "instrument_id,mark\n"
                                + formatLines(0, 4, index -> (index + 1) + "," + BOOK.basePrices[DAY][index]),
                        "--marks-version=close",
                        "--exchange-rates=" + rates)
                .assertExitStatus(0);
    }

    /** With 10 scenarios, the value at risk at 90% is the second worst loss, and the shortfall at 80% the mean of the worst two. */
    private static void assertFigures(JsonNode figures, Predicate<Fill> filter) {
        double[] profits = BOOK.computeScenarios(filter, DAY);
        assertThat(new BigDecimal(figures.get("profit").asString()))
                .isEqualByComparingTo(BOOK.computeProfit(filter, DAY));
        assertThat(figures.get("var").asDouble()).isCloseTo(-profits[1], within(1e-6));
        assertThat(figures.get("es").asDouble()).isCloseTo(-(profits[0] + profits[1]) / 2, within(1e-6));
    }

    private static CommandResult runRisk(int topology, Object... options) {
        return runOffline(
                options,
                "risk",
                "var",
                "--json",
                "--cut",
                getCutFile(topology),
                "--prices",
                pricesFile,
                "--currency=USD",
                "--window=" + NaiveBook.WINDOW,
                "--confidence=0.9",
                "--es-confidence=0.8");
    }

    private static List<String> listSectors(ClusterFixture cluster, Object... options) throws IOException {
        Path cutFile = directory.resolve("sectors.cut");
        runOffline(
                        options,
                        "cut",
                        "create",
                        "--output",
                        cutFile,
                        "--config",
                        cluster.getCluster().getConfigFile())
                .assertExitStatus(0);
        return exportLines(cutFile).stream()
                .skip(1)
                .map(line -> line.split(",", -1)[1] + line.substring(line.lastIndexOf(',') + 1))
                .distinct()
                .sorted()
                .map(entry -> entry.substring(1))
                .toList();
    }

    private static List<String> exportLines(Path cutFile, Object... options) throws IOException {
        Path output = directory.resolve("export.csv");
        runOffline(options, "cut", "export", cutFile, "--format=csv", "--output", output)
                .assertExitStatus(0);
        return Files.readAllLines(output);
    }

    private static CommandResult runOffline(Object[] options, Object... arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of(options)).toArray());
    }

    private static String getEntity(int accountId) {
        return ENTITIES.get(accountId % 3);
    }

    private static Path getCutFile(int topology) {
        return directory.resolve(topology + ".cut");
    }

    private static String formatLines(int start, int end, IntFunction<String> formatter) {
        return IntStream.range(start, end).mapToObj(formatter).collect(Collectors.joining("\n", "", "\n"));
    }
}
