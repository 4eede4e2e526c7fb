package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.shard.file.SliceFileName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes: two ends of day, a deletion of history and a backup, then the loss of every disk. */
class ShardedBackupTest {
    private static final LocalClusterSettings SETTINGS =
            LocalClusterSettings.DEFAULT.withReplicaCount(1).withShardCount(3).withSliceCount(4);

    @TempDir
    static Path original;

    private static Path backup;
    private static long pastPosition;
    private static long deletedPosition;
    private static final List<Long> CUT_POSITIONS = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeAll
    static void createBackup() throws IOException {
        backup = original.resolve("backup");
        try (ClusterFixture fixture = ClusterFixture.start(original, SETTINGS);
                RuthvenClient client = RuthvenClient.connect(
                        ClusterConfig.load(fixture.getCluster().getConfigFile()), ClientSettings.DEFAULT)) {
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,1\n")
                    .assertExitStatus(0);
            fixture.loadCsv("accounts", "account_id,name\n1,a\n2,b\n3,c\n4,d\n5,e\n")
                    .assertExitStatus(0);
            for (int day = 2; day <= 3; day++) {
                LocalDate date = LocalDate.of(2026, 3, day);
                loadFills(fixture, date, "a");
                deletedPosition = client.submit(
                                new PinEndOfDay(date, "eod-" + day, "", CutRoot.FORMAT_VERSION, false, true))
                        .join()
                        .position();
                saveCut(fixture, "cut", "get", deletedPosition);
                assertThat(client.submit(new CloseDates(date, deletedPosition, "", true))
                                .join()
                                .isSuccess())
                        .isTrue();
            }
            assertThat(fixture.runJson("history", "delete", "--through-date=2026-03-03")
                            .get("oldest_position")
                            .asLong())
                    .isEqualTo(deletedPosition);
            fixture.runJson("backup", "--output-directory", original.resolve("earlier"));
            loadFills(fixture, LocalDate.of(2026, 3, 4), "a");
            pastPosition = client.getSliceMap().join().position();
            Instant time = Instant.now();
            loadFills(fixture, LocalDate.of(2026, 3, 4), "b");
            saveCut(fixture, "cut", "create", "--at-time", time);
            saveCut(fixture, "cut", "create");
            fixture.getCluster().getReplica(2).kill();
            fixture.runJson("backup", "--output-directory", backup, "--previous", original.resolve("earlier"));
        }
    }

