package io.ruthven.cli;

import static io.ruthven.cli.testing.CommandResult.runJson;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ZipArchives;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens files that release 0.3.0 (commit 4d49d120) wrote. Never regenerate them from later code.
 *
 * <p>One voter logged every command type of state machine version 3. The backup is of its last checkpoint, and the log
 * tail after that has every type but Genesis and those that take a checkpoint. {@code history.csv} is the release's
 * export of all commands, and {@code resends.csv} has its results for resent bookings, after a restart.
 */
class Version3CompatibilityTest {
    private static final Path FIXTURES = Path.of("src/test/fixtures/release-0.3.0");
    private static final Path DATA_ARCHIVE = FIXTURES.resolve("data-directory.zip");
    private static final long FIRST_EXPORTED_POSITION = 15;
    private static final long CHECKPOINT_POSITION = 129;
    private static final long LAST_POSITION = 235;

    @TempDir
    Path directory;

    @AutoClose
    private LocalCluster cluster;

    private Path dataDirectory;

    @BeforeEach
    void createCluster() throws IOException {
        cluster = LocalCluster.create(
                directory.resolve("cluster"),
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withServerSetting("pretouch_mb", "0")
                        .withServerSetting("warm_up_rounds", "0"));
        dataDirectory = cluster.getReplica(1).getDataDirectory();
    }

    @Test
    void checkpointAndLogTailKeepTheirResultsAndCuts() throws IOException {
        ZipArchives.extractAll(DATA_ARCHIVE, dataDirectory);
        cluster.start();

        assertSameHistory(LAST_POSITION);
        assertSameCuts(LAST_POSITION, 10);
        assertSameResendResults();
    }

    @Test
    void replayOfTheWholeLogWritesTheSameFiles() throws IOException {
        ZipArchives.extractMatching(DATA_ARCHIVE, dataDirectory, name -> name.startsWith("/log/"));
        cluster.start();

        assertSameHistory(LAST_POSITION);
        assertSameCuts(LAST_POSITION, 10);
        Path released = directory.resolve("released");
        ZipArchives.extractMatching(DATA_ARCHIVE, released, name -> name.matches("/(checkpoints|history)/0*12[69]"));
        try (Stream<Path> paths = Files.walk(released)) {
            assertThat(paths.filter(Files::isRegularFile))
                    .hasSize(4)
                    .allSatisfy(expected -> assertThat(dataDirectory.resolve(released.relativize(expected)))
                            .hasSameBinaryContentAs(expected));
        }
    }

    @Test
    void backupRestoresItsResultsAndCuts() throws IOException {
        Path backup = directory.resolve("backup");
        ZipArchives.extractAll(FIXTURES.resolve("backup.zip"), backup);
        runClientCommand("restore", backup, "--id=1", "--data-directory", dataDirectory);
        cluster.start();

        assertSameHistory(CHECKPOINT_POSITION);
        assertSameCuts(CHECKPOINT_POSITION, 5);
    }

    private void assertSameCuts(long maxPosition, int expectedCutCount) throws IOException {
        int cutCount = 0;
        try (Stream<Path> files = Files.list(FIXTURES.resolve("cuts"))) {
            for (Path expected : files.toList()) {
                long position = runJson("cut", "verify", expected, "--json")
                        .get("position")
                        .asLong();
                if (position <= maxPosition) {
                    Path actual = directory.resolve(expected.getFileName());
                    runClientCommand("cut", "get", position, "--output", actual);
                    assertThat(actual).hasSameBinaryContentAs(expected);
                    cutCount++;
                }
            }
        }
        assertThat(cutCount).isEqualTo(expectedCutCount);
    }

    /** Allows new columns, and ignores {@code detail}, which is a command's {@code toString()}. */
    private void assertSameHistory(long lastPosition) throws IOException {
        Path export = directory.resolve("history.csv");
        runClientCommand(
                "fills",
                "export",
                "--all-commands",
                "--from=" + FIRST_EXPORTED_POSITION,
                "--to=" + lastPosition,
                "--output",
                export);
        List<NamedCsvRecord> expected = readCsv(FIXTURES.resolve("history.csv")).stream()
                .filter(row -> Long.parseLong(row.getField("position")) <= lastPosition)
                .toList();
        List<NamedCsvRecord> actual = readCsv(export);
        assertThat(actual).isNotEmpty().hasSameSizeAs(expected);
        for (int index = 0; index < expected.size(); index++) {
            Map<String, String> expectedFields = expected.get(index).getFieldsAsMap();
            expectedFields.remove("detail");
            assertThat(actual.get(index).getFieldsAsMap()).containsAllEntriesOf(expectedFields);
        }
    }

    private void assertSameResendResults() throws IOException {
        try (RuthvenClient client = RuthvenClient.connect(cluster.getConfigFile())) {
            assertThat(readCsv(FIXTURES.resolve("resends.csv"))).hasSize(65).allSatisfy(row -> {
                Command command = Command.decode(new ByteReader(HexFormat.of().parseHex(row.getField("command"))));
                Result result = client.submit(command).join();
                assertThat(List.of(
                                result.status().name(),
                                Long.toString(result.position()),
                                result.reason().name()))
                        .as("the result of %s", command)
                        .containsExactly(row.getField("status"), row.getField("position"), row.getField("reason"));
            });
        }
    }

    private void runClientCommand(Object... arguments) {
        runJson(Stream.concat(Stream.of(arguments), Stream.of("--json", "--config", cluster.getConfigFile()))
                .toArray());
    }

    private static List<NamedCsvRecord> readCsv(Path file) throws IOException {
        try (CsvReader<NamedCsvRecord> reader = CsvReader.builder().ofNamedCsvRecord(file)) {
            return reader.stream().toList();
        }
    }
}
