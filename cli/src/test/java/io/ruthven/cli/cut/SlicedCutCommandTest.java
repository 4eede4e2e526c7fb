package io.ruthven.cli.cut;

import static io.ruthven.cli.testing.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.SnapshotCoverage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares the cuts of format 2 of a sharded and an unsharded cluster with one of format 1. */
class SlicedCutCommandTest {
    private static final int ROW_COUNT = 200 * 200;

    @TempDir
    static Path directory;

    private static ClusterFixture unsharded;
    private static ClusterFixture sharded;

    @BeforeAll
    static void createCuts() throws IOException {
        LocalClusterSettings oneVoter = LocalClusterSettings.DEFAULT.withReplicaCount(1);
        unsharded = startCluster("unsharded", oneVoter);
        sharded = startCluster("sharded", oneVoter.withShardCount(3).withSliceCount(8));
        unsharded.runJson("cut", "create", "--output", getFile("format-1"));
        unsharded.runJson("cut", "create", "--cut-format", 2, "--output", getFile("one-slice"));
        sharded.runJson("cut", "create", "--request-id", "run", "--output", getFile("whole"));
        for (String slices : List.of("0-2", "3", "4-7")) {
            sharded.runJson("cut", "create", "--request-id", "run", "--slices", slices, "--output", getFile(slices));
        }
    }

    @AfterAll
    static void stopClusters() {
        sharded.close();
        unsharded.close();
    }

    @Test
    void exportsAndDiffsAreEqualOnEveryTopology() throws IOException {
        for (String name : List.of("one-slice", "whole")) {
            assertThat(exportRows(name)).hasSize(ROW_COUNT).isEqualTo(exportRows("format-1"));
            assertThat(runCommand("cut", "diff", getFile("format-1"), getFile(name), "--json")
                            .getJson()
                            .get("rows"))
                    .isEmpty();
        }
    }

    @Test
    void getReturnsTheFormatOfThePosition() {
        for (String name : List.of("format-1", "one-slice")) {
            unsharded.runJson("cut", "get", verifyFiles(getFile(name)).get("position"), "--output", getFile("copy"));
            assertThat(getFile("copy")).hasSameBinaryContentAs(getFile(name));
        }
        sharded.runJson(
                "cut", "get", verifyFiles(getFile("whole")).get("position"), "--slices=3", "--output", getFile("copy"));
        assertThat(getFile("copy")).hasSameBinaryContentAs(getFile("3"));
    }

    @Test
    void filesOfWorkersFormTheWholeCut() throws IOException {
        List<String> rows = new ArrayList<>();
        for (String slices : List.of("0-2", "3", "4-7")) {
            rows.addAll(exportRows(slices, "--slices=" + slices));
        }

        assertThat(rows.stream().sorted().toList())
                .isEqualTo(exportRows("whole").stream().sorted().toList());
        assertThat(exportRows("whole", "--slices=3")).isNotEmpty().isEqualTo(exportRows("3", "--slices=3"));
        assertThat(verifyFiles(getFile("3"), getFile("0-2"), getFile("4-7"))).isEqualTo(verifyFiles(getFile("whole")));
        assertThat(verifyFiles(getFile("3"), "--slices=3").get("row_count").asInt())
                .isEqualTo(ROW_COUNT);
        assertFailure(runCommand("cut", "verify", getFile("0-2"), getFile("4-7")), "slices 3-3 of cut");
        assertFailure(runCommand("cut", "verify", getFile("whole"), getFile("3")), "occurs twice");
    }

    @Test
    void toolsRefuseAFileOfSomeSlices() {
        Path file = getFile("0-2");
        String message = "holds only slices 0-2 of 8";

        assertFailure(runCommand("cut", "verify", file), message);
        assertFailure(runCommand("cut", "verify", file, "--slices=2-3"), message);
        assertFailure(runCommand("cut", "diff", getFile("whole"), file), message);
        assertFailure(runCommand("cut", "export", file, "--format=csv", "--output", getFile("refused")), message);
        assertFailure(
                runCommand(
                        "reconcile",
                        "--cut",
                        file,
                        "--positions",
                        sharded.writeCsv("broker", "account_id,instrument_id,quantity\n")),
                message);
        assertFailure(runCommand("cut", "diff", getFile("format-1"), file, "--slices=0"), "equal slice counts");
    }

