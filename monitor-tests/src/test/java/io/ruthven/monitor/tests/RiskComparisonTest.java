package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.monitor.tests.RunningMonitor.Event;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Transfer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every figure, limit and event of the monitor equals what {@code risk var} computes from the cut at its position. */
@Timeout(300)
class RiskComparisonTest {
    private static final long SEED = Long.getLong("ruthven.seed", 1);
    private static final List<String> AMOUNTS = List.of("profit", "gross_exposure", "net_exposure");
    private static final String GROUPS = "v1/figures?group_by=legal_entity&group_by=sector&group_by=symbol&count=1000";

    @TempDir
    Path directory;

    @AutoClose
    private RunningMonitor monitor;

    @AutoClose
    private RuthvenClient client;

    @AutoClose
    private ClusterFixture cluster;

    private RandomBook book;
    private Path pricesFile;
    private Path limitsFile;
    private Path endOfDayDirectory;
    private final Set<String> comparedStatuses = new HashSet<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void monitorEqualsRiskThroughEveryKindOfChange(int shardCount) throws Exception {
        startCluster(shardCount);
        submitAndCompare();

        book.defineInstrument();
        assertThat(compareAtRest().at("/firm/profit").isNull())
                .as("the new instrument has no mark")
                .isTrue();
        book.loadMarks(false);
        book.reverseBooking(book.splitInstrument(1, 2));
        book.splitInstrument(2, 3);
        assertThat(compareAtRest().at("/firm/profit").isNull()).isFalse();

        book.expireLastInstrument();
        for (int day = 0; day < 2; day++) {
            endOfDayDirectory = directory.resolve("eod-" + day);
            cluster.runJson(
                    "eod", "--trade-date", book.tradeDate, "--output-directory", endOfDayDirectory, "--confirm");
            book.startNextDate();
            assertThat(submitAndCompare().at("/firm/profit_since_eod").isNull()).isFalse();
        }
        assertThat(monitor.getJson(GROUPS).toString()).contains("CASH.").doesNotContain("S7");
        book.reverseBooking(book.bookOpening());
        book.bookOpening();
        compareAtRest();

        book.submitCommands(100);
        cluster.getCluster().getReplica(cluster.getCluster().waitForLeader()).kill();
        if (shardCount > 0) {
            cluster.getCluster()
                    .getReplica(cluster.getCluster().getShardIds().get(0))
                    .kill();
        }
        submitAndCompare();

        monitor.close();
        book.submitCommands(100);
        monitor = startMonitor();
        book.splitInstrument(4, 2);
        book.startNextDate();
        assertThat(submitAndCompare().at("/firm/profit_since_eod").isNull()).isFalse();

        assertThat(comparedStatuses).containsExactlyInAnyOrder("ok", "warning", "breach", "unknown");
        assertThat(book.appliedTypes).contains(Cancel.class, Correction.class, Transfer.class, Adjustment.class);
    }

    /** The cuts are taken afterwards, at positions that the monitor chose while the commands arrived. */
    @Test
    void answersAndEventsUnderLoadAreOfTheirOwnPosition() throws Exception {
        startCluster(0);
        List<JsonNode> answers = new ArrayList<>();
        List<Event> events = new ArrayList<>();
        try (RunningMonitor.Subscription subscription = monitor.subscribe()) {
            assertThat(subscription.readEvent().name()).isEqualTo("snapshot");
            for (int round = 0; round < 4; round++) {
                for (int burst = 0; burst < 4; burst++) {
                    book.submitCommands(30);
                    if (round == 2 && burst == 2) {
                        book.splitInstrument(2, 3);
                    }
                    answers.add(monitor.getJson(GROUPS));
                }
                book.waitForResults();
            }
            // The day's loss is omitted, because the entities of accounts are known only at rest.
            while (events.size() < 40) {
                Event event = subscription.readAnyEvent();
                if (event.name().equals("status")) {
                    book.submitCommands(30);
                } else if (!event.data().get("measure").asString().equals("daily_loss")) {
                    events.add(event);
                }
            }
        }
        for (int index = 1; index < answers.size(); index += 3) {
            compareGroups(answers.get(index), computePastReport(answers.get(index)));
        }
        for (int index = 3; index < events.size(); index += 6) {
            compareLimit(
                    events.get(index).data(),
                    computePastReport(events.get(index).data()));
        }
    }

