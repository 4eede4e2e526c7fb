package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The learner procedures of the operations guide, with real processes. */
class LearnerCommandTest {
    private static final String HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";
    private static final String RECEIVED_FILL = "2026-03-02,1,received,1,1,10,2\n";
    private static final String LOST_FILL = "2026-03-02,1,lost,1,1,300,2\n";
    private static final LocalClusterSettings SETTINGS =
            LocalClusterSettings.DEFAULT.withReplicaCount(1).withLearnerCount(1);
    private static final int LEARNER_ID = 2;

    @TempDir
    Path directory;

    @Test
    void replacesALearnerWhileTheClusterRuns() throws IOException {
        try (ClusterFixture fixture = startCluster(SETTINGS.withTls(true))) {
            Path configFile = fixture.getCluster().getConfigFile();
            String address =
                    ReplicaAddress.formatAddress(ClusterConfig.load(configFile).getAddress(LEARNER_ID));
            String text = Files.readString(configFile);
            assertRefused(fixture, "already has replica 2", "learner", "add", "--address", address);
            assertRefused(
                    fixture,
                    "ID 1 names both a voter and a learner",
                    "learner",
                    "add",
                    "--address",
                    address,
                    "--id",
                    1);
            assertRefused(fixture, "site 'a b'", "learner", "add", "--address", address, "--site", "a b");
            assertRefused(fixture, "has no learner 1", "learner", "remove", 1);
            assertRefused(fixture, "is a learner", "transfer-leadership", "--to", LEARNER_ID);
            assertRefused(fixture, "no learner in site london", "status", "--site", "london");
            assertThat(configFile).hasContent(text);

            fixture.runJson("learner", "remove", LEARNER_ID);
            assertThat(fixture.runJson("credential", "list").findValuesAsString("role"))
                    .doesNotContain("learner");
            assertThat(fixture.getCluster().getReplica(LEARNER_ID).isRunning()).isFalse();
            fixture.runJson("learner", "add", "--address", address, "--id", 7, "--site", "london");

            try (LocalCluster extended = LocalCluster.open(configFile.resolveSibling("."))) {
                extended.start();
                assertThat(fixture.runJson("status").findValuesAsString("role")).containsExactly("leader", "learner");
                assertThat(fixture.runJson("positions", "--account", 1, "--site", "london")
                                .findValuesAsString("quantity"))
                        .containsExactly("10");
                JsonNode backup =
                        fixture.runJson("backup", "--replica", 7, "--output-directory", directory.resolve("backup"));
                assertThat(backup.findValuesAsString("last_fill_id")).containsExactly("received");
            }
        }
    }

    @Test
    void backupFromALearnerChecksAndAdvancesTheHistoryFile() throws IOException {
        try (ClusterFixture fixture = startCluster(SETTINGS)) {
            Path file = directory.resolve("history");
            Object[] arguments = {
                "backup", "--site", "main", "--history-file", file, "--output-directory", directory.resolve("backup")
            };
            UUID otherClusterId = new UUID(1, 1);
            Files.writeString(file, new HistoryToken(otherClusterId, 1, 1).toString());
            fixture.runCommand(arguments).assertExitStatus(1);
            Files.delete(file);

            JsonNode backup = fixture.runJson(arguments);

            // The backup's queries may see checksum reports after its checkpoint. A voter repeats one until it commits.
            HistoryToken token = HistoryToken.parse(Files.readString(file));
            JsonNode laterRead = fixture.runJson("positions", "--account", "alpha", "--history-file", file);
            assertThat(token.position())
                    .isBetween(
                            backup.get("position").asLong(),
                            laterRead.get("position").asLong());
            assertThat(token.clusterId()).hasToString(backup.get("cluster_id").asString());
        }
    }

    @Test
    void secondSiteTakesOverFromALearnersDisk() throws IOException, InterruptedException {
        Path backup = directory.resolve("backup");
        Path originalCut = directory.resolve("original.cut");
        long cutPosition;
        try (ClusterFixture fixture = startCluster(SETTINGS)) {
            cutPosition = fixture.runJson("cut", "create", "--replica", LEARNER_ID, "--output", originalCut)
                    .get("position")
                    .asLong();
            assertServesHttp(ClusterConfig.load(fixture.getCluster().getConfigFile()));
            LocalReplica learner = fixture.getCluster().getReplica(LEARNER_ID);
            learner.stop();
            fixture.loadCsv("fills", HEADER + LOST_FILL).assertExitStatus(0);
            fixture.getCluster().kill();
            assertRefused(
                    fixture,
                    "omit --history-file",
                    "backup",
                    "--data-directory=" + learner.getDataDirectory(),
                    "--output-directory=" + backup,
                    "--history-file=" + directory.resolve("history"));
            CommandResult.runCommand(
                            "backup", "--data-directory", learner.getDataDirectory(), "--output-directory", backup)
                    .assertExitStatus(0);
        }

        Path site = directory.resolve("second-site");
        assertThat(CommandResult.runJson("restore", backup, "--directory", site, "--json")
                        .findValuesAsString("last_fill_id"))
                .containsExactly("received");
        try (LocalCluster cluster = LocalCluster.open(site)) {
            cluster.start();
            Path fills = Files.writeString(directory.resolve("resent.csv"), HEADER + RECEIVED_FILL + LOST_FILL);
            JsonNode counts =
                    CommandResult.runJson("load", "fills", fills, "--config", cluster.getConfigFile(), "--json");
            assertThat(List.of("duplicate", "applied"))
                    .allMatch(status -> counts.get(status).asInt() == 1);
            Path cut = directory.resolve("restored.cut");
            CommandResult.runCommand("cut", "get", cutPosition, "--output", cut, "--config", cluster.getConfigFile())
                    .assertExitStatus(0);
            assertThat(cut).hasSameBinaryContentAs(originalCut);
        }
    }

    private ClusterFixture startCluster(LocalClusterSettings settings) throws IOException {
        ClusterFixture fixture = ClusterFixture.start(directory, settings);
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,50\n");
        fixture.loadCsv("accounts", "account_id,name\n1,alpha\n");
        fixture.loadCsv("fills", HEADER + RECEIVED_FILL);
        return fixture;
    }

    private static void assertRefused(ClusterFixture fixture, String message, Object... arguments) {
        assertThat(fixture.runCommand(arguments).assertExitStatus(2).err()).contains(message);
    }

    private static void assertServesHttp(ClusterConfig config) throws IOException, InterruptedException {
        assertThat(sendRequest(config, "GET", "/ready").body()).contains("\"learner\"");
        assertThat(sendRequest(config, "GET", "/v1/status").body()).contains("fed by replica 1", "\"leader\"");
        assertThat(sendRequest(config, "GET", "/metrics").body())
                .contains("ruthven_learner_source 1", "ruthven_ready 1");
        assertThat(sendRequest(config, "POST", "/v1/fills").statusCode()).isEqualTo(307);
    }

    private static HttpResponse<String> sendRequest(ClusterConfig config, String method, String path)
            throws IOException, InterruptedException {
        String address = ReplicaAddress.formatAddress(config.getHttpAddress(LEARNER_ID));
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .header("Authorization", "Bearer " + config.getToken().secret())
                .method(method, HttpRequest.BodyPublishers.noBody())
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }
}
