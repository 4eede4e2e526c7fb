package io.ruthven.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class BenchCommandTest {
    private static final String SMALL_RUN =
            "bench --json --seed 1 --rate 2000 --rows 5000 --gateways 3 --warm-up 1s --duration 2s --cut-interval 500ms";

    @TempDir
    private Path directory;

    @Test
    void verifiesTheMainJobThroughAFailoverAndRemovesItsCluster() {
        Path parent = directory.resolve("clusters");
        Path report = directory.resolve("report.html");

        CommandResult result = CommandResult.runCommand(
                createArguments("--fault", "kill", "--directory", parent.toString(), "--html", report.toString()));

        assertThat(result.exitStatus()).as(result.err()).isZero();
        JsonNode json = result.getJson();
        assertThat(json.get("verified").asBoolean()).isTrue();
        assertThat(json.get("elections").asInt()).isPositive();
        assertThat(json.get("cut_rows").asInt()).isGreaterThanOrEqualTo(5000);
        assertThat(json.propertyNames()).contains("fills_per_second", "replica_cores", "longest_ack_gap_ms");
        assertThat(json.get("ack_ms").propertyNames()).containsExactly("p50", "p99", "p999", "max");
        assertThat(json.get("cut_ack_ms").propertyNames()).containsExactly("p50", "p99", "p999", "max");
        assertThat(json.get("cut_ms").propertyNames()).containsExactly("count", "p50", "max");
        assertThat(report).content().contains("<svg", "leader killed");
        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void verifiesReadsOnAConfiguredClusterAndThenRefusesItBecauseItHoldsData() throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(directory)) {
            CommandResult first = cluster.runCommand(createArguments("--scenario", "reads"));
            CommandResult second = cluster.runCommand(createArguments());

            assertThat(first.exitStatus()).as(first.err()).isZero();
            assertThat(first.getJson().get("reads_verified").asInt()).isGreaterThan(1000);
            assertThat(second.exitStatus()).isOne();
            assertThat(second.err()).contains("already holds data");
        }
    }

    @Test
    void verifiesEveryCutAroundStagedActions() {
        CommandResult result =
                CommandResult.runCommand((Object[]) ("bench --json --scenario large-split --holders 10000 --replicas 1"
                                + " --rate 2000 --gateways 2 --warm-up 0s --duration 200ms --cut-interval 50ms")
                        .split(" "));

        assertThat(result.exitStatus()).as(result.err()).isZero();
        assertThat(result.getJson().get("verified").asBoolean()).isTrue();
        assertThat(result.getJson().propertyNames()).contains("split", "reversal", "late_split", "expiry", "elections");
    }

    @Test
    void verifiesEachSliceOnShardServersThroughAFailover() {
        CommandResult result = CommandResult.runCommand(createArguments(
                "--shards",
                "3",
                "--slices",
                "8",
                "--workers",
                "3",
                "--fault",
                "kill",
                "--directory",
                directory.toString()));

        assertThat(result.exitStatus()).as(result.err()).isZero();
        JsonNode json = result.getJson();
        assertThat(json.get("verified").asBoolean()).isTrue();
        assertThat(json.get("cut_rows").asInt()).isGreaterThanOrEqualTo(5000);
        assertThat(json.get("cuts").get(0).get("worker_ms").size()).isEqualTo(3);
    }

    @Test
    void verifiesTheClearingProfileWithLiveBooks() {
        CommandResult result = CommandResult.runCommand(createArguments(
                "--profile",
                "clearing",
                "--live-book",
                "--risk",
                "new",
                "--scale",
                "0.001",
                "--shards",
                "3",
                "--slices",
                "4",
                "--directory",
                directory.toString()));

        assertThat(result.exitStatus()).as(result.err()).isZero();
        JsonNode json = result.getJson();
        assertThat(json.get("verified").asBoolean()).isTrue();
        assertThat(json.get("cut_rows").asInt()).isGreaterThanOrEqualTo(5000);
        assertThat(json.get("cuts").get(0).get("worker_ms").size()).isEqualTo(4);
        assertThat(json.get("snapshot_ms").get("count").asInt()).isPositive();
        assertThat(json.get("risk_combined_ms").get("count").asInt())
                .isEqualTo(json.get("risk_runs").size())
                .isPositive();
        assertThat(json.get("burst_fills_per_second").asLong()).isPositive();
    }

    @Test
    void verifiesCancelsAndCorrections() {
        CommandResult result = CommandResult.runCommand(createArguments(
                "--amendments",
                "30",
                "--amended-fills",
                "any",
                "--fills",
                "30000",
                "--directory",
                directory.toString()));

        assertThat(result.exitStatus()).as(result.err()).isZero();
        assertThat(result.getJson().get("verified").asBoolean()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "--rate 0, rate is 0",
        "--rows 0, rows=0",
        "--scale 0, --scale is 0",
        "--amendments 34, expected 0 to 33",
        "--amendments 2 --traffic bursty, --amendments excludes",
        "--gateways 5000, gateways is 5000",
        "--duration 0, duration in ms is 0",
        "--partitions 2, requires --config",
        "--scenario hot-row --fault kill, not to --scenario hot-row"
    })
    void refusesInvalidOptions(String options, String expectedMessage) {
        CommandResult result = CommandResult.runCommand((Object[]) ("bench " + options).split(" "));

        assertThat(result.exitStatus()).isEqualTo(2);
        assertThat(result.err()).contains(expectedMessage);
    }

    private static Object[] createArguments(String... options) {
        return Stream.concat(Stream.of(SMALL_RUN.split(" ")), Stream.of(options))
                .toArray();
    }
}