    private void startCluster(int shardCount) throws IOException {
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT
                .withJvmOptions("-Xms300m", "-Xmx300m")
                .withServerSetting("threading", "blocking");
        cluster = ClusterFixture.start(
                directory,
                shardCount == 0 ? settings : settings.withShardCount(shardCount).withSliceCount(64));
        client = RuthvenClient.connect(cluster.getCluster().getConfigFile());
        book = new RandomBook(client, SEED);
        String symbols = IntStream.rangeClosed(1, RandomBook.MAX_INSTRUMENT_COUNT)
                .mapToObj(id -> ",S" + id)
                .collect(Collectors.joining());
        String prices = ",100".repeat(RandomBook.MAX_INSTRUMENT_COUNT) + ",1.1,0.006\n";
        pricesFile = cluster.writeCsv(
                "prices",
                "date" + symbols + ",EURUSD,JPYUSD\n2026-02-25" + prices + "2026-02-26" + prices + "2026-02-27"
                        + prices);
        limitsFile = cluster.writeCsv("limits", formatLimits());
        monitor = startMonitor();
    }

    private RunningMonitor startMonitor() {
        return new RunningMonitor(cluster, "--limits", limitsFile, "--currency=USD", "--allow-unknown-keys");
    }

    /** The levels are near the typical values, so that statuses change often. */
    private static String formatLimits() {
        StringBuilder limits = new StringBuilder("scope,key,symbol,measure,warning,limit\n");
        List<String> accountScopes = new ArrayList<>(
                List.of("firm,", "desk,rates", "desk,MACRO", "legal_entity,ltd", "legal_entity,SOCIÉTÉ"));
        IntStream.rangeClosed(1, 14).forEach(id -> accountScopes.add("account,account-" + id));
        for (String scope : accountScopes) {
            limits.append("%1$s,,gross_exposure,30000,70000\n%1$s,,net_exposure,10000,25000\n%1$s,,daily_loss,100,900\n"
                    .formatted(scope));
        }
        for (String scope :
                List.of("sector,energy,", "sector,Banks,", "symbol,S2,", "firm,,S1", "legal_entity,Ltd,S4")) {
            limits.append("%1$s,gross_exposure,30000,70000\n%1$s,net_exposure,10000,25000\n".formatted(scope));
        }
        return limits.toString();
    }

    private JsonNode submitAndCompare() {
        book.submitCommands(200);
        return compareAtRest();
    }

    /** Only the confirmation of cuts follows the cut, so the monitor's position has the same rows. Returns the report. */
    private JsonNode compareAtRest() {
        book.waitForResults();
        JsonNode report = computeReport();
        monitor.waitForStatus(status -> status.at("/book/position").asLong(0)
                        >= report.get("position").asLong()
                && (endOfDayDirectory == null
                        || status.at("/book/profit_since_eod_unavailable").isNull()));
        compareGroups(monitor.getJson(GROUPS), report);
        for (String field : List.of("desk", "account_id")) {
            JsonNode answer = monitor.getJson("v1/figures?count=1000&group_by=" + field);
            assertSameFigures(answer.get("total"), report.get("firm"), true);
            Map<String, JsonNode> expected = report.get(field.equals("desk") ? "desks" : "accounts")
                    .valueStream()
                    .collect(Collectors.toMap(scope -> scope.get(field).asString(), scope -> scope));
            assertThat(answer.get("groups")).isNotEmpty();
            for (JsonNode group : answer.get("groups")) {
                String key = group.get("key").get(field).asString();
                if (!key.isEmpty()) {
                    assertSameFigures(group, expected.get(key), true);
                }
            }
        }
        for (JsonNode limit : monitor.getJson("v1/limits?count=1000").get("limits")) {
            compareLimit(limit, report);
        }
        return report;
    }

    private JsonNode computePastReport(JsonNode answer) {
        JsonNode report = computeReport("--at-position", answer.get("position").asString());
        assertThat(answer.get("marks_version")).isEqualTo(report.get("marks_version"));
        return report;
    }

