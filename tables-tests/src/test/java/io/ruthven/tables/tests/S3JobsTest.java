package io.ruthven.tables.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.protocol.Sha256;
import io.ruthven.tables.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code backup}, {@code restore} and {@code eod} with S3 URLs. */
@Tag("slow")
class S3JobsTest {
    private final Services services = Services.getShared();
    private final String url = Services.createS3Url();

    @TempDir
    Path directory;

    private Book book;

    @BeforeEach
    void startCluster() throws IOException {
        book = Book.startUnsharded(directory);
    }

    @AfterEach
    void stopCluster() {
        book.close();
    }

    /** F59. */
    @Test
    void backupRestoresAfterAnInterruptionAndADamagedBase() throws Exception {
        String base = url + "/base";
        try (S3Proxy proxy = S3Proxy.refuseRequests(line -> line.matches("PUT .*backup.json"))) {
            book.runAt(proxy.getEndpoint(), "backup", "--output-directory", base)
                    .assertExitStatus(1);
        }
        assertThat(restoreBackup(base, directory.resolve("new"))
                        .assertExitStatus(2)
                        .err())
                .contains(base + "/ is not a complete backup");
        book.runCommand("backup", "--output-directory", base).assertExitStatus(0);
        restoreBackup(base, directory.resolve("new")).assertExitStatus(0);
        assertThat(book.runCommand("backup", "--output-directory", base)
                        .assertExitStatus(2)
                        .err())
                .contains("already holds backup.json");

        book.bookRound("2026-03-02");
        assertThat(book.runCommand("backup", "--output-directory", url + "/second", "--previous", base)
                        .assertExitStatus(0)
                        .err())
                .doesNotContain("downloading " + getFirstHistoryKey(base));
        try (ObjectStore store = services.openStore(base)) {
            store.deleteObject(getFirstHistoryKey(base));
        }
        restoreBackup(base, directory.resolve("damaged")).assertExitStatus(1);
        book.runCommand("backup", "--output-directory", url + "/third", "--previous", base)
                .assertExitStatus(0);

        List<String> backedUpRows = book.computeRows();
        Path cuts = directory.resolve("cuts");
        book.bookRound("2026-03-02");
        long lostPosition = book.publishSuccessfully(cuts);
        replaceClusterData(url + "/third");
        // The restored cluster's cut has a lower position, and is the newer one.
        assertThat(book.publishSuccessfully(cuts, "--keep=1")).isLessThan(lostPosition);
        assertThat(Book.queryDuckDb("SELECT " + Book.COLUMNS + " FROM '" + cuts + "/position=*/*.parquet'"))
                .isEqualTo(backedUpRows);
    }

    @Test
    void shardServerRestoresFromItsOwnSlicesAlone() throws Exception {
        book.close();
        book = Book.startSharded(directory);
        Path original = directory.resolve("original.cut");
        long position = book.cluster
                .runJson("cut", "create", "--output", original)
                .get("position")
                .asLong();
        book.runCommand("backup", "--output-directory", url).assertExitStatus(0);
        LocalCluster cluster = book.cluster.getCluster();
        cluster.stop();
        for (int id : cluster.getReplicaIds()) {
            Files.move(cluster.getReplica(id).getDataDirectory(), directory.resolve("lost-" + id));
        }

        String clusterId = book.runCommand(
                        "restore",
                        url,
                        "--id=1",
                        "--data-directory",
                        cluster.getReplica(1).getDataDirectory())
                .assertExitStatus(0)
                .getJson()
                .get("cluster_id")
                .asString();
        for (int id : cluster.getShardIds()) {
            assertThat(book.runCommand(
                                    "restore",
                                    url,
                                    "--id",
                                    id,
                                    "--cluster-id",
                                    clusterId,
                                    "--data-directory",
                                    cluster.getReplica(id).getDataDirectory())
                            .assertExitStatus(0)
                            .err())
                    .contains("/slices/")
                    .doesNotContain("/history/");
        }
        cluster.start();

        book.cluster.runJson("cut", "get", position, "--output", directory.resolve("restored.cut"));
        assertThat(directory.resolve("restored.cut")).hasSameBinaryContentAs(original);
    }

    @Test
    void dateClosesOnlyOnceItsArchiveIsStored() throws IOException {
        book.bookRound("2026-03-03");
        try (S3Proxy proxy = S3Proxy.refuseRequests(line -> line.matches("PUT .*/fills-.*"))) {
            assertThat(runEod(proxy.getEndpoint(), "2026-03-03")
                            .assertExitStatus(1)
                            .err())
                    .contains("cannot write " + url + "/fills-2026-03-02.csv.gz");
        }
        book.bookRound("2026-03-02");
        try (S3Proxy proxy = S3Proxy.refuseRequests(line -> line.matches("PUT .*/manifest.json"))) {
            runEod(proxy.getEndpoint(), "2026-03-03", "--confirm").assertExitStatus(1);
        }
        JsonNode result =
                runEod(services.s3Endpoint(), "2026-03-03").assertExitStatus(0).getJson();

        assertThat(result.get("closed_dates").toString()).isEqualTo("[\"2026-03-02\"]");
        assertThat(result.get("files").propertyNames()).contains("fills-2026-03-02.csv.gz", "positions.parquet");
        assertThat(verifyExtract("")).contains(result);
        assertThat(runEod(services.s3Endpoint(), "2026-03-04")
                        .assertExitStatus(1)
                        .err())
                .contains("the output directory " + url + "/ holds the extract of 2026-03-03");
    }