    @Test
    void impossibleRequestsAreRefusedByName() {
        String output = "--output=" + getFile("refused");

        assertFailure(sharded.runCommand("cut", "create", "--slices=4-8", output), "the cluster has slices 0-7");
        assertFailure(sharded.runCommand("cut", "create", "--slices=first", output), "such as 0-63");
        assertFailure(sharded.runCommand("cut", "create", "--cut-format=1", output), "format");
        assertFailure(sharded.runCommand("cut", "get", 2, output), "no cut");
        assertFailure(unsharded.runCommand("cut", "create", "--cut-format=3", output), "must be 1 or 2");
        assertThat(getFile("refused")).doesNotExist();
    }

    @Test
    void liveBookStartsFromAFileOfFormat2() throws IOException {
        try (RuthvenClient client = RuthvenClient.connect(unsharded.getCluster().getConfigFile());
                LiveBook book = client.getHistoryClient().startLiveBook(CutFile.readCut(getFile("one-slice")));
                Cut cut = book.createCut("live", "").join()) {
            assertThat(cut.getRowCount()).isEqualTo(ROW_COUNT);
            assertThat(book.readPositions(7).value()).hasSize(200);
        }
        try (RuthvenClient client = RuthvenClient.connect(sharded.getCluster().getConfigFile());
                LiveBook book = client.getHistoryClient().startLiveBook(CutFile.readCut(getFile("whole")));
                BookSnapshot snapshot = book.createSnapshot("live").join();
                Cut cut = book.createCut("live", "").join()) {
            SnapshotCoverage coverage = new SnapshotCoverage();
            coverage.addReceipt(snapshot.getReceipt());
            assertThat(coverage.requireComplete()).isEqualTo(SnapshotCoverage.computeChecksum(cut));
            assertThat(coverage.getRowCount()).isEqualTo(ROW_COUNT);
            assertThat(snapshot.getConfirmation().join()).isEqualTo(cut.getChecksum());
            assertThat(book.readPositions(7).value()).hasSize(200);
        }
    }

    private static ClusterFixture startCluster(String name, LocalClusterSettings settings) throws IOException {
        ClusterFixture cluster = ClusterFixture.start(Files.createDirectory(directory.resolve(name)), settings);
        loadLines(
                cluster,
                "instruments",
                "instrument_id,symbol,multiplier",
                200,
                index -> (index + 1) + ",S" + index + ",10");
        loadLines(cluster, "accounts", "account_id,name", 200, index -> (index + 1) + ",A" + index);
        loadLines(
                cluster,
                "fills",
                "trade_date,source,fill_id,account_id,instrument_id,quantity,price",
                ROW_COUNT,
                row -> "2027-01-08,1,F" + row + "," + (1 + row / 200) + "," + (1 + row % 200) + "," + (1 + row)
                        + ",1.5");
        return cluster;
    }

    private static void loadLines(
            ClusterFixture cluster, String kind, String header, int count, IntFunction<String> formatter) {
        cluster.loadCsv(
                        kind,
                        IntStream.range(0, count)
                                .mapToObj(formatter)
                                .collect(Collectors.joining("\n", header + "\n", "\n")))
                .assertExitStatus(0);
    }

    private static Path getFile(String name) {
        return directory.resolve(name + ".cut");
    }

    private static JsonNode verifyFiles(Object... arguments) {
        List<Object> command = new ArrayList<>(List.of("cut", "verify", "--json"));
        command.addAll(List.of(arguments));
        return runCommand(command.toArray()).assertExitStatus(0).getJson();
    }

    private static List<String> exportRows(String name, String... options) throws IOException {
        Path output = directory.resolve("rows.csv");
        List<Object> command =
                new ArrayList<>(List.of("cut", "export", getFile(name), "--format=csv", "--output", output));
        command.addAll(List.of(options));
        runCommand(command.toArray()).assertExitStatus(0);
        return Files.readAllLines(output).stream().skip(1).toList();
    }

    private static void assertFailure(CommandResult result, String expectedMessage) {
        assertThat(result.exitStatus()).isNotZero();
        assertThat(result.err()).contains(expectedMessage);
    }
}
