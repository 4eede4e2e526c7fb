package io.ruthven.tables.tests;

import static io.ruthven.tables.tests.Book.queryDuckDb;
import static io.ruthven.tables.tests.Book.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.Sha256;
import io.ruthven.tables.publish.CutPublisher;
import io.ruthven.tables.publish.Destination;
import io.ruthven.tables.publish.ParquetDestination;
import io.ruthven.tables.store.DirectoryStore;
import io.ruthven.tables.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("slow")
class PublishTest {
    @TempDir
    static Path directory;

    private static Services services;
    private static Book sharded;
    private static Book unsharded;

    private final String name = "t" + UUID.randomUUID().toString().substring(0, 8);
    private final String s3Url = Services.createS3Url();

    enum Kind {
        DIRECTORY,
        S3,
        POSTGRES
    }

    @BeforeAll
    static void startClusters() throws IOException {
        services = Services.getShared();
        sharded = Book.startSharded(directory);
        unsharded = Book.startUnsharded(directory);
    }

    @AfterAll
    static void stopClusters() {
        Stream.of(sharded, unsharded).filter(book -> book != null).forEach(Book::close);
    }

    @ParameterizedTest
    @CsvSource({"DIRECTORY, true", "DIRECTORY, false", "S3, true", "S3, false", "POSTGRES, true", "POSTGRES, false"})
    void publishesEveryValueAndPrintsWhatCreateDoes(Kind kind, boolean isSharded) throws Exception {
        Book book = isSharded ? sharded : unsharded;
        JsonNode result =
                publishCut(book, kind, "--request-id", name).assertExitStatus(0).getJson();

        assertThat(readLatestRows(kind)).isEqualTo(book.computeRows());
        assertThat(result)
                .isEqualTo(book.cluster.runJson(
                        "cut", "create", "--request-id", name, "--output", directory.resolve(name + ".cut")))
                .isEqualTo(publishCut(book, kind, "--position", result.get("position"))
                        .assertExitStatus(0)
                        .getJson());
    }

    @ParameterizedTest
    @EnumSource
    void readersSeeTheEarlierCutUntilEverySliceIsFinished(Kind kind) throws Exception {
        publishCut(sharded, kind).assertExitStatus(0);
        List<String> earlierRows = sharded.computeRows();
        sharded.bookRound("2026-03-02");
        assertThat(publishCut(sharded, kind, "--request-id", name, "--finish")
                        .assertExitStatus(1)
                        .err())
                .contains("holds no slice");

        // Two workers overlap, as a repeated straggler does.
        Stream.of("0-3", "2-4", "7")
                .map(slices -> CompletableFuture.supplyAsync(
                        () -> publishCut(sharded, kind, "--request-id", name, "--slices", slices),
                        task -> new Thread(task).start()))
                .toList()
                .forEach(worker -> worker.join().assertExitStatus(0));
        assertThat(publishCut(sharded, kind, "--request-id", name, "--finish")
                        .assertExitStatus(1)
                        .err())
                .contains("slices 5-6", "are missing");
        publishCut(sharded, kind, "--request-id", name, "--slices", "5-6").assertExitStatus(0);
        assertThat(readLatestRows(kind)).isEqualTo(earlierRows);
        if (kind == Kind.DIRECTORY) {
            assertThat(queryDuckDb("SELECT count(*) FROM '" + directory.resolve(name) + "/position=*/*.parquet'"))
                    .containsExactly("900");
        }

        publishCut(sharded, kind, "--request-id", name, "--finish").assertExitStatus(0);
        publishCut(sharded, kind, "--request-id", name, "--slices", "7").assertExitStatus(0);
        assertThat(readLatestRows(kind)).isEqualTo(sharded.computeRows());
    }

