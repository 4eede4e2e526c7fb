package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.wire.ErrorCode;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The status page in a browser at phone width. */
@Timeout(180)
class StatusPageTest {
    @TempDir
    Path directory;

    @TempDir
    Path browserHome;

    @Test
    void operatorReadsAccountsAndCutsUnderMutualTls() throws Exception {
        try (HttpCluster cluster = new HttpCluster(directory, 3, true);
                Browser browser = new Browser(browserHome)) {
            Curl curl = new Curl(cluster, "admin");
            cluster.loadReferenceData(
                    List.of(new Account(2, "idle", ""), new Account(7, "macro2", "rates")),
                    List.of(new Instrument(1, "<b>SAP</b>", "EUR", BigDecimal.ONE, 2, 0)));
            curl.postJson(1, "/v1/fills", """
                    {"fills": [{"trade_date": "2026-03-02", "source": 1, "fill_id": "a", "account_id": 7,
                    "instrument_id": 1, "quantity": "100", "price": "187.25"}]}""").getJson();
            browser.openStatusPage(cluster.getConfig(), 1);

            browser.waitForText("#headline", "Fills are accepted");
            browser.waitForText("#replicas", "leader");
            browser.waitForText("#replicas", "follower");
            browser.waitForText("#sources", "2026-03-02");
            browser.submitText("#account", "macro2");
            browser.waitForText("#positions", "macro2 (ID 7, desk rates)");
            browser.waitForText("#positions", "<b>SAP</b>\t100\t-18725\tEUR");
            browser.submitText("#account", "2");
            browser.waitForText("#positions", "is flat");
            browser.submitText("#account", "id:7");
            browser.waitForText("#positions", "macro2 (ID 7, desk rates)");
            browser.submitText("#account", "name:7");
            browser.waitForText("#positions", "no account has the ID or name 'name:7'");
            browser.submitText("#account", "3");
            browser.waitForText("#positions", "no account has the ID or name '3'");
            checkCuts(browser, curl);
            assertThat(browser.evaluateScript("document.documentElement.scrollWidth"))
                    .isEqualTo("" + Browser.WIDTH_PIXELS);
        }
    }

    @Test
    void headlineGivesTheRefusalAndIsWithdrawnWhenStale() throws Exception {
        try (HttpCluster cluster = new HttpCluster(directory, 1, false, 100_000_000);
                Browser browser = new Browser(browserHome)) {
            browser.openStatusPage(cluster.getConfig(), 1);
            browser.waitForText("#headline", "Fills are refused: disk space is low");
            browser.waitForText("#headline", "Add disk space on replica 1");

            cluster.stopService(1);
            browser.waitForText("#headline", "Unknown whether fills are accepted");
            browser.waitForText("#replicas.stale", "Not updated since");
        }
    }

    @Test
    void followerShowsRejectionsLatencySilentSourcesAndEveryRow() throws Exception {
        try (HttpCluster cluster = new HttpCluster(directory, 3, false);
                Browser browser = new Browser(browserHome)) {
            int sourceCount = 10_000;
            cluster.loadReferenceData(
                    List.of(new Account(7, "wide", "")),
                    IntStream.rangeClosed(1, 1200)
                            .mapToObj(id -> new Instrument(id, "S" + id, BigDecimal.ONE))
                            .toList());
            bookFills(cluster, LocalDate.of(2026, 3, 2), IntStream.rangeClosed(1, sourceCount), 7);
            bookFills(
                    cluster,
                    LocalDate.of(2026, 3, 3),
                    IntStream.rangeClosed(1, sourceCount).filter(source -> source != 4321),
                    7);
            browser.openStatusPage(cluster.getConfig(), cluster.waitForLeader() % 3 + 1);

            browser.waitForText("#sources", "of 10,000 fell silent");
            browser.waitForText("#sources tr:nth-child(2)", "4321\t");
            browser.submitText("#source-search", "9999");
            browser.waitForText("#sources tr:nth-child(2)", "\t2026-03-03\t2");
            browser.waitForText("#sources tr:nth-child(2)", "9999\t");
            assertThat(browser.evaluateScript("document.querySelectorAll('#sources tr').length"))
                    .isEqualTo("2");

            browser.waitForText("#rate", "none rejected");
            bookFills(cluster, LocalDate.of(2026, 3, 4), IntStream.rangeClosed(1, 100), 8);
            browser.waitForText("#rate", "rejected per second");
            browser.waitForText("#latency", "on replica " + cluster.waitForLeader());

            browser.submitText("#account", "wide");
            browser.waitForText("#positions", "rows 1 to 1000 of 1200");
            browser.clickElement("#positions a[rel=next]");
            browser.waitForText("#positions", "rows 1001 to 1200 of 1200");
            browser.waitForText("#positions", "S1200");

            browser.resizeScreen(1280);
            browser.waitForText(
                    "#cuts",
                    createCut(new Curl(cluster, "admin"), UUID.randomUUID().toString()));
            assertThat(
                            browser.evaluateScript(
                                    "[innerWidth, (({scrollWidth, clientWidth}) => scrollWidth - clientWidth)(document.querySelector('#cuts .content'))]"))
                    .isEqualTo("1280,0");
            checkSimulatedFaults(browser);
        }
    }

