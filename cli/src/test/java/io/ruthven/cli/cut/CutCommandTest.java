package io.ruthven.cli.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.cli.testing.FrameProxy;
import io.ruthven.client.config.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class CutCommandTest {
    private static final int MIN_CHUNK_BYTES = 10_000;
    private static final String FILL_HEADER = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";
    private static final int ROW_COUNT = 200 * 200;

    private static ClusterFixture cluster;
    private static Path cutFile;
    private static JsonNode created;

    @TempDir
    Path directory;

    @BeforeAll
    static void createCut(@TempDir Path clusterDirectory) throws IOException {
        cluster = ClusterFixture.start(
                clusterDirectory,
                LocalClusterSettings.DEFAULT
                        .withReplicaSetting(1, "shards", "1")
                        .withReplicaSetting(2, "shards", "7"));
        cluster.loadCsv(
                        "instruments",
                        "instrument_id,symbol,multiplier\n"
                                + formatLines(200, index -> (index + 1) + ",S" + index + ",10"))
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name\n" + formatLines(200, index -> (index + 1) + ",A" + index))
                .assertExitStatus(0);
        cluster.loadCsv(
                        "fills",
                        FILL_HEADER
                                + formatLines(
                                        ROW_COUNT, row -> "2027-01-08,1,F" + row + "," + formatKey(row) + ",3,1.5"))
                .assertExitStatus(0);
        cutFile = clusterDirectory.resolve("first.cut");
        created = cluster.runJson("cut", "create", "--request-id", "first", "--cut-format=1", "--output", cutFile);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void everyReplicaAndARepeatedRequestReturnTheSameCut() {
        Path copy = directory.resolve("copy.cut");
        assertThat(created.get("row_count").asInt()).isEqualTo(ROW_COUNT);
        assertThat(cluster.runJson("cut", "create", "--request-id", "first", "--output", copy))
                .isEqualTo(created);
        assertThat(CommandResult.runCommand("cut", "verify", cutFile, "--json").getJson())
                .isEqualTo(created);
        assertThat(cluster.runJson("cut", "list").at("/cuts/0/checksum")).isEqualTo(created.get("checksum"));
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            cluster.runJson("cut", "get", created.get("position"), "--replica", replicaId, "--output", copy);
            assertThat(copy).hasSameBinaryContentAs(cutFile);
        }
    }

    @Test
    void diffShowsALaterFillAndAReleasedCutIsRefused() {
        cluster.loadCsv("fills", FILL_HEADER + "2027-01-08,1,late,5,6,-1,2\n").assertExitStatus(0);
        Path later = directory.resolve("later.cut");
        JsonNode position = cluster.runJson("cut", "create", "--output", later).get("position");

        JsonNode diff = CommandResult.runCommand("cut", "diff", cutFile, later, "--json")
                .getJson();
        assertThat(diff.get("rows")).hasSize(1);
        assertThat(diff.at("/rows/0/cash_change").asString()).isEqualTo("20");

        cluster.runJson("cut", "release", position);
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            assertFailure(
                    cluster.runCommand("cut", "get", position, "--replica", replicaId, "--output", later), "released");
        }
    }

    @Test
    void unknownCutOrMarksVersionLeavesNoFile() {
        Path output = directory.resolve("unknown.cut");

        assertFailure(cluster.runCommand("cut", "get", 2, "--output", output), "no cut");
        assertFailure(cluster.runCommand("cut", "get", 999_999_999, "--output", output), "999999999");
        assertFailure(cluster.runCommand("cut", "create", "--marks-version", "none", "--output", output), "marks");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void retentionPeriodIsSetAndShown() {
        cluster.runJson("cut", "retention", "7d");

        assertThat(cluster.runJson("cut", "retention").get("retention_seconds").asLong())
                .isEqualTo(7 * 86_400);
    }

    @Test
    void alteredFileIsNotExported() throws IOException {
        Path altered = Files.write(directory.resolve("altered.cut"), alterLastByte(Files.readAllBytes(cutFile)));
        Path output = directory.resolve("positions.csv");

        assertFailure(
                CommandResult.runCommand("cut", "export", altered, "--format", "csv", "--output", output),
                "does not match its checksum");
        assertThat(output).doesNotExist();
    }

    @Test
    void reconcileFailsOnlyForABreak() {
        Path broker = cluster.writeCsv(
                "broker",
                "account_id,instrument_id,quantity\n" + formatLines(ROW_COUNT - 200, row -> formatKey(row) + ",3"));

        CommandResult result = CommandResult.runCommand("reconcile", "--cut", cutFile, "--positions", broker);

        assertThat(result.assertExitStatus(1).out()).contains("missing_at_broker", "A199");
        CommandResult.runCommand("reconcile", "--cut", cutFile, "--positions", broker, "--listed-accounts-only")
                .assertExitStatus(0);
    }

    @Test
    void droppedRepeatedAndAlteredChunksAreFetchedAgain() throws IOException {
        AtomicInteger chunkCount = new AtomicInteger();

        CommandResult result = downloadThroughProxy(frame -> switch (chunkCount.incrementAndGet()) {
            case 1 -> List.of();
            case 2 -> List.of(frame, frame);
            case 3 -> List.of(alterLastByte(frame));
            default -> List.of(frame);
        });

        result.assertExitStatus(0);
        assertThat(directory.resolve("proxied.cut")).hasSameBinaryContentAs(cutFile);
        assertThat(chunkCount).hasValueGreaterThanOrEqualTo(5);
    }

    @Test
    void reorderedChunksGiveTheSameFile() throws IOException {
        List<byte[]> frames = new CopyOnWriteArrayList<>();

        CommandResult result = downloadThroughProxy(frame -> {
            frames.add(frame);
            return switch (frames.size()) {
                case 1 -> List.of();
                case 2 -> List.of(frame, frames.get(0));
                default -> List.of(frame);
            };
        });

        result.assertExitStatus(0);
        assertThat(directory.resolve("proxied.cut")).hasSameBinaryContentAs(cutFile);
        assertThat(frames).hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void downloadThatLosesEveryChunkLeavesNoFile() throws IOException {
        downloadThroughProxy(frame -> List.of()).assertExitStatus(1);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void downloadThatNeverGetsAnIntactChunkLeavesNoFile() throws IOException {
        assertFailure(downloadThroughProxy(frame -> List.of(alterLastByte(frame))), "does not match its checksum");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void historyTokenDoesNotOverrideTheConfiguredCluster() throws IOException {
        Path historyFile = directory.resolve("configured.history");
        cluster.runJson("cut", "list", "--history-file", historyFile);
        Path config = cluster.getCluster().getConfigFile();
        UUID otherId = new UUID(1, 1);
        Path otherConfig = Files.writeString(
                config.resolveSibling("other.properties"),
                Files.readString(config).replaceAll("(?m)^cluster_id=.*", "") + "cluster_id=" + otherId + "\n");

        CommandResult result =
                CommandResult.runCommand("cut", "list", "--history-file", historyFile, "--config", otherConfig);

        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.err()).contains("not " + otherId);
    }

    private CommandResult downloadThroughProxy(Function<byte[], List<byte[]>> fault) throws IOException {
        Path config = cluster.getCluster().getConfigFile();
        InetSocketAddress replica = ClusterConfig.load(config).getAddress(1);
        try (FrameProxy proxy = new FrameProxy()) {
            String properties = Files.readString(config)
                    .replace(":" + replica.getPort(), ":" + proxy.startListening(replica, MIN_CHUNK_BYTES, fault));
            Path proxyConfig = Files.writeString(config.resolveSibling("proxy.properties"), properties);
            return CommandResult.runCommand(
                    "cut",
                    "get",
                    created.get("position"),
                    "--config=" + proxyConfig,
                    "--replica=1",
                    "--timeout=5s",
                    "--output=" + directory.resolve("proxied.cut"));
        }
    }

    private static void assertFailure(CommandResult result, String expectedMessage) {
        assertThat(result.assertExitStatus(1).err()).contains(expectedMessage);
    }

    private static byte[] alterLastByte(byte[] bytes) {
        bytes[bytes.length - 1] ^= 1;
        return bytes;
    }

    private static String formatKey(int row) {
        return (1 + row / 200) + "," + (1 + row % 200);
    }

    private static String formatLines(int count, IntFunction<String> formatter) {
        return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining("\n", "", "\n"));
    }
}
