package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.risk.MonitorBaseline;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvOptions;
import io.ruthven.monitor.Monitor;
import io.ruthven.monitor.MonitorSettings;
import io.ruthven.monitor.MonitorState;
import io.ruthven.monitor.MonitorStatus;
import io.ruthven.monitor.tests.RunningMonitor.Event;
import io.ruthven.monitor.tests.RunningMonitor.Subscription;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MonitorTest {
    private static final String HEADER = "scope,key,symbol,measure,warning,limit\n";

    @TempDir
    Path directory;

    @AutoClose
    private RunningMonitor monitor;

    @AutoClose
    private SmallBook book;

    private Path limitsFile;

    @BeforeEach
    void startCluster() throws IOException {
        book = new SmallBook(directory);
        limitsFile = directory.resolve("limits.csv");
    }

    @Test
    void reportsEachChangeOfStatusAtItsPositionAndNoOther() throws IOException {
        book.applyCommand(book.createFill(1, 1, 10));
        startMonitor("firm,,,gross_exposure,1000,1500\naccount,alpha,ACME,quantity,,100\n");
        Event breach;
        try (Subscription events = monitor.subscribe()) {
            assertThat(events.readEvent().data().get("limits"))
                    .as("1000 does not exceed 1000")
                    .isEmpty();
            // Half of any of these would exceed a level.
            book.applyCommand(new Transfer(book.createId(0), 1, 2, 1, BigDecimal.TEN, BigDecimal.ONE, "test"));
            book.applyCommand(new Group(List.of(book.createFill(1, 1, 500), book.createFill(1, 1, -500))));
            book.applyCommand(
                    new Split(FillId.ofBackOffice(SmallBook.TRADE_DATE.plusDays(1), "split"), 1, 4, 1, "test"));

            Fill purchase = new Fill(
                    new FillId(SmallBook.TRADE_DATE.plusDays(1), 1, "purchase"),
                    book.createFill(1, 1, 101).execution());
            CompletableFuture<Result> booked = book.client.submit(purchase);
            long cancelPosition =
                    book.applyCommand(new Cancel(new FillId(purchase.id().tradeDate(), 1, "cancel"), purchase.id()));

            breach = events.readEvent();
            assertEvent(breach, "breach", booked.join().position(), "3525");
            assertEvent(events.readEvent(), "breach", booked.join().position(), "101");
            assertEvent(events.readEvent(), "recovery", cancelPosition, "1000");
            assertEvent(events.readEvent(), "recovery", cancelPosition, "0");

            // A double cannot tell this exposure from the warning level.
            long marksPosition = book.loadMarks(
                    "25.00000000000000001",
                    SmallBook.TRADE_DATE.plusDays(1).atStartOfDay().atOffset(ZoneOffset.UTC));
            assertEvent(events.readEvent(), "warning", marksPosition, "1000.0000000000000004");
        }
        try (Subscription resumed = monitor.subscribe("Last-Event-ID", breach.id());
                Subscription foreign = monitor.subscribe("Last-Event-ID", "0-1")) {
            assertThat(resumed.readEvent().data().get("value").asString()).isEqualTo("101");
            assertThat(foreign.readEvent().data().findValuesAsString("status")).containsExactly("warning");
        }
        assertThat(monitor.getJson("v1/fills?account_id=1").findValuesAsString("action"))
                .containsExactly("cancel", "buy", "sell", "buy", "transfer", "buy");
        assertThat(RunningMonitor.waitUntil(
                        () -> monitor.sendRequest("metrics").body(), text -> text.contains("limit_status")))
                .contains(
                        "ruthven_monitor_limit_status{key=\"\",measure=\"gross_exposure\",scope=\"firm\",symbol=\"\"} 1.0",
                        "ruthven_monitor_limits{status=\"ok\"} 1.0",
                        "ruthven_monitor_gross_exposure{currency=\"USD\"} 1000.0");
    }

    /** The cluster logs a split of this many rows in several commands. */
    @Test
    void largeSplitAndItsReversalChangeRowsAndMarksAtOnePosition() throws IOException {
        int holderCount = 5000;
        for (int id = 10; id < 10 + holderCount; id++) {
            var unusedDefinition = book.client.submit(new PutAccount(new Account(id, "holder-" + id, "")));
            var unusedFill = book.client.submit(book.createFill(id, 1, 2));
        }
        book.applyCommand(book.createFill(1, 2, 1));
        startMonitor("sector,Energy,,gross_exposure,999999,1000000\nsymbol,ACME,,quantity,,10000\n");
        try (Subscription events = monitor.subscribe()) {
            assertThat(events.readEvent().data().findValuesAsString("status")).containsExactly("warning");
            LocalDate exDate = SmallBook.TRADE_DATE.plusDays(1);
            Split split = new Split(FillId.ofBackOffice(exDate, "split"), 1, 4, 1, "test");
            long splitPosition = book.applyCommand(split);
            assertEvent(events.readEvent(), "breach", splitPosition, "40000");
            long reversalPosition =
                    book.applyCommand(new Reversal(FillId.ofBackOffice(exDate, "undo"), split.id(), "test"));
            assertEvent(events.readEvent(), "recovery", reversalPosition, "10000");
            long fillPosition = book.applyCommand(book.createFill(10, 1, -1));
            assertEvent(events.readEvent(), "recovery", fillPosition, "999900");
        }
    }

    @Test
    void busyMonitorSaysThatItLags() throws Exception {
        MonitorSettings settings =
                new MonitorSettings(null, CsvOptions.DEFAULT, false, null, Duration.ofSeconds(1), Duration.ofDays(1));
        Path configFile = book.cluster.getCluster().getConfigFile();
        try (Monitor direct =
                Monitor.start(settings, () -> RuthvenClient.connect(configFile), MonitorBaseline::new, message -> {})) {
            MonitorStatus lagging = direct.readBook(
                            "wait",
                            follower -> RunningMonitor.waitUntil(
                                    direct::getStatus, status -> status.state() == MonitorState.LAGGING))
                    .value();

            assertThat(lagging.lagMs()).isGreaterThan(1000);
            RunningMonitor.waitUntil(direct::getStatus, status -> status.state() == MonitorState.STALE_MARKS);
        }
    }

    @Test
    void badLimitsAreRefusedByLineAndFieldAndEarlierOnesStay() throws IOException {
        Map<String, String> errorsByRow = Map.ofEntries(
                Map.entry("region,EU,,gross_exposure,,1", "field scope, value 'region': no attribute is named"),
                Map.entry("account,alfa,,gross_exposure,,1", "field key, value 'alfa': no account has"),
                Map.entry("sector,Banks,,gross_exposure,,1", "field key, value 'Banks': no instrument has"),
                Map.entry("account,alpha,ACNE,quantity,,1", "field symbol, value 'ACNE'"),
                Map.entry("account,,,gross_exposure,,1", "needs a key"),
                Map.entry("account,alpha,,delta,,1", "expected one of: daily_loss"),
                Map.entry("account,alpha,,quantity,,1", "a quantity needs a symbol"),
                Map.entry("sector,Energy,,daily_loss,,1", "cannot be limited by sector"),
                Map.entry("account,alpha,,daily_loss,,-5", "expected at least 0"),
                Map.entry("account,alpha,,net_exposure,2,1", "exceeds the limit 1"),
                Map.entry("account,alpha,,net_exposure,,much", "much"),
                Map.entry("Firm,,,Gross Exposure,,7", "line 2 has the same"));
        String validRow = "firm,,,gross_exposure,,500\n";
        for (Map.Entry<String, String> entry : errorsByRow.entrySet()) {
            Files.writeString(limitsFile, HEADER + validRow + entry.getKey() + "\n");
            assertThat(book.cluster
                            .runCommand("monitor", "--listen=127.0.0.1:0", "--limits", limitsFile)
                            .assertExitStatus(2)
                            .err())
                    .contains("limits.csv, line 3, field ", entry.getValue());
        }

        startMonitor(validRow);
        try (Subscription events = monitor.subscribe()) {
            assertThat(events.readEvent().name()).isEqualTo("snapshot");
            Files.writeString(limitsFile, HEADER + "firm,,,gross_exposure,,9999\naccount,alfa,,gross_exposure,,1\n");
            monitor.waitForStatus(
                    status -> status.get("limits_error").asString("").contains("line 3, field key"));
            long position = book.applyCommand(book.createFill(1, 1, 6));
            assertEvent(events.readEvent(), "breach", position, "600");

            // As a spreadsheet saves it. The breach continues, so only the new limit is reported.
            Files.writeString(
                    limitsFile,
                    "\ufeffLimits\r\nScope;Key;Measure;Limit\r\nFirm;;Gross Exposure;550,5\r\nSector;ENERGY;net exposure;1\r\n;;;\r\n");
            assertThat(events.readEvent().data().get("scope").asString()).isEqualTo("sector");
            monitor.waitForStatus(status -> status.get("limits_error").isNull());

            Files.writeString(limitsFile, HEADER + "firm,,,gross_exposure,,600\n");
            assertThat(List.of(events.readEvent().name(), events.readEvent().name()))
                    .containsExactly("recovery", "removed");
        }
    }

    @Test
    void staleMarksAnOutageAndARestoreAreVisibleStates() throws IOException {
        startMonitor("firm,,,gross_exposure,,1500\n");
        assertThat(monitor.waitForState("stale_marks").get("detail").asString())
                .contains("is as of " + SmallBook.TRADE_DATE);
        book.loadMarks("100", null);
        book.applyCommand(book.createFill(1, 1, 10));
        monitor.waitForState("live");
        Path backup = directory.resolve("backup");
        book.cluster.runJson("backup", "--output-directory", backup);

        try (Subscription events = monitor.subscribe()) {
            assertThat(events.readEvent().name()).isEqualTo("snapshot");
            book.applyCommand(book.createFill(1, 1, 10));
            assertThat(events.readEvent().name()).isEqualTo("breach");
            book.applyCommand(new PutInstrument(new Instrument(3, "NEW", BigDecimal.ONE)));
            book.applyCommand(book.createFill(2, 3, 1));
            assertThat(events.readEvent().name()).isEqualTo("unknown");
            assertThat(monitor.waitForState("missing_marks").get("detail").asString())
                    .contains("the mark of NEW");
            assertThat(monitor.getJson("v1/figures?where=account_name%3DALPHA")
                            .at("/total/gross_exposure")
                            .asString())
                    .isEqualTo("2000");

            book.cluster.getCluster().getReplica(1).pause();
            monitor.waitForState("disconnected");
            assertThat(monitor.getJson("v1/figures").get("state").asString()).isEqualTo("disconnected");
            assertThat(monitor.sendRequest("metrics").body())
                    .contains("ruthven_monitor_state{state=\"disconnected\"} 1.0")
                    .doesNotContain("limit_status");
            book.cluster.getCluster().getReplica(1).resume();
            monitor.waitForState("missing_marks");

            book.cluster.restoreBackup(backup);
            Event recovery = events.readEvent();
            assertThat(recovery.name()).isEqualTo("recovery");
            assertThat(recovery.data().get("value").asString()).isEqualTo("1000");
            monitor.waitForState("live");
        }
    }

    @Test
    void refusesBadRequestsAndRequestsWithoutTheToken() throws IOException {
        startMonitor("");
        Map.of(
                        "v1/figures?group_by=region", "expected one of desk",
                        "v1/figures?where=desk", "NAME=VALUE",
                        "v1/figures?count=0", "from 1 to",
                        "v1/limits?status=red", "must be one of",
                        "v1/rows?account=1", "'account' is unknown",
                        "v1/rows?account_id=9", "account 9 is not defined")
                .forEach((path, message) -> {
                    assertThat(monitor.sendRequest(path).statusCode()).isIn(400, 404);
                    assertThat(monitor.sendRequest(path).body()).contains(message);
                });
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(monitor.getUrl()).getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/status HTTP/1.0\r\nHost: other.example\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 403");
        }
        monitor.close();

        String token = "0123456789abcdef";
        monitor = new RunningMonitor(
                book.cluster, "--token-file", Files.writeString(directory.resolve("token"), token + "\n"));
        assertThat(monitor.sendRequest("v1/events").statusCode()).isEqualTo(401);
        assertThat(monitor.sendRequest("v1/status", "Authorization", "Bearer " + token + "0")
                        .statusCode())
                .isEqualTo(401);
        assertThat(monitor.sendRequest("v1/status", "Authorization", "Bearer " + token)
                        .statusCode())
                .isEqualTo(200);
        String password = Base64.getEncoder().encodeToString(("any:" + token).getBytes(StandardCharsets.UTF_8));
        assertThat(monitor.sendRequest("", "Authorization", "Basic " + password).statusCode())
                .isEqualTo(200);
    }

    private void startMonitor(String limits) throws IOException {
        monitor = new RunningMonitor(book.cluster, "--limits", Files.writeString(limitsFile, HEADER + limits));
    }

    private static void assertEvent(Event event, String name, long position, String value) {
        assertThat(List.of(
                        event.name(),
                        event.data().get("position").asLong(),
                        event.data().get("value").asString()))
                .containsExactly(name, position, value);
    }
}
