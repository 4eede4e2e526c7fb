package io.ruthven.cli.backup;

import static io.ruthven.cli.testing.CommandResult.runJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Backs up one cluster of real processes, with a replica down, and restores the backup in several ways. */
class BackupRestoreTest {
    private static final String HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";
    private static final String FILLS_BEFORE_CUT = "2026-03-02,1,a1,1,1,10,2.5\n2026-03-02,2,b1,1,1,20,3\n";
    private static final String FILL_AFTER_CUT = "2026-03-02,1,a2,1,1,300,4\n";
    private static final String FILL_AFTER_BACKUP = "2026-03-02,1,a3,1,1,4000,5\n";

    @TempDir
    static Path original;

    private static Path backup;
    private static long cutPosition;
    private static List<String> sharedFiles;

    @TempDir
    Path directory;

    @BeforeAll
    static void createBackup() throws IOException {
        backup = original.resolve("backup");
        try (ClusterFixture fixture = ClusterFixture.start(original)) {
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,50\n")
                    .assertExitStatus(0);
            fixture.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
            fixture.loadCsv("fills", HEADER + FILLS_BEFORE_CUT).assertExitStatus(0);
            fixture.runJson("backup", "--output-directory", original.resolve("earlier"));
            cutPosition = fixture.runJson("cut", "create", "--output", original.resolve("original.cut"))
                    .get("position")
                    .asLong();
            fixture.loadCsv("fills", HEADER + FILL_AFTER_CUT).assertExitStatus(0);
            fixture.getCluster().getReplica(2).kill();
            fixture.runJson("backup", "--output-directory", backup, "--previous", original.resolve("earlier"));
            sharedFiles = listSharedFiles(original.resolve("earlier"));
            fixture.loadCsv("fills", HEADER + FILL_AFTER_BACKUP).assertExitStatus(0);
            fixture.runCommand("backup", "--output-directory", backup).assertExitStatus(2);
        }
    }

