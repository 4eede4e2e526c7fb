package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Which archives a rebooking reads after restatements and restores. */
class RebookingArchiveTest {
    private static final String OPTION = "--rebook-closed-dates";
    private static final String HEADER =
            "trade_date,source,fill_id,account_id,instrument_id,quantity,price,action,original_fill_id,group_id\n";
    private static final String SENT_ROWS = "2026-03-02,1,sent,1,1,1,10,,,\n2026-03-03,1,sent,1,1,2,10,,,\n";

    @TempDir
    Path directory;

    private ClusterFixture cluster;

    @BeforeEach
    void startCluster() throws IOException {

        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "cluster"), LocalClusterSettings.DEFAULT.withReplicaCount(1));
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n2,OIL,1\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
        cluster.runJson("source", "define", "--source=1", "--from-date=2026-03-02", "--in-date-order");
        loadFills(SENT_ROWS).assertExitStatus(0);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void archiveOfAClosingThatARestoreUndidIsNotRead() throws IOException {
        Path backup = directory.resolve("backup");
        loadFills("2026-03-02,9,sent,1,1,4,10,,,\n").assertExitStatus(0);
        cluster.runJson("eod", "--trade-date=2026-03-03", "--output-directory", directory.resolve("eod/2026-03-03"));
        cluster.runJson("backup", "--output-directory", backup);
        runEndOfDay("2026-03-03");
        cluster.restoreBackup(backup);
        String row = "2026-03-02,9,late,1,1,8,10,,,\n";
        loadFills(row).assertExitStatus(0);
        runEndOfDay("2026-03-03");
        runEndOfDay("2026-03-04");
        deleteHistory("2026-03-03");

        String extracts = "--extracts=" + directory.resolve("eod");
        loadFills(row, OPTION, extracts).assertExitStatus(0);
        try (DirectoryStream<Path> replaced =
                Files.newDirectoryStream(directory.resolve("eod/2026-03-03"), "cluster-*")) {
            Files.move(replaced.iterator().next(), directory.resolve("eod/before-restore"));
        }
        assertThat(loadFills(row, OPTION, extracts).assertExitStatus(1).err()).contains("before-restore", "differ");
        assertThat(getQuantity()).isEqualTo("15");
    }

    @Test
    void restatementsKeepTheArchiveOfDeletedHistoryAlsoAfterARestore() throws IOException {
        Path backup = directory.resolve("backup");
        Object[] restatement = {
            "eod", "--trade-date=2026-03-03", "--restate", "--output-directory", directory.resolve("eod/2026-03-03")
        };
        runEndOfDay("2026-03-03");
        cluster.runJson("history", "delete", "--through-date=2026-03-03");
        cluster.runJson("backup", "--output-directory", backup);

        assertThat(cluster.runJson(restatement).get("closed_dates")).hasSize(1);
        cluster.restoreBackup(backup);
        assertThat(cluster.runJson(restatement).get("closed_dates")).hasSize(1);
        loadFills(SENT_ROWS, OPTION, "--extracts=" + directory.resolve("eod")).assertExitStatus(0);
        assertThat(getQuantity()).isEqualTo("3");
    }

    /** The last extract before the gap is that of a date with fills, or of one without. */
    @ParameterizedTest
    @ValueSource(strings = {"2026-03-03", "2026-03-04"})
    void findsAGapInTheExtractsWithoutTheClustersListOfRecentDates(String lastDate) {
        String row = "2026-03-05,1,sent,1,1,4,10,,,\n";
        runEndOfDay(lastDate);
        loadFills(row).assertExitStatus(0);
        cluster.runJson(
                "eod", "--trade-date=2026-03-06", "--confirm", "--output-directory", directory.resolve("other"));
        runEndOfDay("2026-04-30");
        deleteHistory("2026-04-30");

        assertThat(loadFills(row, OPTION, "--extracts=" + directory.resolve("eod"))
                        .assertExitStatus(1)
                        .err())
                .containsAnyOf("that covers 2026-03-05", "end of day after 2026-03-04");
    }

    @Test
    void repeatedRestoresKeepTheArchiveOfAClosingBeforeTheBackup() throws IOException {
        Path backup = directory.resolve("backup");
        Path extract = directory.resolve("eod/2026-03-04");
        loadFills("2026-03-02,9,sent,1,1,4,10,,,\n").assertExitStatus(0);
        cluster.runJson("eod", "--trade-date=2026-03-03", "--output-directory", directory.resolve("eod/2026-03-03"));
        loadFills("2026-03-04,9,sent,1,1,4,10,,,\n").assertExitStatus(0);
        cluster.runJson("eod", "--trade-date=2026-03-04", "--output-directory", extract);
        cluster.runJson("backup", "--output-directory", backup);
        runEndOfDay("2026-03-04");

        for (int run = 0; run < 2; run++) {
            cluster.restoreBackup(backup);
            runEndOfDay("2026-03-04");
            assertThat(extract.resolve("fills-2026-03-02.csv.gz")).exists();
        }
    }

    private CommandResult loadFills(String rows, Object... options) {
        return cluster.loadCsv("fills", HEADER + rows, options);
    }

    /** The history stays readable until the next checkpoint is written. */
    private void deleteHistory(String date) {
        cluster.runJson("history", "delete", "--through-date=" + date);
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(1),
                        () -> loadFills(SENT_ROWS, OPTION).err().contains("pass --extracts")))
                .isTrue();
    }

    private void runEndOfDay(String date) {
        cluster.runJson(
                "eod", "--trade-date", date, "--output-directory", directory.resolve("eod/" + date), "--confirm");
    }

    private String getQuantity() {
        JsonNode rows = cluster.runJson("positions", "--account=1").get("rows");
        assertThat(rows).hasSize(1);
        return rows.get(0).get("quantity").asString();
    }
}