    private JsonNode computeReport(String... cutOptions) {
        Path cutFile = directory.resolve(UUID.randomUUID() + ".cut");
        cluster.runJson(Stream.concat(Stream.of("cut", "create", "--output", cutFile), Stream.of(cutOptions))
                .toArray());
        List<Object> arguments = new ArrayList<>(List.of(
                "risk", "var", "--json", "--cut", cutFile, "--prices", pricesFile, "--window=2", "--currency=USD"));
        arguments.addAll(List.of(
                "--adjusted-through=last-row", "--group-by=legal_entity", "--group-by=sector", "--group-by=symbol"));
        if (endOfDayDirectory != null) {
            arguments.add("--eod=" + endOfDayDirectory);
        }
        CommandResult result = cluster.runCommand(arguments.toArray());
        assertThat(result.getJson().has("firm")).as(result.err()).isTrue();
        return result.getJson();
    }

    private static void compareGroups(JsonNode answer, JsonNode report) {
        assertSameFigures(answer.get("total"), report.get("firm"), false);
        Function<JsonNode, String> foldKey =
                group -> group.get("key").toString().toLowerCase(Locale.ROOT);
        Map<String, JsonNode> expected =
                report.get("groups").valueStream().collect(Collectors.toMap(foldKey, group -> group));
        assertThat(answer.get("groups").valueStream().map(foldKey))
                .containsExactlyInAnyOrderElementsOf(expected.keySet());
        answer.get("groups").forEach(group -> assertSameFigures(group, expected.get(foldKey.apply(group)), false));
    }

    private static void assertSameFigures(JsonNode actual, JsonNode expected, boolean includesDailyProfit) {
        Stream.concat(AMOUNTS.stream(), includesDailyProfit ? Stream.of("profit_since_eod") : Stream.empty())
                .forEach(name -> assertThat(actual.get(name))
                        .as("%s of %s", name, actual)
                        .isEqualTo(expected.get(name)));
    }

    private void compareLimit(JsonNode limit, JsonNode report) {
        BigDecimal expected = computeValue(limit, report);
        String status = "unknown";
        if (expected == null) {
            assertThat(limit.get("value").isNull()).as("%s", limit).isTrue();
        } else {
            assertThat(parseDecimal(limit.get("value"))).as("%s", limit).isEqualByComparingTo(expected);
            boolean isWarning = expected.compareTo(parseDecimal(limit.get("warning"))) > 0;
            status = expected.compareTo(parseDecimal(limit.get("limit"))) > 0 ? "breach" : isWarning ? "warning" : "ok";
        }
        assertThat(limit.get("status").asString()).as("%s", limit).isEqualTo(status);
        comparedStatuses.add(status);
    }

    /** Sums the report's accounts or groups that the limit selects. Returns null if one of them has no figure. */
    private BigDecimal computeValue(JsonNode limit, JsonNode report) {
        String measure = limit.get("measure").asString();
        String scope = limit.get("scope").asString();
        String key = limit.get("key").asString();
        String symbol = limit.get("symbol").asString();
        boolean isDaily = measure.equals("daily_loss");
        boolean usesAccounts = isDaily || scope.equals("desk") || scope.equals("account_name");
        Function<JsonNode, String> getKey = part -> switch (scope) {
            case "firm" -> "";
            case "desk" -> part.get("desk").asString();
            case "account_name" -> part.get("name").asString();
            default ->
                isDaily
                        ? book.entitiesByAccountId.get(part.get("account_id").asInt())
                        : part.get("key").get(scope).asString();
        };
        List<BigDecimal> amounts = report.get(usesAccounts ? "accounts" : "groups")
                .valueStream()
                .filter(part -> getKey.apply(part).equalsIgnoreCase(key))
                .filter(part ->
                        symbol.isEmpty() || part.at("/key/symbol").asString().equals(symbol))
                .map(part -> parseDecimal(part.get(isDaily ? "profit_since_eod" : measure)))
                .toList();
        if (amounts.contains(null) || (isDaily && endOfDayDirectory == null)) {
            return null;
        }
        BigDecimal sum = amounts.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        return isDaily ? sum.negate() : sum.abs();
    }

    private static BigDecimal parseDecimal(JsonNode value) {
        return value.isNull() ? null : new BigDecimal(value.asString());
    }
}
