package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class TakeoverCommandTest {
    private static final String HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";
    private static final String KEPT_FILL = "2026-03-02,1,kept,1,1,10,2\n";
    private static final String LOST_FILL = "2026-03-02,1,lost,1,1,5,2\n";

    @TempDir
    Path directory;

    @Test
    @Tag("slow")
    void learnersBecomeAClusterThatLacksOnlyWhatTheyHadNotReceived() throws IOException {
        try (ClusterFixture fixture =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withLearnerCount(3))) {
            Path configFile = fixture.getCluster().getConfigFile();
            fixture.runJson("credential", "issue", "risk", "--role", "reader");
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,50\n");
            fixture.loadCsv("accounts", "account_id,name\n1,alpha\n");
            fixture.loadCsv("fills", HEADER + KEPT_FILL).assertExitStatus(0);
            fixture.runJson("positions", "--account", 1, "--replica", 5);
            assertThat(fixture.runCommand("takeover", "--site", "main")
                            .assertExitStatus(1)
                            .err())
                    .contains("the voters [1, 2, 3] still run");
            List.of(1, 2, 3).forEach(id -> fixture.getCluster().getReplica(id).kill());
            assertThat(fixture.runJson("status").get("remedies").toString()).contains("takeover --site main");

            JsonNode result = fixture.runJson("takeover", "--site", "main");

            assertThat(result.get("voters")).hasToString("[4,5,6]");
            assertThat(result.get("resend_from_trade_date").asString()).isEqualTo("2026-03-02");
            assertThat(result.get("may_be_lost_after")).isEqualTo(result.at("/sources/0/last_time"));
            assertThat(result.at("/sources/0/fill_count").asInt()).isEqualTo(1);
            assertThat(configFile)
                    .content()
                    .contains("replica.4.", "removed voter 1")
                    .doesNotContain("replica.1.", "learner.");
            assertThat(fixture.runJson("credential", "list").toString()).doesNotContain("replica-1");
            JsonNode resend = fixture.loadCsv("fills", HEADER + KEPT_FILL + LOST_FILL)
                    .assertExitStatus(0)
                    .getJson();
            assertThat(resend.get("duplicate").asInt()).isEqualTo(1);
            Path readerFile = configFile.resolveSibling("credentials/risk.properties");
            assertThat(CommandResult.runJson("positions", "--account", 1, "--json", "--config", readerFile)
                            .findValuesAsString("quantity"))
                    .containsExactly("15");
            assertThat(fixture.runJson("takeover", "--site", "main")).isEqualTo(result);
        }
    }

    /** A completed takeover leaves this configuration: voters in the site, and no learner. */
    @Test
    void repeatAfterCompletionSaysThatTheSiteHasTheVoters() {
        String voters = "localhost:7000@east,localhost:7002@east,localhost:7004@east";
        CommandResult.runJson("init", "--json", "--directory", directory, "--addresses", voters);

        String message = CommandResult.runCommand(
                        "takeover", "--site", "east", "--config", directory.resolve("cluster.properties"))
                .err();

        assertThat(message).contains("site east already has all voters, [1, 2, 3]");
    }

    @Test
    void refusesASiteWithTooFewLearnersAndAShardedCluster() {
        String voters = "localhost:7000@east,localhost:7002@west,localhost:7004";
        CommandResult.runJson("init", "--json", "--directory", directory.resolve("plain"), "--addresses", voters);
        CommandResult.runJson(
                "init",
                "--json",
                "--directory",
                directory.resolve("sharded"),
                "--addresses",
                voters,
                "--shard-addresses",
                "localhost:7006@east/a,localhost:7007@west/b,localhost:7008@c");
        Path shardedFile = directory.resolve("sharded/cluster.properties");
        assertThat(shardedFile)
                .content()
                .contains("replica.2.site=west", "shard.4.site=east", "shard.4.failure_domain=a");

        assertThat(CommandResult.runCommand(
                                "takeover", "--site", "far", "--config", directory.resolve("plain/cluster.properties"))
                        .assertExitStatus(2)
                        .err())
                .contains("has 0 learners in --site far; expected 3 to 6");
        assertThat(CommandResult.runCommand("takeover", "--site", "far", "--config", shardedFile)
                        .assertExitStatus(1)
                        .err())
                .contains("a sharded cluster does not support takeover");
    }
}
