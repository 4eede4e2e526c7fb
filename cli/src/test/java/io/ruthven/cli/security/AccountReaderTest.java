package io.ruthven.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every name and amount of an account that the credential may not see contains 777. */
class AccountReaderTest {
    private static final LocalDate DATE = LocalDate.of(2026, 3, 2);

    @TempDir
    Path directory;

    @AutoClose
    private ClusterFixture cluster;

    @AutoClose
    private RuthvenClient administrator;

    private Path configFile;
    private String token;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void limitedCredentialSeesNoOtherAccountThroughAnyInterface(int shardCount) throws Exception {
        loadBook(shardCount);
        cluster.runCommand("credential", "issue", "all", "--role=account_reader")
                .assertExitStatus(2);
        cluster.runCommand("credential", "issue", "all", "--role=reader", "--where=desk=rates")
                .assertExitStatus(2);
        cluster.runCommand("credential", "issue", "all", "--role=account_reader", "--where=entity=")
                .assertExitStatus(2);
        JsonNode issued = cluster.runJson(
                "credential",
                "issue",
                "london",
                "--role=account_reader",
                "--where=Entity=SOCIÉTÉ =\\ SA",
                "--where=desk=rates",
                "--where=desk=macro");
        configFile = Path.of(issued.get("config").asString());
        token = Files.readString(Path.of(issued.get("secret_file").asString())).strip();
        long position = administrator.getSummary().join().position();
        // The replica reads the registry periodically.
        while (sendRequest("/v1/marks").statusCode() == 401) {
            Thread.sleep(20);
        }

        assertThat(runLimited("positions", "--account=own").assertExitStatus(0).out())
                .contains("15");
        assertThat(runLimited("changes", "--after=0", "--until=" + position)
                        .assertExitStatus(0)
                        .out())
                .hasLineCount(3)
                .doesNotContain("777");
        assertThat(runLimited("changes", "--after=0", "--until=" + position, "--account=id:7771")
                        .out())
                .isEmpty();
        for (String key : List.of("id:7771", "id:7772", "id:7773", "desk-777", "entity-777")) {
            assertThat(runLimited("positions", "--account=" + key)
                            .assertExitStatus(2)
                            .out())
                    .isEmpty();
        }
        for (String arguments : List.of(
                "positions --desk=rates",
                "positions --instrument=ACME",
                "positions --where=desk=rates",
                "changes --after=0 --reference",
                "cut create --output=" + directory.resolve("denied.cut"),
                "cut list",
                "pending list",
                "fills get --trade-date=2026-03-02 --source=1 --fill-id=a",
                "monitor --listen=127.0.0.1:0")) {
            CommandResult result = runLimited(arguments.split(" "));
            assertThat(result.exitStatus()).as(arguments).isNotZero();
            assertThat(result.err()).as(arguments).containsAnyOf("does not allow", "forbidden", "may not");
        }
        checkHttp(position);
        try (RuthvenClient limited = RuthvenClient.connect(configFile)) {
            assertThat(limited.listAccounts().join().value())
                    .extracting(Account::name)
                    .containsExactly("own", "second");
            setEntity(1, "Other");
            assertThat(limited.listAccounts().join().value())
                    .extracting(Account::name)
                    .containsExactly("second");
            checkDirectRequests(limited);
        }
        assertThat(sendRequest("/v1/positions?account_id=1").statusCode()).isEqualTo(404);

        applyCommand(new PutAccount(new Account(3, "third", "rates")));
        setEntity(3, "Société =\\ SA");
        long lastPosition = administrator.submit(createFill("f", 3, 42)).join().position();
        assertThat(removeTimes(
                        sendRequest("/v1/changes?after=0&until=" + lastPosition).body()))
                .hasLineCount(2)
                .contains("\"42\"")
                .doesNotContain("777");
    }

    /** The account leaves the desk for good, and gets fills at once, while reads of it are in flight. */
    @Test
    void shardedReadHasNoFillFromAfterItsAccountLeftTheCondition() throws Exception {
        loadBook(3);
        JsonNode issued =
                cluster.runJson("credential", "issue", "moving", "--role=account_reader", "--where=desk=moving");
        token = Files.readString(Path.of(issued.get("secret_file").asString())).strip();
        while (sendRequest("/v1/marks").statusCode() == 401) {
            Thread.sleep(20);
        }
        try (RuthvenClient limited =
                RuthvenClient.connect(Path.of(issued.get("config").asString()))) {
            for (int accountId = 100; accountId < 140; accountId++) {
                applyCommand(new PutAccount(new Account(accountId, "moving-" + accountId, "moving")));
                limited.readPositions(accountId).exceptionally(error -> null).join(); // Caches the permitted accounts.
                var reads = new ArrayList<CompletableFuture<Integer>>();
                for (int index = 0; index < 8; index++) {
                    reads.add(limited.readPositions(accountId).handle((rows, error) -> {
                        if (error != null) {
                            assertThat(RequestFailedException.fromCause(error).getCode())
                                    .isEqualTo(ErrorCode.NOT_FOUND);
                        }
                        return error == null ? rows.value().size() : 0;
                    }));
                }
                var unused =
                        administrator.submit(new PutAccount(new Account(accountId, "moving-" + accountId, "other")));
                applyCommand(createFill("moved-" + accountId, accountId, 1));

                assertThat(reads)
                        .allSatisfy(rowCount -> assertThat(rowCount.join()).isZero());
            }
        }
    }