    @Test
    void restatementResumesAfterEachWrite() throws IOException {
        JsonNode first =
                runEod(services.s3Endpoint(), "2026-03-02").assertExitStatus(0).getJson();
        book.bookRound("2026-03-02");
        JsonNode second = book.cluster.runJson(
                "eod", "--trade-date", "2026-03-02", "--restate", "--output-directory", directory.resolve("local"));

        AtomicInteger writeCount = new AtomicInteger();
        int runCount = 0;
        try (S3Proxy proxy =
                S3Proxy.refuseRequests(line -> line.matches("(PUT|DELETE) .*") && writeCount.incrementAndGet() > 1)) {
            for (CommandResult result = runEod(proxy.getEndpoint(), "2026-03-02");
                    result.exitStatus() != 0;
                    result = runEod(proxy.getEndpoint(), "2026-03-02")) {
                assertThat(result.err()).contains("AccessDenied");
                assertThat(++runCount).isLessThan(100);
                verifyExtract("");
                verifyExtract("revision-1/");
                writeCount.set(0);
            }
        }
        assertThat(runCount).isGreaterThan(3 * first.get("files").size());
        assertThat(verifyExtract("")).contains(second);
        assertThat(verifyExtract("revision-1/")).contains(first);
    }

    /** The server executes the attempt of a PUT that timed out, after the retry's object was deleted. */
    @Test
    void restatementIsRefusedAndResumesAfterALateWrite() throws IOException {
        JsonNode first =
                runEod(services.s3Endpoint(), "2026-03-02").assertExitStatus(0).getJson();
        book.bookRound("2026-03-02");
        List<Callable<String>> writes = new CopyOnWriteArrayList<>();
        try (S3Proxy proxy = new S3Proxy((line, server) -> {
            if (line.matches("PUT .*/incomplete.json") && writes.add(server) && writes.size() == 2) {
                writes.get(0).call();
            }
            return server.call();
        })) {
            assertThat(runEod(proxy.getEndpoint(), "2026-03-02", "--restate")
                            .assertExitStatus(1)
                            .err())
                    .contains("incomplete.json has other contents");
        }
        assertThat(verifyExtract("")).isEmpty();

        JsonNode second =
                runEod(services.s3Endpoint(), "2026-03-02").assertExitStatus(0).getJson();
        assertThat(second.get("revision").asInt()).isEqualTo(2);
        assertThat(verifyExtract("")).contains(second);
        assertThat(verifyExtract("revision-1/")).contains(first);
    }

    /** A file with equal contents in both revisions has one ETag, so the condition of a late DELETE holds. */
    @Test
    void nextRunRestoresAFileAfterALateDelete() throws Exception {
        runEod(services.s3Endpoint(), "2026-03-02").assertExitStatus(0);
        book.bookRound("2026-03-02");
        List<Callable<String>> deletes = new CopyOnWriteArrayList<>();
        JsonNode second;
        try (S3Proxy proxy = new S3Proxy((line, server) -> {
            if (line.startsWith("DELETE")) {
                deletes.add(server);
            }
            return server.call();
        })) {
            second = runEod(proxy.getEndpoint(), "2026-03-02", "--restate")
                    .assertExitStatus(0)
                    .getJson();
        }
        for (Callable<String> delete : deletes) {
            delete.call();
        }
        try (ObjectStore store = services.openStore(url)) {
            assertThat(store.readObject("later-dated-changes.csv")).isEmpty();
        }

        runEod(services.s3Endpoint(), "2026-03-02").assertExitStatus(0);
        assertThat(verifyExtract("")).contains(second);
    }

    /** With the default timeout, a stalled server could execute an abandoned attempt during a later run. */
    private CommandResult runEod(String endpoint, String tradeDate, String... options) {
        return book.runAt(
                endpoint,
                Stream.concat(
                                Stream.of("eod", "--trade-date", tradeDate, "--output-directory", url, "--timeout=10m"),
                                Stream.of(options))
                        .toArray());
    }

    /** Returns the manifest under {@code prefix}, if any, after comparing every file with it. */
    private Optional<JsonNode> verifyExtract(String prefix) throws IOException {
        try (ObjectStore store = services.openStore(url)) {
            Optional<JsonNode> manifest =
                    store.readObject(prefix + "manifest.json").map(JsonMapper.shared()::readTree);
            for (var file : manifest.map(json -> json.get("files").properties()).orElse(Set.of())) {
                assertThat(store.readObject(prefix + file.getKey()).map(Sha256::computeHex))
                        .as(prefix + file.getKey())
                        .contains(file.getValue().asString());
            }
            return manifest;
        }
    }

    private String getFirstHistoryKey(String backupUrl) throws IOException {
        try (ObjectStore store = services.openStore(backupUrl)) {
            return store.listObjects("history/").firstKey();
        }
    }

    private CommandResult restoreBackup(String backupUrl, Path dataDirectory) {
        return book.runCommand("restore", backupUrl, "--id=1", "--data-directory", dataDirectory);
    }

    private void replaceClusterData(String backupUrl) throws IOException {
        book.cluster.getCluster().stop();
        Path dataDirectory = book.cluster.getCluster().getReplica(1).getDataDirectory();
        Files.move(dataDirectory, directory.resolve("lost"));
        restoreBackup(backupUrl, dataDirectory).assertExitStatus(0);
        book.cluster.getCluster().start();
    }
}
