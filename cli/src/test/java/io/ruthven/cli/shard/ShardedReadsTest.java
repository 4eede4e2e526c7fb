package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.slice.SliceRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A read has the same result on a sharded and an unsharded cluster, apart from its log position. */
class ShardedReadsTest {
    /** Their rows in the first instrument fill several pages of each slice. */
    private static final int ACCOUNT_COUNT = 30_000;

    private static final int LEARNER_ID = 2;

    @TempDir
    static Path directory;

    private static ClusterFixture sharded;
    private static ClusterFixture unsharded;

    @BeforeAll
    static void startClusters() throws IOException {
        LocalClusterSettings settings =
                LocalClusterSettings.DEFAULT.withReplicaCount(1).withLearnerCount(1);
        sharded = ClusterFixture.start(
                Files.createDirectory(directory.resolve("sharded")),
                settings.withShardCount(3).withSliceCount(2));
        unsharded = ClusterFixture.start(Files.createDirectory(directory.resolve("unsharded")), settings);
        for (ClusterFixture cluster : List.of(sharded, unsharded)) {
            cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,1\n2,NQ,20\n3,FLAT,1\n")
                    .assertExitStatus(0);
            cluster.loadCsv(
                            "accounts",
                            "account_id,name,desk\n40001,twin,empty\n40002,twin,\n40003,12,\n"
                                    + formatLines(id -> id + ",Société " + id + ",desk" + id % 1000))
                    .assertExitStatus(0);
            cluster.loadCsv(
                            "fills",
                            "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2026-03-02,1,x,7,2,-3,1.5\n"
                                    + formatLines(id -> "2026-03-02,1,f" + id + "," + id + ",1," + id + ",2"),
                            "--exact-ids")
                    .assertExitStatus(0);
            cluster.runJson("credential", "issue", "gateway", "--role=gateway", "--sources=1");
        }
    }

    @AfterAll
    static void stopClusters() {
        sharded.close();
        unsharded.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --account,7 | 0 | 2
            --account,SOCIÉTÉ 7,--instrument,nq | 0 | 1
            --account,8,--instrument,2 | 0 | 0
            --account,name:12 | 0 | 0
            --account,id:12,--site,main | 0 | 1
            --desk,DESK7 | 0 | 31
            --desk,desk7,--instrument,NQ,--site,main | 0 | 1
            --desk,empty | 0 | 0
            --instrument,ES,--min-position,9 | 0 | 30000
            --instrument,FLAT | 0 | 0
            --account,12 | 2 |
            --account,twin | 2 |
            --account,nobody | 2 |
            --account,50000 | 2 |
            --account,7,--instrument,4 | 2 |
            --instrument,4 | 2 |
            --desk,nothing | 2 |
            """)
    void positionsCommandHasTheSameResult(String arguments, int exitStatus, Integer rowCount) {
        Object[] command = ("positions,--json," + arguments).split(",", -1);
        CommandResult expected = unsharded.runCommand(command).assertExitStatus(exitStatus);
        CommandResult actual = sharded.runCommand(command).assertExitStatus(exitStatus);

        assertThat(maskPosition(actual.out() + actual.err())).isEqualTo(maskPosition(expected.out() + expected.err()));
        if (exitStatus == 0) {
            assertThat(actual.getJson().get("rows")).hasSize(rowCount);
        }
    }

    @Test
    void tableHasOneHeaderAndEveryRow() {
        List<String> lines =
                sharded.runCommand("positions", "--instrument=ES").out().lines().toList();

        assertThat(lines).hasSize(3 + ACCOUNT_COUNT);
        assertThat(lines.get(2).strip()).matches("account_id +instrument_id +quantity +cash +account_name +symbol");
        assertThat(lines.get(lines.size() - 1).strip()).matches("30000 +1 +30000 +-60000 +Société 30000 +ES");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/positions?account_id=7 | false | 200
            /v1/positions?account_name=soci%C3%A9t%C3%A9+7&symbol=NQ | true | 200
            /v1/positions?desk=desk7 | false | 200
            /v1/positions?desk=empty | false | 200
            /v1/positions?symbol=ES | false | 200
            /v1/account?account=soci%C3%A9t%C3%A9+7 | false | 200
            /v1/positions?account_name=twin | false | 400
            /v1/positions?account_id=50000 | false | 404
            /v1/positions?account_id=7&instrument_id=4 | false | 404
            /v1/positions?desk=nothing | false | 404
            /v1/positions?instrument_id=4 | false | 404
            /v1/positions?desk=desk7 | true | 403
            /v1/positions?account_id=7&min_position=5&min_term=99 | false | 409
            """)
    void httpHasTheSameResponse(String path, boolean isGateway, int statusCode) {
        HttpResponse<byte[]> expected = sendRequest(unsharded, 1, isGateway, path, "");
        assertThat(expected.statusCode()).isEqualTo(statusCode);
        for (int replicaId : List.of(1, LEARNER_ID)) {
            HttpResponse<byte[]> actual = sendRequest(sharded, replicaId, isGateway, path, "");

            assertThat(actual.statusCode()).isEqualTo(statusCode);
            assertThat(maskPosition(new String(actual.body(), StandardCharsets.UTF_8)))
                    .isEqualTo(maskPosition(new String(expected.body(), StandardCharsets.UTF_8)));
        }
    }

