package io.ruthven.cli.eod;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An end of day after a restore, in a directory that has the lost cluster's extract. */
class RestoredExtractTest {
    private static final String HEADER =
            "trade_date,source,fill_id,account_id,instrument_id,quantity,price,action,original_fill_id,original_trade_date\n";

    @TempDir
    Path directory;

    private ClusterFixture cluster;
    private Path backup;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "cluster"), LocalClusterSettings.DEFAULT.withReplicaCount(1));
        backup = directory.resolve("backup");
        loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n");
        loadCsv("accounts", "account_id,name\n1,alpha\n");
        cluster.runJson("source", "define", "--source=1", "--from-date=2026-03-02", "--in-date-order");
        loadCsv("fills", HEADER + "2026-03-02,1,A,1,1,100,50,,,\n2026-03-03,1,B,1,1,1,25,,,\n");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void revisionOfTheBackupReplacesNoRestatement() throws IOException {
        loadCsv("marks", "instrument_id,mark\n1,500\n", "--marks-version=wrong", "--as-of=2026-03-03T21:00:00Z");
        runEndOfDay().assertExitStatus(0);
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=corrected", "--as-of=2026-03-03T21:00:00Z");
        runEndOfDay("--restate", "--marks-version=corrected").assertExitStatus(0);
        cluster.restoreBackup(backup);
        loadCsv("marks", "instrument_id,mark\n1,50\n", "--marks-version=corrected", "--as-of=2026-03-03T21:00:00Z");

        assertThat(runEndOfDay().assertExitStatus(1).err()).contains("revision 2", "--restate");
        runEndOfDay("--restate").assertExitStatus(0);
        assertThat(directory.resolve("eod/manifest.json")).content().contains("corrected");
    }

    @Test
    void lateFillOffsetsNoMissingBookingOfAnotherSource() throws IOException {
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("fills", HEADER + "2026-03-02,2,lost,1,1,5,50,,,\n");
        runEndOfDay("--finished-sources=2").assertExitStatus(0);
        cluster.restoreBackup(backup);
        loadCsv("fills", HEADER + "2026-03-02,1,late,1,1,5,50,,,\n");

        assertThat(runEndOfDay().assertExitStatus(1).err()).contains("from source 2", "--restate");
        assertThat(runEndOfDay("--restate").assertExitStatus(1).err()).contains("from source 2", "--confirm");
    }

    @Test
    void resendWithOtherResultsReplacesNoExtract() throws IOException {
        String cancel = HEADER + "2026-03-03,1,C,,,,,cancel,A,2026-03-02\n";
        String split = "trade_date,booking_id,instrument_id,numerator,denominator,reason\n2026-03-03,S,1,2,1,ratio\n";
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("splits", split);
        cluster.loadCsv("fills", cancel).assertExitStatus(1);
        runEndOfDay().assertExitStatus(0);
        cluster.restoreBackup(backup);
        loadCsv("fills", cancel);
        loadCsv("splits", split);

        String row = "account 1 in ACME had quantity 201 with cash -5025, and has quantity 1 with cash -25";
        assertThat(runEndOfDay().assertExitStatus(1).err()).contains(row, "--restate");
        assertThat(directory.resolve("eod/positions.csv")).content().contains(",201,");
        assertThat(runEndOfDay("--restate").assertExitStatus(0).err()).contains(row);
    }

    @Test
    void archivedPendingCancelIsNotLoaded() throws IOException {
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("fills", HEADER + "2026-03-02,1,C,,,3,,cancel,D,\n2026-03-02,1,D,1,1,700,50,,,\n");
        runEndOfDay("--confirm").assertExitStatus(0);
        cluster.restoreBackup(backup);
        String archive;
        try (InputStream input =
                new GZIPInputStream(Files.newInputStream(directory.resolve("eod/fills-2026-03-02.csv.gz")))) {
            archive = new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }

        assertThat(cluster.loadCsv("fills", archive, "--ignore-column=status")
                        .assertExitStatus(2)
                        .err())
                .contains("status_reason", "source's own");
    }

    @Test
    void refusedRunLetsNoLaterOneCloseItsDate() throws IOException {
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("fills", HEADER + "2026-03-03,1,lost,1,1,5,50,,,\n");
        runEndOfDay("--confirm").assertExitStatus(0);
        cluster.restoreBackup(backup);
        loadCsv("fills", HEADER + "2026-03-03,1,late,1,1,1,50,,,\n2026-03-04,1,next,1,1,1,50,,,\n");
        runEndOfDay().assertExitStatus(1);

        assertThat(cluster.runCommand(
                                "eod",
                                "--trade-date=2026-03-04",
                                "--finished-sources=1",
                                "--output-directory",
                                directory.resolve("next"))
                        .assertExitStatus(1)
                        .err())
                .contains("closes_several_dates");
    }

    @Test
    void otherMarksUnderTheSameNameReplaceNoExtract() throws IOException {
        cluster.runJson("backup", "--output-directory", backup);
        loadCsv("marks", "instrument_id,mark\n1,100\n", "--marks-version=close");
        loadCsv("accounts", "account_id,name,desk\n1,alpha,rates\n");
        runEndOfDay().assertExitStatus(0);
        cluster.restoreBackup(backup);
        loadCsv("marks", "instrument_id,mark\n1,200\n", "--marks-version=close");

        assertThat(runEndOfDay().assertExitStatus(1).err())
                .contains("instrument 1 changed from 100 to 200", "account 1 changed");
    }

    @Test
    void retirementBeforeARestatementIsNoDifference() throws IOException {
        loadCsv("instruments", "instrument_id,symbol,multiplier\n2,FUTURE,1\n");
        loadCsv("fills", HEADER + "2026-03-02,2,F,1,2,5,100,,,\n");
        loadCsv("expiries", "trade_date,booking_id,instrument_id,settlement_price,reason\n2026-03-02,X,2,110,final\n");
        cluster.runJson("backup", "--output-directory", backup);
        runEndOfDay("--confirm").assertExitStatus(0);
        runEndOfDay("--restate").assertExitStatus(0);
        assertThat(directory.resolve("eod/positions.csv")).content().contains("CASH.");
        cluster.restoreBackup(backup);

        runEndOfDay("--confirm").assertExitStatus(0);
    }

    private CommandResult runEndOfDay(String... options) {
        return cluster.runCommand(Stream.concat(
                        Stream.of("eod", "--trade-date=2026-03-03", "--output-directory=" + directory.resolve("eod")),
                        Stream.of(options))
                .toArray());
    }

    private void loadCsv(String kind, String contents, Object... options) {
        cluster.loadCsv(kind, contents, options).assertExitStatus(0);
    }
}
