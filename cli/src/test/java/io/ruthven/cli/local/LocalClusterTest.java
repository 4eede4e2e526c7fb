package io.ruthven.cli.local;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.server.process.ResumeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LocalClusterTest {
    @TempDir
    Path directory;

    @Test
    void deletedDataDirectoryRejoinsTheExistingCluster() throws IOException {
        try {
            runCommand("local", "start", "--directory", directory, "--set=warm_up_rounds=0")
                    .assertExitStatus(0);
            LocalCluster cluster = LocalCluster.open(directory);
            JsonNode before = runCommand("status", "--json", "--config", cluster.getConfigFile())
                    .getJson();
            String firstPid = Files.readString(directory.resolve("replica-1.pid"));
            runCommand("local", "stop", "--directory", directory, "--only", 2).assertExitStatus(0);
            Files.move(directory.resolve("replica-2"), directory.resolve("lost"));

            runCommand("local", "start", "--directory", directory).assertExitStatus(0);

            JsonNode after = runCommand("status", "--json", "--config", cluster.getConfigFile())
                    .getJson();
            assertThat(after.get("cluster_id").stringValue())
                    .isNotNull()
                    .isEqualTo(before.get("cluster_id").stringValue());
            assertThat(after.findValuesAsString("role")).containsExactlyInAnyOrder("leader", "follower", "follower");
            assertThat(directory.resolve("replica-1.pid")).hasContent(firstPid);
            assertThat(runCommand("bootstrap", "--config", cluster.getConfigFile())
                            .assertExitStatus(1)
                            .err())
                    .contains("already");
        } finally {
            runCommand("local", "stop", "--directory", directory).assertExitStatus(0);
        }
        CommandResult stopped = runCommand("status", "--json", "--config", directory.resolve("cluster.properties"));
        assertThat(stopped.assertExitStatus(1).getJson().findValuesAsString("role"))
                .containsOnly("unreachable");
    }

    @Test
    void loadContinuesThroughLeaderKillAndRollingRestart() throws IOException {
        int fillCount = 60_000;
        try (ClusterFixture fixture = startWithReferenceData()) {
            LocalCluster cluster = fixture.getCluster();
            CompletableFuture<CommandResult> load = CompletableFuture.supplyAsync(
                    () -> fixture.loadCsv("fills", formatFills(fillCount), "--rate", 5000),
                    task -> new Thread(task).start());
            assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> readQuantity(fixture) > 0))
                    .isTrue();

            cluster.getReplica(cluster.waitForLeader()).kill();
            cluster.restartReplicasInTurn();

            load.join().assertExitStatus(0);
            assertThat(readQuantity(fixture)).isEqualTo(fillCount);
            int followerId = cluster.waitForLeader() % 3 + 1;
            assertThat(fixture.runJson("transfer-leadership", "--to", followerId)
                            .get("leader")
                            .asInt())
                    .isEqualTo(followerId);
        }
    }

    @Test
    void rebootedMajorityWaitsUntilQuorumIsForced() throws IOException {
        try (ClusterFixture fixture = startWithReferenceData()) {
            fixture.loadCsv("fills", formatFills(10)).assertExitStatus(0);
            fixture.getCluster().kill();
            for (int id : List.of(1, 2)) {
                LocalReplica replica = fixture.getCluster().getReplica(id);
                // As a reboot does.
                Files.delete(ResumeMemory.getPath(replica.getDataDirectory(), id));
                replica.start();
            }

            CommandResult refused = fixture.loadCsv("fills", formatFills(200_000), "--timeout", "2s");
            assertThat(refused.assertExitStatus(1).getJson().get("unknown").asInt())
                    .isEqualTo(200_000);
            assertThat(fixture.runJson("status").findValuesAsString("role"))
                    .containsExactly("recovering", "recovering", "unreachable");

            fixture.runJson("force-quorum");
            assertThat(readQuantity(fixture)).isEqualTo(10);
            assertThat(fixture.getCluster().getReplica(1).getLogFile())
                    .content()
                    .containsPattern("Principal admin issued ForceQuorum.*, accepted")
                    .doesNotContain("GetStatus");
        }
    }

    @Test
    void startReportsWhyAReplicaExited() {
        LocalClusterSettings settings =
                LocalClusterSettings.DEFAULT.withReplicaCount(1).withReplicaSetting(1, "no_such_setting", "1");
        assertThatThrownBy(() -> ClusterFixture.start(directory, settings))
                .hasMessageContainingAll("replica 1 has exited", "no_such_setting");
    }

    private ClusterFixture startWithReferenceData() throws IOException {
        ClusterFixture fixture = ClusterFixture.start(directory);
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n")
                .assertExitStatus(0);
        fixture.loadCsv("accounts", "account_id,name\n1,one\n").assertExitStatus(0);
        return fixture;
    }

    private static String formatFills(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> "2024-01-31,1," + index + ",1,1,1,2\n")
                .collect(Collectors.joining(
                        "", "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n", ""));
    }

    private static int readQuantity(ClusterFixture fixture) {
        return fixture.runJson("positions", "--account", 1)
                .at("/rows/0/quantity")
                .asInt(0);
    }
}