    @Test
    void gatewayReadsAnAccountByNameButNoDesk() {
        String config = "--config=" + getGatewayConfig(sharded);

        assertThat(CommandResult.runJson("positions", "--account=Société 7", config, "--json")
                        .get("rows"))
                .hasSize(2);
        assertThat(CommandResult.runCommand("positions", "--desk=desk7", config)
                        .assertExitStatus(1)
                        .err())
                .contains("forbidden");
    }

    @Test
    void httpTakesACutAndDownloadsItWholeOrBySlices() throws IOException {
        JsonNode created = JsonMapper.shared()
                .readTree(sendRequest(sharded, LEARNER_ID, false, "/v1/cuts", "{}")
                        .body());
        String path = "/v1/cuts/" + created.get("position");
        Path file = directory.resolve("whole.cut");
        sharded.runJson("cut", "get", created.get("position"), "--output", file);

        assertThat(created.get("row_count").asInt()).isEqualTo(ACCOUNT_COUNT + 1);
        assertThat(file)
                .hasBinaryContent(sendRequest(sharded, 1, false, path, "").body());
        Cut slice = CutFile.readSlices(new ByteArrayInputStream(
                sendRequest(sharded, LEARNER_ID, false, path + "?slices=1", "").body()));
        assertThat(slice.getSlices()).isEqualTo(new SliceRange(1, 1));
        assertThat(slice.getChecksum()).isEqualTo(created.get("checksum").asString());
        assertThat(sendRequest(sharded, 1, false, path + "?slices=1-2", "").statusCode())
                .isEqualTo(404);
        assertThat(sendRequest(sharded, 1, false, path + "?slices=x", "").statusCode())
                .isEqualTo(400);
        assertThat(sendRequest(sharded, 1, true, path, "").statusCode()).isEqualTo(403);

        ByteArrayOutputStream portions = new ByteArrayOutputStream();
        Cut whole = CutFile.readCut(file);
        whole.selectSlices(new SliceRange(0, 0)).writePortion(portions, whole.getSlices());
        slice.writePortion(portions, whole.getSlices());
        assertThat(file).hasBinaryContent(portions.toByteArray());
    }

    @Test
    void httpTakesAPastCut() {
        long position = sharded.runJson("cut", "create", "--output", directory.resolve("later.cut"))
                        .get("position")
                        .asLong()
                + 1;

        JsonNode past = JsonMapper.shared()
                .readTree(sendRequest(sharded, LEARNER_ID, false, "/v1/cuts", "{\"at_position\": " + position + "}")
                        .body());

        assertThat(past.get("position").asLong()).isEqualTo(position);
        assertThat(past.get("row_count").asInt()).isEqualTo(ACCOUNT_COUNT + 1);
    }

    @Test
    void httpDownloadsACutOfFormat2FromAnUnshardedCluster() {
        Path file = directory.resolve("unsharded.cut");
        JsonNode created = unsharded.runJson("cut", "create", "--cut-format=2", "--output", file);

        assertThat(file)
                .hasBinaryContent(sendRequest(unsharded, 1, false, "/v1/cuts/" + created.get("position"), "")
                        .body());
    }

    /** Sends a POST unless {@code body} is empty. */
    private static HttpResponse<byte[]> sendRequest(
            ClusterFixture cluster, int replicaId, boolean isGateway, String path, String body) {
        return cluster.sendHttpRequest(
                replicaId,
                isGateway ? getGatewayConfig(cluster) : cluster.getCluster().getConfigFile(),
                path,
                body);
    }

    private static Path getGatewayConfig(ClusterFixture cluster) {
        return cluster.getCluster().getConfigFile().resolveSibling("credentials/gateway.properties");
    }

    private static String maskPosition(String json) {
        return json.replaceAll("\"(cluster_id|position|term)\":[^,]*,", "");
    }

    private static String formatLines(IntFunction<String> formatter) {
        return IntStream.rangeClosed(1, ACCOUNT_COUNT).mapToObj(formatter).collect(Collectors.joining("\n"));
    }
}
