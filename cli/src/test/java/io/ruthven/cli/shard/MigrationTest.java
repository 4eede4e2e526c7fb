package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One cluster migrates to shard servers while clients run. Each test uses a client that has worked before the migration. */
class MigrationTest {
    private static final int SLICE_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Query.Rows DESK = new Query.Rows("desk-1", 0);

    /** The cuts from before {@code finish}, by position. */
    private static final Map<Long, Path> EARLIER_CUTS = new LinkedHashMap<>();

    private static final List<RuthvenClient> CLIENTS = new ArrayList<>();

    @TempDir
    static Path directory;

    private static ClusterFixture fixture;
    private static RuthvenClient accountReader;
    private static RuthvenClient deskReader;
    private static RuthvenClient cutTaker;
    private static LiveBook snapshotBook;
    private static LiveBook cutBook;
    private static LiveBook format1Book;

    /** All rows after the last fill. */
    private static List<PositionRow> expectedRows;

    @BeforeAll
    static void migrateCluster() throws IOException {
        fixture = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        Path oldConfig = Files.copy(getConfigFile(), getConfigFile().resolveSibling("old.properties"));
        SampleBook.loadReferenceData(fixture);
        SampleBook.loadFills(fixture, 1);
        saveCuts();
        accountReader = connectClient(oldConfig);
        deskReader = connectClient(getConfigFile());
        cutTaker = connectClient(oldConfig);
        snapshotBook = startBook(connectClient(oldConfig), 2);
        cutBook = startBook(connectClient(getConfigFile()), 2);
        format1Book = startBook(connectClient(oldConfig), 1);
        assertThat(fixture.runCommand("shard", "migrate", "start")
                        .assertExitStatus(2)
                        .err())
                .contains("shard migrate configure");

        fixture.addShards(3, SLICE_COUNT);
        assertThat(fixture.runCommand("shard", "migrate", "finish")
                        .assertExitStatus(1)
                        .err())
                .contains("shard migrate start");
        assertThat(runStep("start")).isEqualTo("ready");
        assertThat(runStep("start")).isEqualTo("ready");
        SampleBook.loadFills(fixture, 2);
        saveCuts();
        fixture.runJson("eod", "--trade-date=2026-03-02", "--output-directory", directory.resolve("eod"));
        assertThat(accountReader.readPositions(1).join().value()).isNotEmpty();
        assertThat(deskReader.readPositions(DESK, 0).join().value()).isNotEmpty();
        assertThat(sendRequest("/v1/positions?account_id=1", "").get("rows")).isNotEmpty();
        assertThat(sendRequest("/v1/cuts", "{}").get("byte_count").isNumber()).isTrue();
        cutTaker.getCutClient().createCut("copying", "").join().close();
        snapshotBook.createSnapshot("copying").join().close();

        assertThat(runStep("finish")).isEqualTo("sharded");
        SampleBook.loadFills(fixture, 3);
        try (Cut cut = connectClient(getConfigFile())
                .getCutClient()
                .createCut("end", "")
                .join()) {
            expectedRows = listRows(cut);
        }
    }

    @AfterAll
    static void stopCluster() {
        CLIENTS.forEach(RuthvenClient::close);
        fixture.close();
    }

    @Test
    void stepsAreRepeatableAndOnlyAbandonIsRefused() {
        assertThat(List.of(runStep("start"), runStep("finish"), runStep("status")))
                .containsOnly("sharded");
        String config = readConfig();

        assertThat(fixture.runCommand("shard", "migrate", "abandon", "--remove-servers")
                        .assertExitStatus(1)
                        .out())
                .contains("already_sharded");
        assertThat(readConfig()).isEqualTo(config);
    }

    @Test
    void earlierCutsKeepTheirBytes() throws IOException {
        for (Map.Entry<Long, Path> earlier : EARLIER_CUTS.entrySet()) {
            Path file = directory.resolve("again.cut");
            fixture.runJson("cut", "get", earlier.getKey(), "--output", file);
            assertThat(file).hasSameBinaryContentAs(earlier.getValue());
            assertThat(exchangeBytes("/v1/cuts/" + earlier.getKey(), "")).isEqualTo(Files.readAllBytes(file));
            assertThat(fixture.runCommand("cut", "get", earlier.getKey(), "--slices=1-2", "--output", file)
                            .err())
                    .contains("slices 1-2 do not exist; cut " + earlier.getKey() + " has slices 0-0");
        }
    }

    @Test
    void cutClientTakesWholeCutsOnBothSides() {
        CutClient cuts = cutTaker.getCutClient();
        try (Cut later = cuts.createCut("later", "").join();
                Cut earlier = cuts.createCut("copying", "").join();
                Cut last =
                        cuts.getCut(later.getPosition(), new SliceRange(3, 3)).join()) {
            assertThat(listRows(later)).isEqualTo(expectedRows);
            assertThat(List.of(earlier.getSliceCount(), later.getSliceCount())).containsExactly(1, SLICE_COUNT);
            assertThat(last.getChecksum()).isEqualTo(later.getChecksum());
        }
    }

    @Test
    void readsMoveToTheShardServers() {
        List<PositionRow> accountRows =
                expectedRows.stream().filter(row -> row.accountId() == 1).toList();
        List<PositionRow> deskRows =
                expectedRows.stream().filter(row -> row.accountId() % 3 == 1).toList();

        assertThat(deskReader.readPositions(DESK, 0).join().value()).isEqualTo(deskRows);
        assertThat(accountReader.readPositions(1).join().value()).isEqualTo(accountRows);
        assertThat(sendRequest("/v1/positions?desk=desk-1", "").get("rows")).hasSameSizeAs(deskRows);
        assertThat(sendRequest("/v1/positions?account_name=account-1", "").get("rows"))
                .hasSameSizeAs(accountRows);
        assertThat(sendRequest("/v1/cuts", "{}").get("row_count").asInt()).isEqualTo(expectedRows.size());
    }

