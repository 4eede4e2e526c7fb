package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The procedures of docs/voters.md, with real processes and TLS. */
@Tag("slow")
class VoterCommandTest {
    private static final String HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";

    @TempDir
    Path directory;

    @Test
    void replacesAVoterAndRestoresItsBackupOnOtherVoters() throws IOException {
        Path backup = directory.resolve("backup");
        LocalClusterSettings settings =
                LocalClusterSettings.DEFAULT.withLearnerCount(1).withTls(true);
        try (ClusterFixture fixture = ClusterFixture.start(directory, settings)) {
            Path configFile = fixture.getCluster().getConfigFile();
            Path seedConfigFile = Files.writeString(
                    configFile.resolveSibling("seed.properties"),
                    Files.readString(configFile).replaceAll("(?m)^(replica\\.3|learner\\.4)\\..*\n", ""));
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,50\n");
            fixture.loadCsv("accounts", "account_id,name\n1,alpha\n");
            assertRefused(fixture, "at least 3 voters must remain", "voter", "remove", 1);
            assertRefused(fixture, "has no learner 9", "voter", "add", 9);
            assertRefused(fixture, "no voter is in site 'paris'", "voter", "prefer-site", "paris");

            assertThat(fixture.runJson("voter", "add", 4).get("voters")).hasToString("[1,2,3,4]");
            fixture.runJson("voter", "prefer-site", "main");
            fixture.runJson("transfer-leadership", "--to", 1);
            assertThat(fixture.runJson("voter", "remove", 1).get("voters")).hasToString("[2,3,4]");
            assertThat(fixture.runJson("voter", "remove", 1).get("voters")).hasToString("[2,3,4]");

            assertThat(fixture.getCluster().getReplica(1).isRunning()).isFalse();
            assertThat(fixture.runJson("credential", "list").toString()).doesNotContain("replica-1");
            assertThat(configFile).content().contains("replica.4.address").doesNotContain("replica.1.", "learner.4.");
            assertRefused(fixture, "was a voter", "learner", "add", "--address", "localhost:1", "--id", 1);
            fixture.runJson("transfer-leadership", "--to", 4);
            JsonNode status = CommandResult.runJson("status", "--json", "--config", seedConfigFile);
            assertThat(status.get("replicas").findValuesAsString("id")).containsExactly("2", "3", "4");
            assertThat(status.get("leader").asInt()).isEqualTo(4);
            assertThat(status.get("preferred_site").asString()).isEqualTo("main");
            fixture.loadCsv("fills", HEADER + "2026-03-02,1,first,1,1,10,2\n").assertExitStatus(0);
            fixture.runJson("backup", "--output-directory", backup);
        }

        Path restored = directory.resolve("restored");
        CommandResult.runJson("restore", backup, "--directory", restored, "--replicas", 1, "--json");
        try (LocalCluster cluster = LocalCluster.open(restored)) {
            cluster.start();
            Path configFile = cluster.getConfigFile();
            assertThat(CommandResult.runJson("status", "--json", "--config", configFile)
                            .get("voters"))
                    .hasToString("[1]");
            CommandResult.runJson(
                    "cut", "create", "--output", directory.resolve("cut"), "--json", "--config", configFile);
            assertThat(CommandResult.runJson("positions", "--account", 1, "--json", "--config", configFile)
                            .findValuesAsString("quantity"))
                    .containsExactly("10");
        }
    }

    private static void assertRefused(ClusterFixture fixture, String expected, Object... arguments) {
        CommandResult result = fixture.runCommand(arguments);
        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.err()).contains(expected);
    }
}