    @ParameterizedTest
    @EnumSource
    void keepsTheNewestCutsAndRefusesAnotherCluster(Kind kind) throws Exception {
        long oldPosition = sharded.cluster
                .runJson("cut", "create", "--output", directory.resolve(name + ".cut"))
                .get("position")
                .asLong();
        publishCut(sharded, kind, "--request-id", name, "--slices", "0").assertExitStatus(0);
        sharded.bookRound("2026-03-02");
        List<Long> positions = publishCut(sharded, kind, "--interval=1ms", "--count=3", "--keep=2")
                .assertExitStatus(0)
                .out()
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).get("position").asLong())
                .toList();
        assertThat(listStoredPositions(kind)).containsExactlyInAnyOrderElementsOf(positions.subList(1, 3));

        publishCut(sharded, kind, "--position", oldPosition).assertExitStatus(0);
        assertThat(publishCut(unsharded, kind).assertExitStatus(1).err()).contains("holds the cuts of cluster");
        assertThat(readLatestRows(kind)).isEqualTo(sharded.computeRows());
    }

    @Test
    void smallBatchesGiveTheSameRows() throws Exception {
        try (RuthvenClient client =
                        RuthvenClient.connect(sharded.cluster.getCluster().getConfigFile());
                Destination destination = ParquetDestination.open(new DirectoryStore(directory.resolve(name)), false)) {
            CutPublisher publisher = new CutPublisher(client, 250);
            CutPublisher.PendingCut pending = publisher.requestCut(new CutPublisher.Request(null, name, "", null));
            destination.commitCut(publisher.writeSlices(pending, destination).position());
        }
        assertThat(readLatestRows(Kind.DIRECTORY)).isEqualTo(sharded.computeRows());
    }

    @Test
    void filesAreCompressedAndHaveExactStatisticsAndTheCutsIdentity() throws Exception {
        JsonNode cut = publishCut(unsharded, Kind.DIRECTORY).assertExitStatus(0).getJson();
        String file = "'" + directory.resolve(name) + "/position=" + cut.get("position") + "/slice-000.parquet'";
        assertThat(queryDuckDb("SELECT decode(key), decode(value) FROM parquet_kv_metadata(" + file + ")"))
                .contains(
                        "ruthven.position|" + cut.get("position"),
                        "ruthven.checksum|" + cut.get("checksum").asString());
        for (String column : Book.COLUMNS.split(", ", -1)) {
            // Without a filter, DuckDB could answer from the statistics themselves.
            String expected =
                    "SELECT 'ZSTD', min(%1$s)::text, max(%1$s)::text, count(*) - count(%1$s) FROM %2$s WHERE symbol || desk <> ''";
            assertThat(queryDuckDb("SELECT compression, stats_min_value, stats_max_value, stats_null_count"
                            + " FROM parquet_metadata(" + file + ") WHERE path_in_schema = '" + column + "'"))
                    .isEqualTo(queryDuckDb(expected.formatted(column, file)));
        }
    }

    @Test
    void amountBeyondItsColumnIsRefusedAndFitsAsText() throws Exception {
        try (Book book = Book.startUnsharded(directory)) {
            book.cluster
                    .loadCsv("instruments", "instrument_id,symbol,multiplier,price_scale\n4,BIG,1000000,0\n")
                    .assertExitStatus(0);
            book.cluster.loadCsv("fills", """
                            trade_date,source,fill_id,account_id,instrument_id,quantity,price
                            2026-03-02,1,big,1,4,100000000,100000000
                            """).assertExitStatus(0);
            assertThat(publishCut(book, Kind.DIRECTORY).assertExitStatus(1).err())
                    .contains("cash -10000000000000000000000 of account 1 in instrument 4", "--text-decimals");
            publishCut(book, Kind.DIRECTORY, "--text-decimals").assertExitStatus(0);
            publishCut(book, Kind.POSTGRES).assertExitStatus(0);
            assertThat(readLatestRows(Kind.DIRECTORY))
                    .containsAll(book.computeRows())
                    .isEqualTo(readLatestRows(Kind.POSTGRES))
                    .anyMatch(row -> row.contains("|-10000000000000000000000|"));
        }
    }

    /** F59: the second run needs no new fill. */
    @ParameterizedTest
    @CsvSource({"slice-003", "_manifest", "_latest"})
    void secondRunCompletesAnInterruptedOne(String refusedName) throws Exception {
        try (S3Proxy proxy = S3Proxy.refuseRequests(line -> line.startsWith("PUT") && line.contains(refusedName));
                ObjectStore store = services.openStore(s3Url)) {
            assertThat(sharded.runAt(proxy.getEndpoint(), "cut", "publish", "--to", s3Url, "--request-id", name)
                            .assertExitStatus(1)
                            .err())
                    .contains("cannot write " + s3Url, "AccessDenied");
            assertThat(store.readObject("_latest.json")).isEmpty();
        }
        publishCut(sharded, Kind.S3, "--request-id", name).assertExitStatus(0);
        assertThat(readLatestRows(Kind.S3)).isEqualTo(sharded.computeRows());
    }

    /** F60. */
    @Test
    void partialListingDeletesNothing() throws Exception {
        long first = unsharded.publishSuccessfully(s3Url);
        AtomicInteger listingCount = new AtomicInteger();
        try (S3Proxy proxy =
                new S3Proxy((line, server) -> line.contains("list-type") && listingCount.incrementAndGet() > 1
                        ? S3Proxy.formatResponse(
                                200, S3Proxy.getBody(server.call()).replaceFirst("(?s)</Contents>.*", "</Contents>"))
                        : server.call())) {
            CommandResult result = unsharded.runAt(proxy.getEndpoint(), "cut", "publish", "--to", s3Url, "--keep=1");
            assertThat(result.assertExitStatus(1).err()).contains("cannot list");
            assertThat(listStoredPositions(Kind.S3))
                    .containsExactlyInAnyOrder(
                            first, result.getJson().get("position").asLong());
        }
    }

    @Test
    void intervalContinuesAfterAnOutage() throws Exception {
        AtomicInteger manifestCount = new AtomicInteger();
        try (S3Proxy proxy = S3Proxy.refuseRequests(
                line -> line.matches("PUT .*_manifest.json") && manifestCount.incrementAndGet() == 2)) {
            CommandResult result = unsharded.runAt(
                    proxy.getEndpoint(), "cut", "publish", "--to", s3Url, "--interval=1ms", "--count=2");
            assertThat(result.assertExitStatus(0).err()).contains("trying again");
            assertThat(result.out()).hasLineCount(2);
        }
    }

    /** A cut lists the names of accounts first, but a view can gain columns only at its end. */
    @Test
    void attributesBecomeColumnsAsTheyAreDefined() throws Exception {
        try (Book book = Book.startUnsharded(directory);
                Connection reader = services.connectToPostgres()) {
            publishCut(book, Kind.POSTGRES).assertExitStatus(0);
            book.cluster
                    .loadCsv("instruments", "instrument_id,sector\n1,IT\n", "--attribute=sector")
                    .assertExitStatus(0);
            publishCut(book, Kind.POSTGRES).assertExitStatus(0);
            book.cluster
                    .loadCsv("accounts", "account_id,group\n1,=Ltd\n", "--attribute=group")
                    .assertExitStatus(0);
            publishCut(book, Kind.POSTGRES).assertExitStatus(0);
            publishCut(book, Kind.DIRECTORY).assertExitStatus(0);

            String query =
                    "SELECT \"group\", sector FROM %s WHERE account_id < 3 AND instrument_id < 3 ORDER BY account_id, instrument_id";
            assertThat(queryRows(reader, query.formatted(name)))
                    .containsExactly("=Ltd|IT", "=Ltd|", "|IT", "|")
                    .isEqualTo(queryDuckDb(query.formatted("'" + directory.resolve(name) + "/position=*/*.parquet'")));
        }
    }

    @Test
    void snapshotFromBeforeTheLastSliceSeesNoRow() throws Exception {
        publishCut(sharded, Kind.POSTGRES, "--request-id", name, "--slices", "0-3")
                .assertExitStatus(0);
        try (Connection reader = services.connectToPostgres()) {
            reader.setAutoCommit(false);
            reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            queryRows(reader, "SELECT 1");
            publishCut(sharded, Kind.POSTGRES, "--request-id", name).assertExitStatus(0);
            assertThat(queryRows(reader, "SELECT count(*) FROM " + name)).containsExactly("0");
        }
    }

    @Test
    void openTransactionKeepsItsCutAndDelaysTheNext() throws Exception {
        long first = publishCut(unsharded, Kind.POSTGRES)
                .assertExitStatus(0)
                .getJson()
                .get("position")
                .asLong();
        try (Connection reader = services.connectToPostgres()) {
            reader.setAutoCommit(false);
            queryRows(reader, "SELECT count(*) FROM " + name);
            assertThat(publishCut(unsharded, Kind.POSTGRES, "--request-id", name, "--timeout=3s")
                            .assertExitStatus(1)
                            .err())
                    .contains("lock timeout");
            assertThat(queryRows(reader, "SELECT DISTINCT position FROM " + name))
                    .containsExactly(Long.toString(first));
            reader.commit();

            // A reader of the cut's own table delays only its deletion.
            queryRows(reader, "SELECT count(*) FROM " + name + "_" + first);
            publishCut(unsharded, Kind.POSTGRES, "--request-id", name, "--finish", "--keep=1")
                    .assertExitStatus(0);
            assertThat(listStoredPositions(Kind.POSTGRES)).hasSize(2);
        }
    }

    @Test
    void failuresNameTheCauseAndNoSecret() throws Exception {
        String postgresUrl = services.postgresUrl();
        assertThat(runProcess(s3Url, Map.of("AWS_SECRET_ACCESS_KEY", "hunter2", "AWS_SESSION_TOKEN", "hunter2")))
                .contains("cannot read " + s3Url, "HTTP 4");
        assertThat(runProcess(postgresUrl, Map.of("PGPASSWORD", "hunter2"))).contains("password authentication failed");
        assertThat(runProcess(postgresUrl.replace("?", "/a/b?") + "&password=hunter2", Map.of()))
                .contains("expected jdbc:");
        String address = postgresUrl.split("/", -1)[2];
        for (String url : List.of(
                postgresUrl + "&password=hunter2",
                "jdbc:postgresql://me:hunter2@" + address + "/postgres",
                "jdbc:postgresql://" + address + "/postgres;password=hunter2",
                "postgresql://me:hunter2@" + address + "/postgres",
                "s3://me:hunter2@firm/cuts")) {
            CommandResult result = unsharded.publishCut(url);
            assertThat(result.exitStatus()).isPositive();
            assertThat(result.err() + result.out()).isNotEmpty().doesNotContain("hunter2");
        }
        assertThat(unsharded.publishCut("s3://absent/cuts").assertExitStatus(1).err())
                .contains("NoSuchBucket");
        try (S3Proxy closingServer = new S3Proxy((line, server) -> "")) {
            assertThat(unsharded
                            .runAt(closingServer.getEndpoint(), "cut", "publish", "--to", s3Url)
                            .assertExitStatus(1)
                            .err())
                    .contains("cannot read " + s3Url, closingServer.getEndpoint());
            // It waits for the end of an HTTP request, so the driver gets no answer.
            String silentUrl = closingServer.getEndpoint().replace("http", "jdbc:postgresql") + "/db";
            assertThat(unsharded
                            .publishCut(silentUrl + "?user=me", "--timeout=1s")
                            .assertExitStatus(1)
                            .err())
                    .contains(silentUrl, "timed out");
        }
    }

    /** Returns all that a failing {@code cut publish} prints at the most verbose settings. */
    private static String runProcess(String target, Map<String, String> environment) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                Main.class.getName(),
                "cut",
                "publish",
                "--to",
                target,
                "--s3-endpoint",
                services.s3Endpoint(),
                "--config",
                unsharded.cluster.getCluster().getConfigFile().toString());
        builder.environment().putAll(environment);
        builder.environment()
                .putAll(Map.of(
                        "CLASSPATH",
                        System.getProperty("java.class.path"),
                        "RUTHVEN_LOG_LEVEL",
                        "TRACE",
                        "RUTHVEN_DEBUG",
                        "1"));
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).isPositive();
        assertThat(output).doesNotContain("hunter2");
        return output;
    }

    private CommandResult publishCut(Book book, Kind kind, Object... options) {
        return switch (kind) {
            case DIRECTORY -> book.publishCut(directory.resolve(name), options);
            case S3 -> book.publishCut(s3Url, options);
            case POSTGRES ->
                book.publishCut(
                        services.getJdbcUrl(),
                        Stream.concat(Stream.of("--table", name), Stream.of(options))
                                .toArray());
        };
    }

    private ObjectStore openStore(Kind kind) throws IOException {
        return kind == Kind.S3 ? services.openStore(s3Url) : new DirectoryStore(directory.resolve(name));
    }

    /** Reads as the guide describes, and checks each file against the manifest. */
    private List<String> readLatestRows(Kind kind) throws IOException, SQLException {
        String query = "SELECT " + Book.COLUMNS + " FROM %s ORDER BY account_id, instrument_id";
        if (kind == Kind.POSTGRES) {
            try (Connection connection = services.connectToPostgres()) {
                return queryRows(connection, query.formatted(name));
            }
        }
        Path copies = Files.createTempDirectory(directory, "copies");
        try (ObjectStore store = openStore(kind)) {
            JsonNode manifest = JsonMapper.shared()
                    .readTree(store.readObject("_latest.json").orElseThrow());
            assertThat(manifest.get("files"))
                    .hasSize(manifest.get("slice_count").asInt());
            for (JsonNode file : manifest.get("files")) {
                byte[] bytes = store.readObject(file.get("path").asString()).orElseThrow();
                assertThat(Sha256.computeHex(bytes))
                        .isEqualTo(file.get("sha256").asString());
                Files.write(copies.resolve(file.get("slice") + ".parquet"), bytes);
            }
        }
        return queryDuckDb(query.formatted("'" + copies + "/*.parquet'"));
    }

    /** Includes unfinished cuts. */
    private List<Long> listStoredPositions(Kind kind) throws IOException, SQLException {
        List<String> names = new ArrayList<>();
        if (kind == Kind.POSTGRES) {
            try (Connection connection = services.connectToPostgres()) {
                names.addAll(queryRows(connection, "SELECT tablename FROM pg_tables"));
            }
        } else {
            try (ObjectStore store = openStore(kind)) {
                names.addAll(store.listObjects("").keySet());
            }
        }
        String pattern = ".*(?:position=|" + name + "_)(\\d+).*";
        return names.stream()
                .filter(text -> text.matches(pattern))
                .map(text -> Long.valueOf(text.replaceFirst(pattern, "$1")))
                .distinct()
                .toList();
    }
}
