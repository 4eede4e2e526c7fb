package io.ruthven.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.HistoryToken;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command line beside other users, a replaced history and an unavailable cluster. */
@Timeout(120)
class DeploymentTest {
    private static final String FILLS =
            "trade_date,source,fill_id,account,symbol,quantity,price\n2026-03-02,1,a,alpha,ACME,1,1\n2026-03-02,1,b,alpha,ACME,1,1\n";

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        cluster.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n")
                .assertExitStatus(0);
        cluster.loadCsv("fills", FILLS).assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void dataBackupsAndExtractsArePrivate() throws IOException {
        cluster.runJson("eod", "--trade-date", "2026-03-02", "--output-directory", directory.resolve("extract"));
        cluster.runJson("backup", "--output-directory", directory.resolve("backup"));

        for (String name : List.of("cluster/replica-1/log", "cluster/replica-1/history", "extract", "backup")) {
            assertThat(readPermissionsOfNonEmptyFiles(directory.resolve(name)))
                    .as(name)
                    .isNotEmpty()
                    .allSatisfy((file, permissions) ->
                            assertThat(permissions).as("%s", file).isEqualTo("rw-------"));
        }
    }

    /** Omits a file that the running replica renames or deletes between the listing and the read of its attributes. */
    private static Map<Path, String> readPermissionsOfNonEmptyFiles(Path root) throws IOException {
        Map<Path, String> permissionsByFile = new TreeMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(root)) {
            for (Path path : paths) {
                try {
                    PosixFileAttributes attributes = Files.readAttributes(path, PosixFileAttributes.class);
                    if (attributes.isDirectory()) {
                        permissionsByFile.putAll(readPermissionsOfNonEmptyFiles(path));
                    } else if (attributes.isRegularFile() && attributes.size() > 0) {
                        permissionsByFile.put(path, PosixFilePermissions.toString(attributes.permissions()));
                    }
                } catch (NoSuchFileException ignored) {
                    // The file no longer has this name.
                }
            }
        }
        return permissionsByFile;
    }

    @Test
    void streamOfAnotherHistoryFails() {
        CommandResult result =
                cluster.runCommand("changes", "--after", 0, "--until", 4, "--history-token", new UUID(9, 9) + ":4:1");

        assertThat(result.assertExitStatus(1).err()).contains(new UUID(9, 9).toString());
        assertThat(result.out()).isEmpty();
    }

    @Test
    void historyFileFailsEveryCommandInAnotherHistory() throws IOException {
        Path file = directory.resolve("history");
        Path cutFile = directory.resolve("book.cut");
        long position = cluster.runJson("cut", "create", "--output", cutFile, "--history-file", file)
                .get("position")
                .asLong();
        HistoryToken token = HistoryToken.parse(Files.readString(file));
        assertThat(token.position()).isGreaterThanOrEqualTo(position);
        cluster.runJson("cut", "get", position, "--output", cutFile, "--history-file", file);

        for (HistoryToken other : List.of(
                new HistoryToken(token.clusterId(), token.position(), token.term() + 1),
                new HistoryToken(new UUID(9, 9), token.position(), token.term()))) {
            Files.writeString(file, other.toString());
            assertThat(List.of(
                            cluster.runCommand("cut", "get", position, "--output", cutFile, "--history-file", file),
                            cluster.runCommand("positions", "--account", 1, "--history-file", file),
                            cluster.loadCsv("fills", FILLS, "--history-file", file)))
                    .allSatisfy(result -> assertThat(result.assertExitStatus(1).err())
                            .containsPattern("log does not contain|" + other.clusterId()));
            assertThat(file).hasContent(other.toString());
        }
    }

    @Test
    void loadOfAPipeCountsEveryRowAsUnknownWithoutAQuorum() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process writer =
                new ProcessBuilder("cp", cluster.writeCsv("fills", FILLS).toString(), pipe.toString()).start();
        cluster.getCluster().getReplica(1).pause();
        try {
            CommandResult result = cluster.runCommand("load", "fills", pipe, "--timeout", "1s", "--json");
            assertThat(result.assertExitStatus(1).getJson().get("unknown").asInt())
                    .isEqualTo(2);
        } finally {
            cluster.getCluster().getReplica(1).resume();
            writer.destroy();
        }
    }
}
