package io.ruthven.cli.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryDeleteCommandTest {
    @Test
    void deletionOfADateWithoutRestatementNeedsConsentToReleaseACut(@TempDir Path directory) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT)) {
            loadFill(cluster);
            Path file = directory.resolve("intraday.cut");
            Object position = cluster.runJson("cut", "create", "--output", file).get("position");
            Object pinned = cluster.runJson(
                            "eod",
                            "--finished-sources=1",
                            "--trade-date",
                            "2020-03-02",
                            "--output-directory",
                            directory.resolve("eod"))
                    .get("position");

            cluster.runCommand("history", "delete", "--through-date", "2020-03-02")
                    .assertExitStatus(1);
            assertThat(cluster.runJson("history", "show").get("oldest_position").asLong())
                    .isZero();
            cluster.runJson("history", "delete", "--through-date", "2020-03-02", "--release-cuts");

            assertThat(cluster.runJson("history", "show").get("oldest_position"))
                    .isEqualTo(pinned);
            cluster.runCommand("cut", "get", position, "--output", file).assertExitStatus(1);
            cluster.runJson("cut", "get", pinned, "--output", file);
        }
    }

    /** Its log cannot refuse the deletion if a past cut is requested meanwhile. */
    @Test
    void everyDeletionUnderVersion2NeedsConsent(@TempDir Path directory) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(
                directory,
                LocalClusterSettings.DEFAULT.withReplicaCount(1).withServerSetting("max_state_machine_version", "2"))) {
            loadFill(cluster);
            Object pinned = cluster.runJson(
                            "eod",
                            "--finished-sources=1",
                            "--trade-date",
                            "2020-03-02",
                            "--output-directory",
                            directory.resolve("eod"))
                    .get("position");

            assertThat(cluster.runCommand("history", "delete", "--through-date", "2020-03-02")
                            .assertExitStatus(1)
                            .err())
                    .contains("version 2", "--release-cuts");
            assertThat(cluster.runJson("history", "show").get("oldest_position").asLong())
                    .isZero();
            cluster.runJson("history", "delete", "--through-date", "2020-03-02", "--release-cuts");

            assertThat(cluster.runJson("history", "show").get("oldest_position"))
                    .isEqualTo(pinned);
        }
    }

    private static void loadFill(ClusterFixture cluster) {
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,A,1\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name,desk\n1,alpha,\n").assertExitStatus(0);
        cluster.loadCsv(
                        "fills",
                        "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2020-03-02,1,F,1,1,1,1\n")
                .assertExitStatus(0);
    }
}