    /** Replaces the answers: a slow status, 50 shard servers, and a source that stopped an hour ago. */
    private static void checkSimulatedFaults(Browser browser) throws Exception {
        browser.evaluateScript("""
                (() => {
                  const fetchOriginal = fetch;
                  window.fetch = async (url, options) => {
                    const body = await (await fetchOriginal(url, options)).json();
                    if (url.endsWith("/v1/status")) {
                      await new Promise((resolve) => setTimeout(resolve, 3000));
                      for (let id = 11; id <= 60; id++) {
                        const fields = id === 42 ? {role: "unreachable", detail: "refused"} : {role: "shard", detail: ""};
                        body.replicas.push({id, is_shard_server: true, applied_position: 1, lag: 0, ...fields});
                      }
                    }
                    body.sources?.filter(({source}) => source === 9999).forEach((entry) => (entry.last_fill_time = new Date(Date.now() - 3600e3)));
                    return Response.json(body);
                  };
                })()""");
        browser.waitForText("#sources", "9999\tsilent\t60 min");
        browser.waitForText("#replicas", "49 of 50 shard servers");
        browser.waitForText("#replicas table:last-child tr:nth-child(2)", "42\tunreachable");
        browser.waitForText("#headline", "Fills are accepted");
    }

    private static void bookFills(HttpCluster cluster, LocalDate date, IntStream sources, int accountId) {
        sources.mapToObj(source -> cluster.getClient()
                        .submit(new Fill(
                                new FillId(date, source, "a"),
                                new Execution(accountId, 1 + source % 1200, BigDecimal.ONE, BigDecimal.ONE, 0))))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Test
    void errorsHaveNoClassNames() {
        String wrapped =
                "java.io.UncheckedIOException: java.net.ConnectException: Connection refused; java.nio.channels.ClosedChannelException";

        assertThat(new ApiException(ErrorCode.UNAVAILABLE, wrapped).toBody().message())
                .isEqualTo("Connection refused; closed channel");
    }

    @Test
    void replayHasNoRate() {
        ReplicaMetrics metrics = new ReplicaMetrics();
        List.of(false, true, true, false).forEach(metrics::recordSample);

        assertThat(metrics.getSamples())
                .map(ReplicaMetrics.Sample::commandsPerSecond)
                .containsExactly(null, null, 0L, null);
    }

    /** The second cut inserts a row above the selection and the focused button. */
    private static void checkCuts(Browser browser, Curl curl) throws Exception {
        String checksum = createCut(curl, "first");
        browser.waitForText("#cuts", checksum);
        browser.clickElement("#cuts button");
        assertThat(browser.readClipboard()).isEqualTo(checksum);
        browser.evaluateScript("getSelection().selectAllChildren(document.querySelector('#cuts code'))");
        createCut(curl, "second");
        browser.waitForText("#cuts", "second");

        assertThat(browser.evaluateScript("getSelection()")).isEqualTo(checksum);
        assertThat(browser.evaluateScript("document.activeElement.dataset.copy"))
                .isEqualTo(checksum);
        assertThat(browser.evaluateScript("document.getElementById('cuts').innerText"))
                .containsPattern("\\d{4}-\\d\\d-\\d\\d [\\d:]{8} \\S+\tfirst");
    }

    /** Returns the checksum. An election answers with the retryable status 503. */
    private static String createCut(Curl curl, String requestId) throws Exception {
        Curl.Reply reply;
        long term;
        do {
            term = readTerm(curl);
            reply = curl.postJson(1, "/v1/cuts", "{\"request_id\": \"" + requestId + "\"}");
        } while (reply.httpStatus() == 503 && hasTermChanged(curl, term));
        return reply.getJson().get("checksum").asString();
    }

    /** The status 503 may precede the end of the election. */
    private static boolean hasTermChanged(Curl curl, long term) throws Exception {
        for (int count = 0; count < 50 && readTerm(curl) == term; count++) {
            Thread.sleep(100);
        }
        return readTerm(curl) != term;
    }

    private static long readTerm(Curl curl) throws Exception {
        return curl.sendRequest(1, "/v1/status")
                .getJson()
                .get("replicas")
                .get(0)
                .get("term")
                .asLong();
    }
}