    private void checkHttp(long position) throws Exception {
        assertThat(sendRequest("/v1/account?account=own").body()).contains("\"quantity\":\"15\"");
        assertThat(removeTimes(
                        sendRequest("/v1/changes?after=0&until=" + position).body()))
                .hasLineCount(3)
                .doesNotContain("777");
        assertThat(sendRequest("/v1/positions?account_id=7771").body())
                .isEqualTo(sendRequest("/v1/positions?account_id=7779").body().replace("7779", "7771"));
        for (String path : List.of(
                "account?account=7771",
                "account?account=desk-777",
                "positions?account_name=entity-777",
                "changes?after=0&account_name=desk-777")) {
            assertThat(sendRequest("/v1/" + path).statusCode()).as(path).isEqualTo(404);
        }
        long cutPosition = cluster.runJson("cut", "create", "--output", directory.resolve("whole.cut"))
                .get("position")
                .asLong();
        for (String path : List.of(
                "positions?desk=rates",
                "positions?instrument_id=1",
                "changes?after=0&reference=true",
                "sources",
                "cuts",
                "cuts/" + cutPosition)) {
            assertThat(sendRequest("/v1/" + path).statusCode()).as(path).isEqualTo(403);
        }
    }

    /** A client of its own may ask any server for anything. */
    private void checkDirectRequests(RuthvenClient limited) {
        Watermark watermark = new Watermark(1, 0);
        ReadBarrier barrier = new ReadBarrier(Watermark.NONE, false);
        Selection all = new Selection.Accounts(List.of(), Selection.Accounts.Scope.ALL);
        List<Request> requests = List.of(
                new Request.SubscribeToFeed(Watermark.NONE, 1, List.of(0)),
                new Request.GetPiecePart(watermark, CutRoot.FIRST_SLICE_PIECE, 0),
                new Request.FetchFile("slices/1/0", 0, 1),
                new Request.Read(barrier, Query.ReadPages.createRelease(new ReadKey(1, 1, all))));
        requests.forEach(request -> assertForbidden(limited, 1, request));
        for (ShardAddress shard : limited.getConfig().getShards()) {
            requests.forEach(request -> assertForbidden(limited, shard.getId(), request));
            assertForbidden(limited, shard.getId(), new Request.Read(barrier, new Query.Positions(7771, 0)));
        }
        assertThat(limited.submit(new MarkRead(1, all)).join().reason()).isEqualTo(Reason.FORBIDDEN);
    }

    private static void assertForbidden(RuthvenClient limited, int serverId, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        limited.getLoop()
                .execute(() -> limited.getBulkConnector()
                        .connect(limited.getLoop(), serverId)
                        .send(request, response::complete));
        assertThat(response.join())
                .as("%s to server %d", request, serverId)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure ->
                                assertThat(failure.code()).as(failure.message()).isEqualTo(ErrorCode.FORBIDDEN));
    }

    private void loadBook(int shardCount) throws IOException {
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT.withReplicaCount(1);
        cluster = ClusterFixture.start(
                directory,
                shardCount == 0 ? settings : settings.withShardCount(shardCount).withSliceCount(4));
        administrator = RuthvenClient.connect(cluster.getCluster().getConfigFile());
        applyCommand(new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));
        for (Account account : List.of(
                new Account(1, "own", "Rates"),
                new Account(2, "second", "macro"),
                new Account(7771, "desk-777", "credit"),
                new Account(7772, "entity-777", "rates"),
                new Account(7773, "unset-777", "rates"))) {
            applyCommand(new PutAccount(account));
        }
        IntStream.of(1, 2, 7771).forEach(id -> setEntity(id, "Société =\\ SA"));
        setEntity(7772, "Other");
        applyCommand(new Group(List.of(createFill("a", 7771, 777), createFill("b", 1, 10))));
        applyCommand(createFill("c", 7772, 777));
        applyCommand(createFill("d", 7773, 777));
        applyCommand(createFill("e", 2, 1));
        applyCommand(new Transfer(
                FillId.ofBackOffice(DATE, "move"), 7771, 1, 1, BigDecimal.valueOf(5), BigDecimal.ONE, "777"));
    }

    private static Fill createFill(String id, int accountId, long quantity) {
        return new Fill(
                new FillId(DATE, 1, id), new Execution(accountId, 1, BigDecimal.valueOf(quantity), BigDecimal.ONE, 0));
    }

    private void setEntity(int accountId, String entity) {
        applyCommand(SetAttributes.of(AttributeOwner.ACCOUNT, accountId, Map.of("entity", entity)));
    }

    private void applyCommand(Command command) {
        assertThat(administrator.submit(command).join().status()).isEqualTo(Status.APPLIED);
    }

    /** Removes times, which may contain any digits. */
    private CommandResult runLimited(String... arguments) {
        CommandResult result =
                CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--config=" + configFile))
                        .toArray());
        return new CommandResult(result.exitStatus(), removeTimes(result.out()), result.err());
    }

    private static String removeTimes(String lines) {
        return lines.replaceAll("\"time\":\"[^\"]*\"", "");
    }

    private HttpResponse<String> sendRequest(String path) throws Exception {
        InetSocketAddress address =
                ClusterConfig.load(cluster.getCluster().getConfigFile()).getHttpAddress(1);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + ReplicaAddress.formatAddress(address) + path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + token)
                .build();
        return HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    }
}
