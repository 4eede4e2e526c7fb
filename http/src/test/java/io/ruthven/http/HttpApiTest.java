package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.NameResolver;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.security.SourceSet;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The HTTP API of three replica processes, through curl. */
@Timeout(180)
class HttpApiTest {
    @TempDir
    static Path directory;

    private static HttpCluster cluster;
    private static Curl gateway;
    private static Curl reader;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new HttpCluster(directory, 3, false);
        cluster.loadReferenceData(
                IntStream.rangeClosed(1, 8)
                        .mapToObj(id -> new Account(id, id < 7 ? "account-" + id : "shared", ""))
                        .toList(),
                List.of(new Instrument(1, "A", BigDecimal.ONE)));
        gateway = cluster.issueCredential(new Principal("gateway", Role.GATEWAY, SourceSet.parse("1")));
        reader = cluster.issueCredential(new Principal("reader", Role.READER));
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
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("c", 2, ", \"sid\": \"sell\"")))
                .assertError(400, "unknown field sid");
        gateway.postJson(1, "/v1/fills", "{").assertError(400, "not valid JSON");
        gateway.postJson(1, "/v1/fills", formatBody("1e2147483648")).assertError(400, "out of range");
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
    void retryAppliesNoFillAfterALaterOne() throws Exception {
        String path = "/v1/fills?client_id=c&sequence=";
        String body = formatBody(
                formatFill("by-name", 20, "").replace("\"account_id\": 20", "\"account_name\": \"late\""),
                formatFill("by-id", 20, ""),
                formatFill("last", 4, ""));
        assertThat(postFills(1, path + 1, body, "status")).containsExactly("rejected", "rejected", "applied");
        cluster.loadReferenceData(List.of(new Account(20, "late", "")), List.of());

        for (int id = 1; id <= 3; id++) {
            assertThat(postFills(id, path + 1, body, "reason"))
                    .containsExactly("unknown_account", "unknown_account", "");
        }
        assertThat(postFills(2, path + 3, body, "status")).containsExactly("applied", "applied", "duplicate");
        String delayed = formatBody(formatFill("delayed", 4, ""));
        assertThat(postFills(3, path + 2, delayed, "reason")).containsExactly("out_of_order");
        assertThat(postFills(3, "/v1/fills?client_id=d&sequence=2", delayed, "status"))
                .containsExactly("applied");
        gateway.postJson(1, "/v1/fills?sequence=4", body).assertError(400, "client_id and sequence");
    }

    @Test
    @Tag("known-issue")
    void retryWithoutSequenceAppliesNoFillAfterALaterOne() throws Exception {
        String body = formatBody(formatFill("unnumbered-first", 30, ""), formatFill("unnumbered-last", 4, ""));
        assertThat(postFills(1, "/v1/fills", body, "status")).containsExactly("rejected", "applied");
        cluster.loadReferenceData(List.of(new Account(30, "unnumbered", "")), List.of());

        String status = postFills(1, "/v1/fills", body, "status").get(0);

        assertThatThrownBy(() -> assertThat(status).isEqualTo("rejected"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("applied");
    }

    @Test
    void retryKeepsTheRejectionOfANameThatIsDefinedLater() throws Exception {
        assertThat(postNamedFill("listed")).containsExactly("rejected");
        cluster.loadReferenceData(List.of(new Account(21, "listed", "")), List.of());

        assertThat(postNamedFill("listed")).containsExactly("rejected");
    }

    @Test
    void retryOfABookedFillIsNotRejectedAfterARename() throws Exception {
        cluster.loadReferenceData(List.of(new Account(22, "former", "")), List.of());
        assertThat(postNamedFill("former")).containsExactly("applied");
        cluster.loadReferenceData(List.of(new Account(22, "renamed", "")), List.of());

        assertThat(postNamedFill("former")).containsExactly("unknown");
    }

    @Test
    void retryOfABookedFillIsNoConflictAfterItsNameIsReassigned() throws Exception {
        cluster.loadReferenceData(List.of(new Account(23, "moved", "")), List.of());
        assertThat(postNamedFill("moved")).containsExactly("applied");
        cluster.loadReferenceData(List.of(new Account(23, "previous", ""), new Account(24, "moved", "")), List.of());
        assertThat(postNamedFill("moved")).containsExactly("unknown");
        String byId = formatFill("moved", 24, "");
        String otherPrice = byId.replace("\"account_id\": 24", "\"account_name\": \"moved\"")
                .replace("187", "188");
        assertThat(postFills(1, "/v1/fills", formatBody(byId, otherPrice), "status"))
                .containsExactly("conflict", "conflict");
    }

    /** A fill whose name was resolved just before a rename is logged after it, with the previous ID. */
    @Test
    void retryOfAFillThatRacedARenameIsNoConflict() throws Exception {
        cluster.loadReferenceData(List.of(new Account(66, "raced", "")), List.of());
        cluster.loadReferenceData(
                List.of(new Account(66, "raced-before", ""), new Account(67, "raced", "")), List.of());
        assertThat(postFills(1, "/v1/fills", formatBody(formatFill("raced", 66, "")), "status"))
                .containsExactly("applied");

        assertThat(postNamedFill("raced")).singleElement().isIn("duplicate", "unknown");
    }

    /** The log does not keep the name under which a fill was sent. */
    @Test
    @Tag("known-issue")
    void fillWithTheIdentityOfAnotherAccountsFillIsAConflict() throws Exception {
        cluster.loadReferenceData(List.of(new Account(61, "booked", ""), new Account(62, "reused", "")), List.of());
        assertThat(postFills(1, "/v1/fills", formatBody(formatFill("reused", 61, "")), "status"))
                .containsExactly("applied");
        assertThat(postNamedFill("booked")).containsExactly("applied");
        var statuses = postNamedFill("reused");

        assertThatThrownBy(() -> assertThat(statuses).containsExactly("conflict"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("unknown");
    }

    /** The state does not keep which names a later definition has changed. */
    @Test
    @Tag("known-issue")
    void fillWithTheIdentityOfAnotherAccountsFillIsAConflictAfterAnUnrelatedDefinition() throws Exception {
        cluster.loadReferenceData(List.of(new Account(63, "holder", ""), new Account(64, "reuser", "")), List.of());
        assertThat(postFills(1, "/v1/fills", formatBody(formatFill("reuser", 63, "")), "status"))
                .containsExactly("applied");
        cluster.loadReferenceData(List.of(new Account(65, "unrelated", "")), List.of());
        var statuses = postNamedFill("reuser");

        assertThatThrownBy(() -> assertThat(statuses).containsExactly("conflict"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("unknown");
    }

    @Test
    void readsOrRefusesEveryNameOfAField() throws Exception {
        cluster.loadReferenceData(List.of(new Account(25, "synonyms", "")), List.of());
        String sale = formatFill("synonyms", 25, ", \"side\": null, \"buy/sell\": \"sell\", \"exec_id\": \"synonyms\"");
        assertThat(postFills(1, "/v1/fills", formatBody(sale), "status")).containsExactly("applied");
        assertThat(reader.sendRequest(1, "/v1/positions?account_id=25")
                        .getJson()
                        .findValuesAsString("quantity"))
                .containsExactly("-100");

        for (String fields : List.of(
                "'original_fill_id': null, 'exec_ref_id': 'E0'",
                "'original_fill_id': '', 'exec_ref_id': 'E0'",
                "'currency': null, 'ccy': 'EUR'",
                "'exec_id': 'other'",
                "'account': 2")) {
            gateway.postJson(1, "/v1/fills", formatBody(formatFill("refused", 25, ", " + fields.replace('\'', '"'))))
                    .assertError(400, "has the invalid value");
        }
    }

    @Test
    void downloadReportsAHistoryConflictBeforeAMissingCut() throws Exception {
        reader.sendRequest(1, "/v1/cuts/2?min_position=2&min_term=999").assertError(409, "history_conflict");
    }

    @Test
    void acceptsTheFieldsOfACsvFile() throws Exception {
        String sale = """
    {"trade_date": "2027-01-08", "source": 1, "fill_id": "sale", "account_name": "Account-5", "symbol": "A",
     "side": "sell", "quantity": 3, "price": 2, "currency": "USD"}""";
        String unknown = sale.replace("Account-5", "nobody");
        assertThat(gateway.postJson(1, "/v1/fills", formatBody(unknown, sale))
                        .getJson()
                        .findValuesAsString("reason"))
                .containsExactly("unknown_account", "");
        assertThat(gateway.postJson(1, "/v1/fills", formatBody(unknown))
                        .getJson()
                        .findValuesAsString("status"))
                .containsExactly("unknown");
        gateway.postJson(1, "/v1/fills", formatBody(sale.replace("USD", "EUR")))
                .assertError(400, "the currency of A is USD");
        gateway.postJson(1, "/v1/fills", formatBody(sale.replace("\"sale\"", "1001.0")))
                .assertError(400, "fill_id");
        assertThat(gateway.sendRequest(2, "/v1/positions?account_name=account-5&symbol=a")
                        .getJson()
                        .findValuesAsString("quantity"))
                .containsExactly("-3");
    }

    @Test
    void distinguishesUnknownAccountFromFlatOne() throws Exception {
        assertThat(reader.sendRequest(1, "/v1/positions?account_id=6").getJson().get("rows"))
                .isEmpty();
        reader.sendRequest(1, "/v1/positions?account_id=99").assertError(404, "account 99 is not defined");
        reader.sendRequest(1, "/v1/positions?account_id=6&instrument_id=9").assertError(404, "instrument 9");
        reader.sendRequest(1, "/v1/positions?account_name=6").assertError(404, "'6' is not defined");
        reader.sendRequest(1, "/v1/positions?account_name=shared").assertError(400, "ambiguous");

        NameResolver names = new NameResolver(cluster.getClient());
        assertThat(names.resolveAccount("ACCOUNT-6").join()).isEqualTo(6);
        assertThat(names.resolveInstrument("A").join()).isEqualTo(1);
        assertThatThrownBy(names.resolveAccount("6")::join).hasMessageContaining("not defined");
        assertThatThrownBy(names.resolveAccount("shared")::join).hasMessageContaining("ambiguous");
        assertThatThrownBy(cluster.getClient().readPositions(99)::join)
                .hasMessageContaining("account 99 is not defined");
    }

    @Test
    void downloadsVerifiableCutFromEveryReplica() throws Exception {
        String request = "{\"request_id\": \"r\", \"cut_format\": 1}";
        JsonNode created = reader.postJson(1, "/v1/cuts", request).getJson();
        assertThat(reader.postJson(2, "/v1/cuts", request).getJson()).isEqualTo(created);
        for (int id = 1; id <= 3; id++) {
            Path file = directory.resolve(id + ".cut");
            assertThat(reader.sendRequest(id, "/v1/cuts/" + created.get("position"), "-o", file.toString())
                            .exitStatus())
                    .isZero();
            assertThat(file).hasSize(created.get("byte_count").asLong());
            try (Cut cut = CutFile.readCut(file)) {
                assertThat(cut.getManifest().getChecksum())
                        .isEqualTo(created.get("checksum").asString());
            }
        }
        reader.sendRequest(1, "/v1/cuts/999999").assertError(404, "cut_not_found");
    }

    @Test
    void retryWithoutAFormatReturnsTheCutOfEitherFormat() throws Exception {
        for (int format = 1; format <= 2; format++) {
            String requestId = "{\"request_id\": \"format-" + format + "\"";
            JsonNode created = reader.postJson(1, "/v1/cuts", requestId + ", \"cut_format\": " + format + "}")
                    .getJson();

            assertThat(reader.postJson(2, "/v1/cuts", requestId + "}").getJson())
                    .isEqualTo(created);
        }
    }

    @Test
    void setsAttributesThatTheNextCutHas() throws Exception {
        Curl administrator = cluster.issueCredential(new Principal("attributes", Role.ADMINISTRATOR));
        String body = """
                {"entries": [{"account_id": 1, "attributes": {"entity": "Ltd", "region": "EU"}},
                 {"account_id": 1, "attributes": {"region": null}}, {"instrument_id": 99, "attributes": {"sector": "x"}}]}""";
        reader.postJson(1, "/v1/attributes", body).assertError(403, "forbidden");
        administrator
                .postJson(1, "/v1/attributes", body.replace("sector", "symbol"))
                .assertError(400, "entries[2]");
        administrator.postJson(1, "/v1/attributes", body.replace("null", "7")).assertError(400, "must be a string");

        JsonNode answer =
                administrator.postJson(findFollower(), "/v1/attributes", body).getJson();

        assertThat(answer.findValuesAsString("reason")).containsExactly("", "", "unknown_instrument");
        Path file = directory.resolve("attributes.cut");
        JsonNode created = reader.postJson(1, "/v1/cuts", "{}").getJson();
        reader.sendRequest(2, "/v1/cuts/" + created.get("position"), "-o", file.toString());
        try (Cut cut = CutFile.readCut(file)) {
            assertThat(cut.decodeAccountEntries().get(0).attributes().entries())
                    .containsExactly(new Attributes.Entry(0, "Ltd"));
        }
    }

    @Test
    void marketDataLoadsMarksAndReadsNoPosition() throws Exception {
        Curl feed = cluster.issueCredential(new Principal("feed", Role.MARKET_DATA));
        String body = """
                {"marks_version": "tick", "as_of": "now", "marks": [{"symbol": "A", "mark": 50.250}],
                 "exchange_rates": [{"from_currency": "eur", "to_currency": "USD", "rate": "1.08"}]}""";
        reader.postJson(1, "/v1/marks", body).assertError(403, "forbidden");
        feed.postJson(1, "/v1/marks", body.replace("\"A\"", "\"Z\"")).assertError(400, "marks[0]");
        feed.postJson(1, "/v1/marks", body.replace("now", "2026-03-02")).assertError(400, "as_of '2026-03-02'");
        feed.postJson(1, "/v1/marks", body.replace("250}", "25}, {\"instrument_id\": 1, \"mark\": 51}"))
                .assertError(400, "an earlier row has the mark 50.25");

        List<JsonNode> answers = new ArrayList<>();
        for (String request : List.of(body, body, body.replace("50.250", "51"))) {
            answers.add(feed.postJson(findFollower(), "/v1/marks", request)
                    .getJson()
                    .at("/results/0"));
        }

        assertThat(answers)
                .extracting(result -> result.get("status").asString())
                .containsExactly("applied", "duplicate", "conflict");
        long position = answers.get(0).get("position").asLong();
        JsonNode live = feed.sendRequest(2, "/v1/marks").getJson();
        assertThat(live.get("first_position").asLong()).isEqualTo(position);
        assertThat(live.toString()).contains("{\"instrument_id\":1,\"mark\":\"50.25\"}", "\"from_currency\":\"EUR\"");
        String changes = "/v1/changes?after=" + (position - 1) + "&until=" + position;
        assertThat(reader.sendRequest(1, changes).body()).isEmpty();
        assertThat(Curl.parseJson(reader.sendRequest(1, changes + "&reference=true")
                                .body())
                        .at("/reference/0/type")
                        .asString())
                .isEqualTo("marks_version");
        for (String path : List.of(changes, "/v1/positions?account_id=1", "/v1/account?account=1", "/v1/cuts")) {
            feed.sendRequest(1, path).assertError(403, "forbidden");
        }
        feed.postJson(1, "/v1/fills", formatBody(formatFill("feed", 1, ""))).assertError(403, "forbidden");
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
    void exportsEveryMetricThatTheDashboardUses() throws Exception {
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("dashboard", 3, "")))
                .getJson();
        String metrics = reader.sendRequest(cluster.waitForLeader(), "/metrics").body();
        assertThat(Pattern.compile("\\b(ruthven|process)_\\w+")
                        .matcher(Files.readString(Path.of("../deploy/grafana-dashboard.json")))
                        .results())
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name.group() + "[{ ]"));
    }

    @Test
    void exportsEveryMetricThatAlertRulesUse() throws Exception {
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("f", 3, ""))).getJson();
        String metrics = reader.sendRequest(cluster.waitForLeader(), "/metrics").body();
        assertThat(metrics).contains("ruthven_leader 1", "ruthven_ready 1");
        assertThat(Pattern.compile("ruthven_(?!fix_|\\w*certificate)\\w+")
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
    void deskReadIncludesEveryLetterCase() throws Exception {
        cluster.loadReferenceData(
                List.of(new Account(71, "lower", "rates"), new Account(72, "upper", "RATES")), List.of());
        postFills(1, "/v1/fills", formatBody(formatFill("lower", 71, ""), formatFill("upper", 72, "")), "status");

        for (String desk : List.of("rates", "RATES", "Rates")) {
            assertThat(reader.sendRequest(1, "/v1/positions?desk=" + desk)
                            .getJson()
                            .findValuesAsString("account_name"))
                    .containsExactly("lower", "upper");
        }
    }

    @Test
    void emptySideIsRefused() throws Exception {
        gateway.postJson(1, "/v1/fills", formatBody(formatFill("no-side", 1, ", \"side\": \"\"")))
                .assertError(400, "field side");
    }

    private static List<String> postFills(int replicaId, String path, String body, String resultField)
            throws Exception {
        return gateway.postJson(replicaId, path, body).getJson().findValuesAsString(resultField);
    }

    private static List<String> postNamedFill(String accountName) throws Exception {
        String fill = formatFill(accountName, 0, "")
                .replace("\"account_id\": 0", "\"account_name\": \"" + accountName + "\"");
        return postFills(1, "/v1/fills?sequence=0&client_id=" + accountName, formatBody(fill), "status");
    }

    private static int findFollower() throws IOException {
        return cluster.waitForLeader() % 3 + 1;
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
