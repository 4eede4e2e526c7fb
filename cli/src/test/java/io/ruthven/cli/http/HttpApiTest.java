package io.ruthven.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The HTTP API and the status page of three replica processes, through curl and Chromium. */
@Timeout(180)
class HttpApiTest {
    @TempDir
    static Path directory;

    private static ClusterFixture cluster;
    private static Curl gateway;
    private static Curl reader;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory);
        cluster.loadCsv("accounts", "account_id,name\n1,one\n2,two\n3,three\n4,four\n")
                .assertExitStatus(0);
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,A,1\n")
                .assertExitStatus(0);
        cluster.runJson("credential", "issue", "gateway", "--role", "gateway", "--sources", 1);
        cluster.runJson("credential", "issue", "reader", "--role", "reader");
        gateway = new Curl(cluster, "gateway");
        reader = new Curl(cluster, "reader");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void booksFillsThroughFollowerAndReadsThemEverywhere() throws Exception {
        String fill = formatFill("a", 1, "");
        JsonNode booked = gateway.postJson(
                        findFollower(),
                        "/v1/fills",
                        formatBody(
                                fill,
                                fill,
                                fill.replace("187", "188"),
                                formatFill("b", 99, ""),
                                fill.replace("\"source\": 1", "\"source\": 2")))
                .getJson();
        assertThat(booked.findValuesAsString("status"))
                .containsExactly("applied", "duplicate", "conflict", "rejected", "rejected");
        assertThat(booked.findValuesAsString("reason")).endsWith("unknown_account", "forbidden");
        for (int id = 1; id <= 3; id++) {
            JsonNode read = reader.sendRequest(id, "/v1/positions?account_id=1").getJson();
            assertThat(read.get("position").asLong())
                    .isGreaterThanOrEqualTo(booked.get("position").asLong());
            assertThat(read.get("rows")).isEqualTo(Curl.parseJson("""
                    [{"account_id": 1, "instrument_id": 1, "quantity": "100", "cash": "-18725"}]"""));
        }
    }

    @Test
    void appliesNothingOfInvalidRequestOrGroup() throws Exception {
        String valid = formatFill("c", 2, "");
        gateway.postJson(1, "/v1/fills", formatBody(valid, valid.replace("187.25", "1,5")))
                .assertError(400, "fills[1]: field price has the invalid value");
        gateway.postJson(1, "/v1/fills", formatBody(valid.replace("187.25", "1e999999999")))
                .assertError(400, "price");
        gateway.postJson(1, "/v1/fills", formatBody(valid.replace("_id\": 2", "_id\": 2.9")))
                .assertError(400, "account_id");
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("c", 2, ", \"side\": \"sell\"")))
                .assertError(400, "unknown field side");
        gateway.postJson(1, "/v1/fills", "{").assertError(400, "not valid JSON");
        gateway.sendRequest(1, "/v1/fills", "--data", formatBody(valid)).assertError(415, "application/json");

        String group = ", \"group_id\": \"g\"";
        JsonNode results = gateway.postJson(
                        1, "/v1/fills", formatBody(formatFill("c", 2, group), formatFill("d", 99, group)))
                .getJson();
        assertThat(results.findValuesAsString("status")).containsExactly("rejected", "rejected");
        assertThat(reader.sendRequest(1, "/v1/positions?account_id=2")
                        .getJson()
                        .get("rows")
                        .size())
                .isZero();
    }

    @Test
    void downloadsVerifiableCutFromEveryReplica() throws Exception {
        JsonNode created =
                reader.postJson(1, "/v1/cuts", "{\"request_id\": \"r\"}").getJson();
        assertThat(reader.postJson(2, "/v1/cuts", "{\"request_id\": \"r\"}").getJson())
                .isEqualTo(created);
        for (int id = 1; id <= 3; id++) {
            Path file = directory.resolve(id + ".cut");
            assertThat(reader.sendRequest(id, "/v1/cuts/" + created.get("position"), "-o", file.toString())
                            .exitStatus())
                    .isZero();
            assertThat(file).hasSize(created.get("byte_count").asLong());
            assertThat(CommandResult.runCommand("cut", "verify", file, "--json")
                            .getJson()
                            .get("checksum"))
                    .isEqualTo(created.get("checksum"));
        }
        reader.sendRequest(1, "/v1/cuts/999999").assertError(404, "cut_not_found");
    }

    @Test
    void refusesUnauthenticatedWrongRoleAndWrongCluster() throws Exception {
        for (String path : List.of("/", "/health", "/metrics", "/v1/status", "/v1/cuts/1", "/missing")) {
            new Curl(cluster, null).sendRequest(1, path).assertError(401, "unauthenticated");
            new Curl(cluster, null)
                    .sendRequest(1, path, "--user", "admin:wrong")
                    .assertError(401, "unauthenticated");
        }
        reader.postJson(1, "/v1/fills", formatBody(formatFill("e", 1, ""))).assertError(403, "forbidden");
        gateway.postJson(1, "/v1/cuts", "{}").assertError(403, "forbidden");
        gateway.sendRequest(1, "/v1/cuts/1").assertError(403, "forbidden");
        reader.sendRequest(1, "/v1/positions?account_id=1&cluster_id=" + new UUID(9, 9))
                .assertError(409, "wrong_cluster");
        reader.sendRequest(1, "/v1/positions?account_id=1&min_position=2&min_term=999")
                .assertError(409, "history_conflict");
        reader.sendRequest(1, "/v1/positions?account=1").assertError(400, "unknown parameter 'account'");
    }

    @Test
    void exportsEveryMetricThatAlertRulesUse() throws Exception {
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("f", 3, ""))).getJson();
        String metrics = reader.sendRequest(cluster.getCluster().waitForLeader(), "/metrics")
                .body();
        assertThat(metrics).contains("ruthven_leader 1", "ruthven_ready 1");
        assertThat(Pattern.compile("ruthven_(?!certificate)\\w+")
                        .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("\n" + name.group()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/health", "/ready", "/v1/status", "/v1/activity", "/v1/sources", "/v1/cuts"})
    void specifiesEveryResponseField(String path) throws Exception {
        String specification = reader.sendRequest(1, "/openapi.yaml").body();
        assertThat(specification).contains(path + ":");
        assertThat(Pattern.compile("\"(\\w+)\":")
                        .matcher(reader.sendRequest(1, path).getJson().toString())
                        .results())
                .isNotEmpty()
                .allSatisfy(field -> assertThat(specification).contains(field.group(1) + ":"));
    }

    @Test
    void rendersStatusPageInBrowser() throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
                "chromium is not on PATH");
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("g", 4, ""))).getJson();
        cluster.loadCsv("marks", "instrument_id,mark\n1,1\n", "--marks-version", "<b>close</b>")
                .assertExitStatus(0);
        String checksum =
                reader.postJson(1, "/v1/cuts", "{}").getJson().get("checksum").asString();

        String token = Files.readString(
                        reader.config().getCredentialsDirectory().getTokenFile("reader"))
                .strip();
        String page = renderPage("http://reader:" + token + "@"
                + ReplicaAddress.formatAddress(reader.config().getHttpAddress(1)) + "/#4");
        assertThat(page)
                .contains(">leader<", ">follower<", ">2027-01-08<", checksum, "&lt;b&gt;close&lt;/b&gt;", ">-18725<")
                .doesNotContain("Unavailable");
    }

    private static String renderPage(String url) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("browser"),
                "--virtual-time-budget=900",
                "--dump-dom",
                url));
        if (System.getProperty("user.name").equals("root")) {
            command.add(1, "--no-sandbox");
        }
        Process browser = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        return new String(browser.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static int findFollower() throws IOException {
        return cluster.getCluster().waitForLeader() % 3 + 1;
    }

    private static String formatFill(String fillId, int accountId, String extraFields) {
        return """
                {"trade_date": "2027-01-08", "source": 1, "fill_id": "%s", "account_id": %d, "instrument_id": 1,
                 "quantity": 100, "price": "187.25"%s}""".formatted(fillId, accountId, extraFields);
    }

    private static String formatBody(String... fills) {
        return "{\"fills\": [" + String.join(",", fills) + "]}";
    }
}