    @Test
    void restoresLocalClusterWithNewIdAndOldCuts() throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        JsonNode result = runJson("restore", backup, "--directory", clusterDirectory, "--json");
        assertThat(result.get("cluster_id")).isNotEqualTo(result.get("previous_cluster_id"));
        assertThat(result.get("sources").findValuesAsString("last_fill_id")).containsExactly("a2", "b1");
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
            assertRestored(cluster, 3);
        }
    }

    @Test
    void restoresEachMachineSeparately() throws IOException {
        try (LocalCluster cluster = LocalCluster.create(
                directory.resolve("cluster"), LocalClusterSettings.DEFAULT.withServerSetting("warm_up_rounds", "0"))) {
            Path config = cluster.getConfigFile();
            String clusterId = runJson(
                            "restore",
                            backup,
                            "--config",
                            config,
                            "--id",
                            1,
                            "--data-directory",
                            cluster.getReplica(1).getDataDirectory(),
                            "--json")
                    .get("cluster_id")
                    .asString();
            for (int id = 2; id <= 3; id++) {
                runJson(
                        "restore",
                        backup,
                        "--config",
                        config,
                        "--id",
                        id,
                        "--data-directory",
                        cluster.getReplica(id).getDataDirectory(),
                        "--cluster-id",
                        clusterId,
                        "--json");
            }
            assertRestored(cluster, 3);
        }
    }

    @Test
    void refusesOldClusterIdAndNonEmptyDirectory() throws IOException {
        UUID oldId = BackupManifest.readFrom(backup).summary().clusterId();
        assertThat(CommandResult.runCommand("restore", backup, "--directory", directory, "--cluster-id", oldId)
                        .assertExitStatus(2)
                        .err())
                .contains("--cluster-id " + oldId);
        assertThat(CommandResult.runCommand("restore", backup, "--directory", original.resolve("cluster"))
                        .assertExitStatus(2)
                        .err())
                .contains("is not empty");
    }

    @Test
    void refusesCorruptBackupAndWritesNothing() throws IOException {
        Path earlier = original.resolve("earlier");
        String name = SealedFileNames.formatName(
                SealedFileNames.HISTORY,
                BackupManifest.readFrom(earlier).summary().position());
        byte[] bytes = Files.readAllBytes(earlier.resolve(name));
        bytes[10] ^= 1;
        Files.delete(earlier.resolve(name));
        Files.write(earlier.resolve(name), bytes);
        assertThat(CommandResult.runCommand("restore", earlier, "--directory", directory)
                        .assertExitStatus(1)
                        .err())
                .contains(name);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void incrementalBackupSharesTheEarlierHistory() {
        assertThat(sharedFiles).hasSize(1);
    }

    @Test
    void offlineBackupIncludesTheLogAfterTheLastCheckpoint() throws IOException {
        Path offline = directory.resolve("offline");
        JsonNode manifest = runJson(
                "backup",
                "--data-directory",
                original.resolve("cluster/replica-1"),
                "--output-directory",
                offline,
                "--json");
        assertThat(manifest.get("sources").findValuesAsString("last_fill_id")).containsExactly("a3", "b1");
        runJson("restore", offline, "--directory", directory.resolve("cluster"), "--replicas", 1, "--json");
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"))) {
            assertRestored(cluster, 4);
        }

        Path file = offline.resolve(BackupManifest.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace("\"a3\"", "\"a9\""));
        assertThat(CommandResult.runCommand("restore", offline, "--directory", directory.resolve("other"))
                        .assertExitStatus(1)
                        .err())
                .contains(BackupManifest.FILE_NAME);
    }

    @Test
    void offlineBackupOfACorruptLogFails() throws IOException {
        Path log = Files.createDirectories(directory.resolve("disk/log"));
        Path segment = log.resolveSibling(SealedFileNames.formatName("log", 1));
        Files.copy(original.resolve("cluster/replica-1/log/hard-state"), log.resolve("hard-state"));
        byte[] bytes =
                Files.readAllBytes(original.resolve("cluster/replica-1/log").resolve(segment.getFileName()));
        bytes[10] ^= 1;
        Files.write(segment, bytes);

        assertThat(CommandResult.runCommand(
                                "backup",
                                "--data-directory",
                                log.getParent(),
                                "--output-directory",
                                directory.resolve("offline"))
                        .assertExitStatus(1)
                        .err())
                .contains("the log is unreadable from block 0", "--allow-damaged-log");
    }

    @Test
    void replacesAnInterruptedRestoreUnlessAReplicaHasUsedIt() throws IOException {
        Files.createDirectories(directory.resolve(RestoreCommand.MARKER_NAME));
        Path leftover = Files.createFile(Files.createDirectories(directory.resolve("replica-1/checkpoints"))
                .resolve("000000000000999999"));
        runJson("restore", backup, "--directory", directory, "--replicas", 1, "--json");
        assertThat(leftover).doesNotExist();
        assertThat(directory.resolve(RestoreCommand.MARKER_NAME)).doesNotExist();

        // An interruption after the configuration has been written.
        Files.createDirectories(directory.resolve(RestoreCommand.MARKER_NAME));
        runJson("restore", backup, "--directory", directory, "--replicas", 1, "--json");

        Path used = original.resolve("cluster/replica-3");
        Files.createDirectories(used.resolve(RestoreCommand.MARKER_NAME));
        assertThat(CommandResult.runCommand(
                                "restore",
                                backup,
                                "--config",
                                original.resolve("cluster/cluster.properties"),
                                "--id",
                                3,
                                "--data-directory",
                                used)
                        .assertExitStatus(2)
                        .err())
                .contains("is not empty");
    }

    private static List<String> listSharedFiles(Path earlier) throws IOException {
        List<String> names = new ArrayList<>();
        try (DataDirectory files = DiskDirectory.openReadOnly(earlier)) {
            for (String name : files.listFiles(SealedFileNames.HISTORY)) {
                if (Files.isSameFile(earlier.resolve(name), backup.resolve(name))) {
                    names.add(name);
                }
            }
        }
        return names;
    }

    private void assertRestored(LocalCluster cluster, int expectedFillCount) throws IOException {
        cluster.start();
        Path config = cluster.getConfigFile();
        Path cut = directory.resolve("restored.cut");
        runJson("cut", "get", cutPosition, "--output", cut, "--config", config, "--json");
        assertThat(cut).hasSameBinaryContentAs(original.resolve("original.cut"));

        Path fills = Files.writeString(
                directory.resolve("fills.csv"), HEADER + FILLS_BEFORE_CUT + FILL_AFTER_CUT + FILL_AFTER_BACKUP);
        long restoredPosition = runJson("positions", "--account", 1, "--config", config, "--json")
                .get("position")
                .asLong();
        Path results = directory.resolve("results.csv");
        runJson("load", "fills", fills, "--results", results, "--config", config, "--json");
        // The position tells the restored fills from the new ones, which the client's own retry can make duplicates
        // too.
        assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)))
                .hasSize(4)
                .allMatch(fields -> fields[1].matches("applied|duplicate"))
                .filteredOn(fields -> Long.parseLong(fields[2]) <= restoredPosition)
                .hasSize(expectedFillCount)
                .allMatch(fields -> fields[1].equals("duplicate"));
        assertThat(runJson("positions", "--account", 1, "--config", config, "--json")
                        .at("/rows/0/quantity")
                        .asString())
                .isEqualTo("4330");
    }

    @Test
    void refusesForeignScratchDirectory() throws IOException {
        Path report = Files.writeString(
                Files.createDirectory(directory.resolve("scratch")).resolve("report.csv"), "1");
        CommandResult.runCommand(
                        "backup",
                        "--data-directory",
                        original.resolve("cluster/replica-1"),
                        "--output-directory",
                        directory)
                .assertExitStatus(2);
        assertThat(report).hasContent("1");
    }

    @Test
    void refusesRetentionWithAmbiguousUnit() {
        assertThat(CommandResult.runCommand("cut", "retention", "6M")
                        .assertExitStatus(2)
                        .err())
                .contains("months or minutes");
    }

    @Test
    void printsResendRule() {
        assertThat(CommandResult.runCommand("restore", backup, "--directory", directory, "--replicas", 1)
                        .assertExitStatus(0)
                        .err())
                .contains("from the start of each trade date");
    }
}