    @Test
    void snapshotHasAllSlicesAndComesFromTheBookAgain() {
        assertThat(Polling.waitUntil(TIMEOUT, () -> {
                    try (BookSnapshot snapshot = snapshotBook
                            .createSnapshot("snapshot-" + System.nanoTime())
                            .join()) {
                        assertThat(snapshot.getSlices()).isEqualTo(SliceRange.ofAll(SLICE_COUNT));
                        assertThat(snapshot.getLocalRowCount()).isEqualTo(expectedRows.size());
                        return !snapshot.isDownloaded();
                    }
                }))
                .isTrue();
        assertThat(listRows(snapshotBook)).isEqualTo(expectedRows);
    }

    @Test
    void liveBookRendersWholeCutsAgain() {
        assertThat(Polling.waitUntil(TIMEOUT, () -> {
                    try (Cut cut =
                            cutBook.createCut("book-" + System.nanoTime(), "").join()) {
                        assertThat(listRows(cut)).isEqualTo(expectedRows);
                        return cutBook.getVerifiedPosition() == cut.getPosition();
                    }
                }))
                .isTrue();
    }

    @Test
    void bookOfFormat1FollowsTheChangesButTakesNoCut() {
        assertThat(Polling.waitUntil(TIMEOUT, () -> listRows(format1Book).equals(expectedRows)))
                .isTrue();
        assertThatThrownBy(format1Book.createCut("format-1", "")::join).hasMessageContaining("only in format 2");
    }

    @Test
    void earlierEndOfDayIsWrittenAgainOnlyAsAWhole() {
        Path output = directory.resolve("eod-again");
        assertThat(fixture.runCommand("eod", "--trade-date=2026-03-02", "--output-directory", output, "--slices=0-1")
                        .assertExitStatus(1)
                        .err())
                .contains("precedes the migration");

        fixture.runJson("eod", "--trade-date=2026-03-02", "--output-directory", output);
        assertThat(output.resolve("positions.cut")).hasSameBinaryContentAs(directory.resolve("eod/positions.cut"));
    }

    @Test
    void workersUseTheBaselineOfAnEarlierEndOfDay() throws IOException {
        StringBuilder prices = new StringBuilder("date");
        for (String date : List.of("", "2026-02-26", "2026-02-27", "2026-03-02")) {
            prices.append(date);
            for (int id = 1; id <= 20; id++) {
                prices.append(date.isEmpty() ? ",S" + id : "," + (90 + date.charAt(9) % 7));
            }
            prices.append('\n');
        }
        Path pricesFile = fixture.writeCsv("prices", prices.toString());
        List<JsonNode> profits = new ArrayList<>();
        for (String slices : List.of("0-3", "0,1-3")) {
            Path output = directory.resolve("risk-" + slices);
            fixture.runCommand(
                            "risk",
                            "watch",
                            "--window=2",
                            "--count=1",
                            "--prices",
                            pricesFile,
                            "--output-directory",
                            output,
                            "--slices",
                            slices)
                    .assertExitStatus(0);
            profits.add(JsonMapper.shared().readTree(output.resolve("latest")).at("/firm/profit_since_eod"));
        }
        assertThat(profits.get(0).isString()).isTrue();
        assertThat(profits.get(1)).isEqualTo(profits.get(0));
    }

    private static String runStep(String step) {
        return fixture.runJson("shard", "migrate", step, "--timeout=" + TIMEOUT.toSeconds() + "s")
                .get("phase")
                .asString();
    }

    private static void saveCuts() {
        for (int format = 1; format <= 2; format++) {
            Path file = directory.resolve("earlier-" + EARLIER_CUTS.size() + ".cut");
            JsonNode created = fixture.runJson("cut", "create", "--cut-format", format, "--output", file);
            EARLIER_CUTS.put(created.get("position").asLong(), file);
        }
    }

    private static RuthvenClient connectClient(Path configFile) {
        RuthvenClient client = RuthvenClient.connect(configFile);
        CLIENTS.add(client);
        return client;
    }

    private static LiveBook startBook(RuthvenClient client, int format) {
        try (Cut cut = client.getCutClient()
                .createCut("start-" + CLIENTS.size(), "", format)
                .join()) {
            return client.getHistoryClient().startLiveBook(cut);
        }
    }

    private static List<PositionRow> listRows(LiveBook book) {
        List<PositionRow> rows = new ArrayList<>();
        book.forEachRow(rows::add);
        return rows;
    }

    private static List<PositionRow> listRows(Cut cut) {
        List<PositionRow> rows = new ArrayList<>();
        for (var row = cut.openCursor(); row.advance(); ) {
            rows.add(new PositionRow(
                    row.getAccountId(), row.getInstrumentId(), row.getDecimalQuantity(), row.getDecimalCash()));
        }
        return rows;
    }

    private static Path getConfigFile() {
        return fixture.getCluster().getConfigFile();
    }

    private static String readConfig() {
        return ClusterConfig.load(getConfigFile()).getProperties().formatText();
    }

    private static JsonNode sendRequest(String path, String body) {
        return JsonMapper.shared().readTree(exchangeBytes(path, body));
    }

    /** Sends a POST unless {@code body} is empty, and requires success. */
    private static byte[] exchangeBytes(String path, String body) {
        HttpResponse<byte[]> response = fixture.sendHttpRequest(1, getConfigFile(), path, body);
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body();
    }
}