    @Test
    void restoresEveryCutToMoreShardServers() throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        CommandResult.runCommand("restore", backup, "--directory", clusterDirectory, "--replicas=1", "--shards=4")
                .assertExitStatus(0);
        try (LocalCluster cluster = LocalCluster.open(clusterDirectory)) {
            for (int id : cluster.getReplicaIds()) {
                cluster.overrideSettings(id, Map.of("pretouch_mb", "0", "warm_up_rounds", "0"));
            }
            cluster.start();
            assertThat(cluster.getShardIds()).hasSize(4);
            List<CommandResult> results = CUT_POSITIONS.parallelStream()
                    .map(position -> CommandResult.runCommand(
                            "cut",
                            "get",
                            position,
                            "--output",
                            directory.resolve(position + ".cut"),
                            "--config",
                            cluster.getConfigFile()))
                    .toList();
            results.forEach(result -> result.assertExitStatus(0));
            assertThat(CUT_POSITIONS)
                    .hasSize(4)
                    .allSatisfy(position -> assertThat(directory.resolve(position + ".cut"))
                            .hasSameBinaryContentAs(original.resolve(position + ".cut")));
            assertThat(CommandResult.runCommand(
                                    "cut",
                                    "create",
                                    "--at-position",
                                    pastPosition - 1,
                                    "--output",
                                    directory.resolve("past.cut"),
                                    "--config",
                                    cluster.getConfigFile(),
                                    "--json")
                            .assertExitStatus(0)
                            .getJson()
                            .get("row_count")
                            .asInt())
                    .isEqualTo(5);
            assertThat(CommandResult.runCommand(
                                    "cut",
                                    "create",
                                    "--at-position",
                                    deletedPosition - 1,
                                    "--output",
                                    directory.resolve("deleted.cut"),
                                    "--config",
                                    cluster.getConfigFile())
                            .assertExitStatus(1)
                            .err())
                    .contains("history_deleted");
        }
    }

    @Test
    void eachMachineGetsOnlyItsOwnFilesUnderOneMap() throws IOException {
        Path config = LocalCluster.create(directory.resolve("cluster"), SETTINGS.withShardCount(6))
                .getConfigFile();
        String clusterId = restoreServer(config, 1, "--json")
                .assertExitStatus(0)
                .getJson()
                .get("cluster_id")
                .asString();
        restoreServer(config, 2, "--cluster-id=" + clusterId).assertExitStatus(0);

        assertThat(directory.resolve("server-1/slices")).doesNotExist();
        assertThat(listSliceFiles(directory.resolve("server-2")))
                .hasSize(listSliceFiles(backup).size() / 2);
        assertThat(restoreServer(
                                LocalCluster.create(directory.resolve("other"), SETTINGS)
                                        .getConfigFile(),
                                3,
                                "--cluster-id=" + clusterId)
                        .assertExitStatus(2)
                        .err())
                .contains("with these shard servers");
        assertThat(restoreServer(
                                LocalCluster.create(directory.resolve("slices"), SETTINGS.withSliceCount(8))
                                        .getConfigFile(),
                                3,
                                "--json")
                        .assertExitStatus(2)
                        .err())
                .contains("set slices=4");
        assertThat(restoreServer(
                                LocalCluster.create(directory.resolve("unsharded"), LocalClusterSettings.DEFAULT)
                                        .getConfigFile(),
                                3,
                                "--json")
                        .assertExitStatus(2)
                        .err())
                .contains("lists no shard servers");
        assertThat(directory.resolve("server-3")).doesNotExist();
    }

    @Test
    void interruptedRestoreOfAShardServerIsRepeatedUnlessItHasLaterFiles() throws IOException {
        Path config =
                LocalCluster.create(directory.resolve("cluster"), SETTINGS).getConfigFile();
        Path marker = directory.resolve("server-2/restore.pending");
        restoreServer(config, 2, "--json").assertExitStatus(0);
        Files.createDirectory(marker);
        restoreServer(config, 2, "--json").assertExitStatus(0);

        Files.createDirectory(marker);
        Path laterFile = Files.createFile(directory.resolve("server-2/" + new SliceFileName(1_000_000, 9, 0)));
        assertThat(restoreServer(config, 2, "--json").assertExitStatus(2).err()).contains("never replaces data");
        assertThat(laterFile).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "corrupt", "swapped"})
    void refusesADamagedSliceFileBeforeItWrites(String damage) throws IOException {
        Path copy = directory.resolve("copy");
        try (Stream<Path> paths = Files.walk(backup)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(backup.relativize(path).toString()));
            }
        }
        List<Path> files = listSliceFiles(copy);
        Path file = files.get(files.size() - 1);
        byte[] bytes = Files.readAllBytes(damage.equals("swapped") ? files.get(0) : file);
        bytes[20] ^= (byte) (damage.equals("corrupt") ? 1 : 0);
        Files.write(file, bytes);
        if (damage.equals("missing")) {
            Files.delete(file);
        }

        assertThat(CommandResult.runCommand("restore", copy, "--directory", directory.resolve("cluster"))
                        .assertExitStatus(1)
                        .err()
                        .lines()
                        .reduce((first, last) -> last))
                .hasValueSatisfying(line -> assertThat(line)
                        .startsWith("ruthven:")
                        .contains(file.getFileName().toString()));
        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    @Test
    void offlineBackupOfAVoterNeedsSliceFiles() throws IOException {
        List<Object> arguments = new ArrayList<>(List.of(
                "backup",
                "--data-directory",
                original.resolve("cluster/replica-1"),
                "--output-directory",
                directory.resolve("offline")));
        assertThat(CommandResult.runCommand(arguments.toArray())
                        .assertExitStatus(1)
                        .err())
                .contains("--slice-directory");
        assertThat(directory.resolve("offline/backup.json")).doesNotExist();

        arguments.addAll(List.of(
                "--slice-directory",
                original.resolve("cluster/replica-2"),
                "--slice-directory",
                original.resolve("cluster/replica-3")));
        CommandResult.runCommand(arguments.toArray()).assertExitStatus(0);

        assertThat(listSliceFiles(directory.resolve("offline"))).hasSameSizeAs(listSliceFiles(backup));
        CommandResult.runCommand("restore", directory.resolve("offline"), "--directory", directory.resolve("cluster"))
                .assertExitStatus(0);
    }

    @Test
    void laterBackupSharesTheFilesOfAnEndOfDay() throws IOException {
        Path file = listSliceFiles(backup).get(0);
        assertThat(Files.isSameFile(file, original.resolve("earlier").resolve(backup.relativize(file))))
                .isTrue();
        assertThat(listSliceFiles(backup)).as("two ends of day and one backup").hasSize(3 * SETTINGS.sliceCount());
    }

    private CommandResult restoreServer(Path config, int id, String option) {
        return CommandResult.runCommand(
                "restore",
                backup,
                "--config",
                config,
                "--id",
                id,
                "--data-directory",
                directory.resolve("server-" + id),
                option);
    }

    private static List<Path> listSliceFiles(Path root) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve("slices"))) {
            return files.sorted().toList();
        }
    }

    private static void loadFills(ClusterFixture fixture, LocalDate date, String idPrefix) {
        fixture.loadCsv(
                        "fills",
                        SampleBook.FILL_HEADER
                                + IntStream.rangeClosed(1, 5)
                                        .mapToObj(account -> date + ",1," + idPrefix + account + "," + account + ",1,"
                                                + account + ",2\n")
                                        .collect(Collectors.joining()))
                .assertExitStatus(0);
    }

    private static void saveCut(ClusterFixture fixture, Object... command) throws IOException {
        Path file = original.resolve("next.cut");
        long position = fixture.runJson(Stream.concat(Stream.of(command), Stream.of("--output", file))
                        .toArray())
                .get("position")
                .asLong();
        Files.move(file, original.resolve(position + ".cut"));
        CUT_POSITIONS.add(position);
    }
}
