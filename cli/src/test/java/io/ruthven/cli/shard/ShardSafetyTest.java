package io.ruthven.cli.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.FrameProxy;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What keeps a shard server from serving wrong rows or acting for another, with real processes. */
class ShardSafetyTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final LocalClusterSettings SETTINGS =
            LocalClusterSettings.DEFAULT.withReplicaCount(1).withShardCount(3).withSliceCount(4);
    private static final int VOTER_ID = 1;
    private static final int SHARD_ID = 2;
    private static final int QUANTITY = 987_654_321;

    @TempDir
    static Path directory;

    private static ClusterFixture fixture;
    private static LocalCluster cluster;
    private static String expectedRows;

    @BeforeAll
    static void startCluster() throws IOException {
        fixture = ClusterFixture.start(directory, SETTINGS);
        cluster = fixture.getCluster();
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,1\n")
                .assertExitStatus(0);
        fixture.loadCsv("accounts", "account_id,name\n1,original\n").assertExitStatus(0);
        fixture.loadCsv("marks", "instrument_id,mark\n1,2\n", "--marks-version", "close")
                .assertExitStatus(0);
        fixture.loadCsv("fills", SampleBook.FILL_HEADER + "2026-03-02,1,a,1,1," + QUANTITY + ",2\n")
                .assertExitStatus(0);
        expectedRows = SampleBook.exportRows(fixture, directory);
        assertThat(expectedRows).contains("original", Long.toString(QUANTITY));
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @BeforeEach
    void startStoppedServers() throws IOException {
        cluster.start();
    }

    @Test
    void copyWithAnAlteredQuantityStopsServing() throws IOException {
        assertAlteredFeedIsDetected(encodeQuantity(QUANTITY), encodeQuantity(QUANTITY + 1), "its row digest is");
    }

    @Test
    void copyWithAnAlteredAccountStopsServing() throws IOException {
        assertAlteredFeedIsDetected("original", "modified", "the change digest of its bucket");
    }

    @Test
    void supersededProcessStops() {
        LocalReplica server = cluster.getReplica(SHARD_ID);
        try (RuthvenClient client = connectAs("replica-" + SHARD_ID)) {
            long position = client.getSliceMap().join().position();
            assertThat(client.submit(new RegisterShard(SHARD_ID, "domain-1", new UUID(1, 1), position))
                            .join()
                            .isSuccess())
                    .isTrue();
        }

        assertThat(Polling.waitUntil(TIMEOUT, () -> !server.isRunning())).isTrue();
        assertThat(server.getLogFile()).content().contains("another process has registered as shard server 2");
    }

    @Test
    void eachRoleIsLimitedToItsOwnRequests() {
        fixture.runJson("credential", "issue", "gateway", "--role", "gateway", "--sources", "1");
        fixture.runJson("credential", "issue", "reader", "--role", "reader");
        SlicePiece piece = new SlicePiece(0, PieceHash.ofDigest(new byte[32]), new SliceSummary(0, 0, 0));
        Command otherRegistration = new RegisterShard(SHARD_ID + 1, "domain-2", new UUID(1, 1), 1);
        Command otherReport = new SliceReport(1, SHARD_ID + 1, new UUID(1, 1), List.of(piece), 0);
        Watermark cut = new Watermark(SampleBook.createCut(fixture, directory.resolve("roles.cut")), 0);
        Request getPart = new Request.GetPiecePart(cut, CutRoot.FIRST_SLICE_PIECE + 1, 0);
        Request getHeader = new Request.GetPiecePart(cut, CutRoot.HEADER_PIECE, 0);
        Request fetchSlice = new Request.FetchFile("slices/1", 0, 4096);
        Request readRows = new Request.Read(
                new ReadBarrier(Watermark.NONE, false), Query.ReadPages.createRelease(new ReadKey(1, 1, true)));
        Request subscribe = new Request.SubscribeToFeed(Watermark.NONE, 4, List.of(0));

        try (RuthvenClient shard = connectAs("replica-" + SHARD_ID);
                RuthvenClient administrator = connectAs("admin");
                RuthvenClient gateway = connectAs("gateway");
                RuthvenClient reader = connectAs("reader")) {
            assertThat(List.of(
                            shard.submit(otherRegistration),
                            shard.submit(otherReport),
                            shard.submit(new CreateCut("cut", "", CutRoot.FORMAT_VERSION)),
                            administrator.submit(otherRegistration)))
                    .allMatch(result -> result.join().reason() == Reason.FORBIDDEN);
            assertThat(List.of(
                            findError(shard, VOTER_ID, new Request.ListFiles(0)),
                            findError(shard, VOTER_ID, new Request.SubscribeToLog(0)),
                            findError(shard, VOTER_ID, new Request.ForwardSession("admin", "ADMINISTRATOR", "")),
                            findError(
                                    shard,
                                    VOTER_ID,
                                    new Request.Read(new ReadBarrier(Watermark.NONE, false), Query.Table.ACCOUNTS)),
                            findError(shard, SHARD_ID + 1, getPart),
                            findError(shard, VOTER_ID, new Request.FetchFile("checkpoints/1", 0, 4096)),
                            findError(gateway, SHARD_ID, fetchSlice),
                            findError(reader, SHARD_ID, fetchSlice),
                            findError(gateway, SHARD_ID, readRows),
                            findError(gateway, SHARD_ID, getHeader),
                            findError(gateway, SHARD_ID, getPart),
                            findError(gateway, VOTER_ID, subscribe)))
                    .containsOnly(ErrorCode.FORBIDDEN);
            assertThat(findError(reader, SHARD_ID, getPart)).isNull();
            assertThat(findError(reader, SHARD_ID, getHeader)).isNull();
            assertThat(findError(reader, SHARD_ID, new Request.GetPieceLayout(cut, CutRoot.HEADER_PIECE)))
                    .isEqualTo(ErrorCode.NOT_ASSIGNED);
            assertThat(findError(reader, SHARD_ID, subscribe)).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        }
    }

    /** Only names, and the check of IDs against numeric names, need a copy of every slice. */
    @Test
    void fileOfFillsLoadsWithoutShardServers() throws IOException {
        cluster.getProperties()
                .topology()
                .shards()
                .forEach(shard -> cluster.getReplica(shard.getId()).kill());
        String bookedFill = SampleBook.FILL_HEADER + "2026-03-02,1,a,1,1," + QUANTITY + ",2\n";

        fixture.loadCsv("fills", bookedFill).assertExitStatus(0);
        assertThat(fixture.loadCsv("fills", bookedFill.replace("account_id", "account_name"), "--timeout=1s")
                        .assertExitStatus(1)
                        .err())
                .contains("unknown: no_shard_server");
    }

    @Test
    void serverRefusesTheDataDirectoryOfAnother(@TempDir Path otherDirectory) throws IOException {
        cluster.stop();
        Path shardData = cluster.getReplica(SHARD_ID).getDataDirectory();
        assertStartIsRefused(SHARD_ID + 1, shardData, "belongs to shard server 2, not 3");
        assertStartIsRefused(VOTER_ID, shardData, "belongs to a shard server, not to replica 1");
        assertStartIsRefused(
                SHARD_ID,
                cluster.getReplica(VOTER_ID).getDataDirectory(),
                "belongs to a replica, not to shard server 2");

        try (LocalCluster other = LocalCluster.create(otherDirectory, SETTINGS)) {
            Path identityFile = Path.of("shard", "identity");
            Path copy = other.getReplica(SHARD_ID).getDataDirectory().resolve(identityFile);
            Files.createDirectories(copy.resolveSibling(""));
            Files.copy(shardData.resolve(identityFile), copy);

            assertThatThrownBy(other::start).hasMessageContaining("the data directory belongs to cluster");
        }
    }

    private static void assertStartIsRefused(int serverId, Path dataDirectory, String message) {
        assertThat(fixture.runCommand("server", "--id", serverId, "--data-directory", dataDirectory)
                        .assertExitStatus(2)
                        .err())
                .contains(message);
    }

    /** Restarts a shard server behind a proxy that replaces some bytes of its feed. */
    private static void assertAlteredFeedIsDetected(String original, String replacement, String cause)
            throws IOException {
        LocalReplica server = cluster.getReplica(SHARD_ID);
        server.kill();
        InetSocketAddress voter = cluster.getProperties().replicas().get(0).address();
        try (FrameProxy proxy = new FrameProxy()) {
            int port = proxy.startListening(
                    voter,
                    0,
                    frame -> List.of(new String(frame, ISO_8859_1)
                            .replace(original, replacement)
                            .getBytes(ISO_8859_1)));
            Files.writeString(
                    server.getOwnConfigFile(),
                    Files.readString(cluster.getConfigFile()).replace(":" + voter.getPort(), ":" + port));
            server.start();

            JsonNode status = Polling.pollUntil(
                    TIMEOUT,
                    current -> current.at("/replicas/1/damaged").asBoolean(false),
                    () -> fixture.runJson("status"));

            assertThat(status.at("/replicas/1/detail").asString())
                    .contains("the repair of 1 slices", "slice 1 differs", cause);
            assertThat(SampleBook.exportRows(fixture, directory)).isEqualTo(expectedRows);
            Watermark cut = new Watermark(SampleBook.createCut(fixture, directory.resolve("altered.cut")), 0);
            try (RuthvenClient client = connectAs("admin")) {
                assertThat(findError(client, SHARD_ID, new Request.GetPieceLayout(cut, CutRoot.FIRST_SLICE_PIECE + 1)))
                        .isEqualTo(ErrorCode.UNAVAILABLE);
                assertThat(findError(client, SHARD_ID, new Request.GetPieceLayout(cut, CutRoot.FIRST_SLICE_PIECE)))
                        .isNull();
            }
        } finally {
            server.kill();
            Files.deleteIfExists(server.getOwnConfigFile());
        }
    }

    /** Returns the bytes of {@code value} in a fixed-width delta. */
    private static String encodeQuantity(int value) {
        return new String(new ByteWriter().writeInt(value).toByteArray(), ISO_8859_1);
    }

    private static RuthvenClient connectAs(String principal) {
        return RuthvenClient.connect(
                ClusterConfig.loadForPrincipal(cluster.getConfigFile(), principal), ClientSettings.DEFAULT);
    }

    /** Returns null if the server accepts {@code request}. */
    private static @Nullable ErrorCode findError(RuthvenClient client, int serverId, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        client.getLoop().execute(() -> {
            RequestConnection connection = client.getBulkConnector().connect(client.getLoop(), serverId);
            connection.send(request, response::complete);
        });
        return response.join() instanceof Response.Failure failure ? failure.code() : null;
    }
}
