package io.ruthven.cli.eod;

import static io.ruthven.cli.eod.Bookings.applyCommands;
import static io.ruthven.cli.eod.Bookings.createFill;
import static io.ruthven.cli.eod.Bookings.getDate;
import static java.math.BigDecimal.ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.EndOfDayJob;
import io.ruthven.eod.EndOfDayRequest;
import io.ruthven.eod.JobContext;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Source 7 trades daily. Source 9 is silent, with or without a backlog. */
class UnfinishedSourceTest {
    @TempDir
    private Path directory;

    private final List<String> warnings = new ArrayList<>();
    private Runnable duringIdleInterval = () -> {};
    private ClusterFixture cluster;
    private RuthvenClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "replica"), LocalClusterSettings.DEFAULT.withReplicaCount(1));
        client = Bookings.openBook(cluster);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void keepsDatesOpenUntilASilentSourceHasPassedThem() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(client, createSource9Fill(1, "sent"));
        for (int day = 1; day <= 4; day++) {
            assertThat(runTradeDate(day)).isEmpty();
        }
        assertThat(warnings)
                .hasSize(3)
                .allSatisfy(warning -> assertThat(warning).contains("source 9 for 2026-03-01", "--finished-sources 9"));

        applyCommands(
                client,
                createSource9Fill(1, "backlog"),
                createSource9Fill(2, "backlog"),
                createSource9Fill(3, "backlog"));
        assertThat(runTradeDate(5)).containsExactly(getDate(1), getDate(2));
        assertThat(Bookings.readColumns(directory.resolve("5/fills-2026-03-01.csv.gz"), "fill_id"))
                .containsExactly("sent", "daily", "backlog");

        applyCommands(client, createSource9Fill(3, "rest"), createSource9Fill(6, "new"));
        assertThat(runTradeDate(6)).containsExactly(getDate(3), getDate(4), getDate(5));
    }

    @Test
    void nightSessionBeforeTheLastBookingDoesNotFinishADate() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(client, createSource9Fill(2, "night"), createSource9Fill(1, "sent"));
        assertThat(runTradeDate(2)).isEmpty();
        applyCommands(client, createSource9Fill(1, "backlog"));
    }

    @Test
    void keepsADateOpenForASourceThatStoppedDuringAResend() throws IOException {
        defineInDateOrder("7");
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        resendFill(createFill(1, "a", 1));
        assertThat(runJob(2)).isEmpty();

        applyCommands(client, createFill(1, "unsent", 4));
        resendFill(createFill(2, "b", 2));
        assertThat(runJob(2)).containsExactly(getDate(1));
    }

    @Test
    void keepsADateOpenForASourceThatResendsBesideNewFills() throws IOException {
        defineInDateOrder("7");
        applyCommands(client, createFill(1, "a", 1));
        AtomicInteger fillCount = new AtomicInteger();
        duringIdleInterval = () -> {
            resendFill(createFill(1, "a", 1));
            applyCommands(client, createFill(2, "new-" + fillCount.incrementAndGet(), 1));
        };
        assertThat(runTradeDate(2)).isEmpty();
        applyCommands(client, createFill(1, "unsent", 4));
    }

    @Test
    void fileThatRepeatsTheEarlierDateFirstFinishesIt() throws IOException {
        defineInDateOrder("9");
        String rows = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2026-03-01,9,a,1,1,1,1\n";
        cluster.loadCsv("fills", rows).assertExitStatus(0);
        cluster.loadCsv("fills", rows + "2026-03-02,9,b,1,1,1,1\n").assertExitStatus(0);
        assertThat(runJob(2)).containsExactly(getDate(1));
    }

    @Test
    void failsAfterTheExtractOnceTooManyDatesAreOpen() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(client, createSource9Fill(1, "only"));
        for (int day = 1; day <= 26; day++) {
            assertThat(runTradeDate(day)).isEmpty();
        }
        assertThatThrownBy(() -> runTradeDate(27)).hasMessageContainingAll("26 earlier dates", "--finished-sources 9");
        assertThat(directory.resolve("27/manifest.json"))
                .content()
                .contains("\"unfinished_sources\":[{\"source\":9,\"trade_date\":\"2026-03-01\"}]");

        assertThat(cluster.runJson(
                                "eod",
                                "--trade-date",
                                getDate(27),
                                "--output-directory",
                                directory.resolve("27"),
                                "--finished-sources=8,9")
                        .get("closed_dates"))
                .hasSize(26);
    }

    @Test
    void dateThatStaysOpenCanBeRestatedAfterARetirement() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(
                client,
                Fill.of(Bookings.createId(1, "option"), 1, 2, ONE, ONE),
                new Expiry(FillId.ofBackOffice(getDate(1), "expiry"), 2, BigDecimal.TEN, "expiry"),
                createSource9Fill(1, "sent"));
        runTradeDate(2);
        applyCommands(client, createSource9Fill(2, "backlog"));
        assertThat(runTradeDate(3)).containsExactly(getDate(1));
        assertThat(client.listRetiredInstruments().join().value()).isNotEmpty();

        assertThat(cluster.runJson(
                                "eod",
                                "--trade-date",
                                getDate(2),
                                "--output-directory",
                                directory.resolve("2"),
                                "--restate")
                        .get("revision")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void laterDatedCancelDoesNotFinishADate() throws IOException {
        defineInDateOrder("7,9");
        Fill fill = createSource9Fill(1, "sent");
        applyCommands(client, fill, new Cancel(new FillId(getDate(2), 9, "manual"), fill.id()));
        assertThat(runTradeDate(2)).isEmpty();
    }

    @Test
    void dateThatAnotherClusterLeftOpenIsComparedWithItsLaterArchive() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(client, createSource9Fill(1, "sent"));
        runTradeDate(2);
        applyCommands(client, createSource9Fill(1, "backlog"), createSource9Fill(3, "new"));
        runTradeDate(3);
        stopCluster();
        startCluster();
        defineInDateOrder("7,9");

        applyCommands(client, createSource9Fill(1, "sent"), createSource9Fill(3, "new"));
        assertThat(runTradeDate(2)).isEmpty();
        assertThatThrownBy(() -> runTradeDate(3)).hasMessageContaining("which has more bookings");
    }

    @Test
    void dateAfterASkippedEndOfDayStillNeedsConfirmation() throws IOException {
        defineInDateOrder("7");
        runTradeDate(1);
        applyCommands(client, createFill(2, "a", 1));
        assertThatThrownBy(() -> runTradeDate(3)).hasMessageContaining("closes_several_dates");
    }

    @Test
    void keepsADateOpenForASourceThatHasBookedOnlyInClosedDates() throws IOException {
        defineInDateOrder("7,9");
        applyCommands(client, createSource9Fill(1, "rare"));
        runTradeDate(2);
        assertThat(runCommand(2, "--finished-sources=9")).hasSize(1);
        restartCluster();

        assertThat(runTradeDate(3)).isEmpty();
        assertThat(runCommand(3, "--finished-sources=9")).hasSize(1);
        assertThat(runTradeDate(4)).isEmpty();

        applyCommands(client, createSource9Fill(3, "backlog"), createSource9Fill(5, "new"));
        assertThat(runTradeDate(5)).containsExactly(getDate(3), getDate(4));
    }

    @Test
    void keepsADateOpenForASourceThatStoppedWhileSendingNewFillsBesideItsBacklog() throws IOException {
        defineInDateOrder("7,9");
        // The members of a group have one log time.
        applyCommands(
                client,
                createSource9Fill(2, "new"),
                new Group(List.of(createSource9Fill(1, "backlog"), createSource9Fill(2, "last"))));

        assertThat(runTradeDate(2)).isEmpty();
        applyCommands(client, createSource9Fill(1, "rest"));
        resendFill(createSource9Fill(2, "new"));
        assertThat(runJob(2)).containsExactly(getDate(1));
    }

    @Test
    void interruptedResendOutlastsItsLeader() throws IOException {
        defineInDateOrder("7");
        applyCommands(client, createFill(1, "a", 1), createFill(2, "b", 2));
        resendFill(createFill(1, "a", 1));
        assertThat(runJob(2)).isEmpty();
        restartCluster();

        assertThat(runJob(2)).isEmpty();
        resendFill(createFill(2, "b", 2));
        assertThat(runJob(2)).containsExactly(getDate(1));
    }

    @Test
    void laterDatedCancelDoesNotFinishASourceWithoutAnOpenFill() throws IOException {
        defineInDateOrder("7,9");
        runTradeDate(1);
        applyCommands(
                client,
                new Cancel(
                        new FillId(getDate(2), 9, "manual"),
                        createSource9Fill(1, "unsent").id()));

        assertThat(runTradeDate(2)).isEmpty();
    }

    @Test
    void resendBesideNewFillsOutlastsItsLeader() throws IOException {
        defineInDateOrder("9");
        String rows = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2026-03-01,9,a,1,1,1,1\n";
        cluster.loadCsv("fills", rows + "2026-03-02,9,b,1,1,1,1\n").assertExitStatus(0);
        cluster.loadCsv("fills", rows + "2026-03-02,9,c,1,1,1,1\n").assertExitStatus(0);
        assertThat(runJob(2)).isEmpty();
        restartCluster();

        assertThat(runJob(2)).isEmpty();
    }

    @Test
    void keepsADateOpenForADefinedSourceThatHasNeverBooked() throws IOException {
        defineInDateOrder("7");
        cluster.runJson("source", "define", "--source=9", "--from-date", getDate(1));
        runTradeDate(1);
        restartCluster();
        assertThat(runTradeDate(2)).isEmpty();
        assertThat(warnings).singleElement().asString().contains("source 9 for 2026-03-01", "source finish");

        applyCommands(client, createSource9Fill(1, "first"), createSource9Fill(3, "before the backlog"));
        assertThat(runTradeDate(3))
                .as("a later date does not finish a defined source's")
                .isEmpty();

        cluster.runJson("source", "finish", "--source=9", "--trade-date", getDate(2));
        cluster.runJson("source", "finish", "--source=9", "--trade-date", getDate(1));
        assertThat(runTradeDate(4)).containsExactly(getDate(1), getDate(2));
        restartCluster();
        assertThat(cluster.runJson("source", "list")
                        .at("/sources/1/finished_date")
                        .asString())
                .isEqualTo("2026-03-02");
    }

    @Test
    void definedSourceFinishesNeitherAnIdleWeekendNorDatesAfterItsLast() throws IOException {
        applyCommands(
                client,
                new DefineSource(7, getDate(6), null, true),
                new DefineSource(9, getDate(6), null),
                createSource9Fill(6, "friday"));
        runTradeDate(6);
        applyCommands(client, new FinishDate(9, getDate(6)));
        assertThat(runTradeDate(9)).containsExactly(getDate(6));

        assertThat(runTradeDate(10)).isEmpty();
        applyCommands(client, new DefineSource(9, getDate(6), getDate(6)));
        assertThat(runTradeDate(11)).containsExactly(getDate(9), getDate(10));
    }

    @Test
    void gatewayFinishesOnlyItsOwnDefinedSourceAndNoFutureDate() {
        applyCommands(client, new DefineSource(7, getDate(1), null), new DefineSource(9, getDate(1), null));
        Path config = Path.of(cluster.runJson("credential", "issue", "venue", "--role=gateway", "--sources=8,9")
                .get("config")
                .asString());
        try (RuthvenClient gateway = RuthvenClient.connect(config)) {
            assertThat(Stream.of(
                                    new FinishDate(9, getDate(1)),
                                    new FinishDate(7, getDate(1)),
                                    new FinishDate(8, getDate(1)),
                                    new FinishDate(9, LocalDate.of(2140, 3, 1)),
                                    new DefineSource(9, getDate(2), null))
                            .map(command -> gateway.submit(command).join().reason()))
                    .containsExactly(
                            Reason.NONE,
                            Reason.FORBIDDEN,
                            Reason.UNDEFINED_SOURCE,
                            Reason.DATE_IN_FUTURE,
                            Reason.FORBIDDEN);
        }
    }

    @Test
    void keepsADateOpenForAGatewayThatHasNeverBooked() throws IOException {
        defineInDateOrder("7");
        cluster.runJson("credential", "issue", "daily", "--role", "gateway", "--sources", "5-7");
        cluster.runJson("credential", "issue", "new", "--role", "gateway", "--sources", "9-20");
        // A new connection reloads the credentials.
        cluster.runJson("status");
        runTradeDate(1);
        assertThat(runTradeDate(2)).isEmpty();
        assertThat(warnings).hasSize(2).last().asString().contains("a backlog of source 9 for 2026-03-01;");

        defineInDateOrder("9");
        applyCommands(client, createSource9Fill(1, "first"), createSource9Fill(3, "later"));
        assertThat(runTradeDate(3)).hasSize(2);
    }

    @Test
    void keepsADateOpenForAnUndefinedSourceThatHasNeverBooked() throws IOException {
        runTradeDate(2);
        assertThat(runTradeDate(3)).isEmpty();
        applyCommands(client, createSource9Fill(1, "before any end of day"), createSource9Fill(2, "first"));
        applyCommands(client, createSource9Fill(4, "later"));

        assertThat(runTradeDate(4))
                .as("a later date does not finish an undefined source's")
                .isEmpty();
        String command = "source define --source 7,9 --from-date 2026-03-01 --in-date-order";
        assertThat(warnings).hasSize(3).last().asString().contains("'ruthven " + command + "'");
        cluster.runJson((Object[]) command.split(" "));
        assertThat(runJob(4)).containsExactly(getDate(1), getDate(2), getDate(3));
    }

    @Test
    void keepsADateOpenWhileNoSourceIsDefinedOrHasBooked() throws IOException {
        applyCommands(client, new Adjustment(FillId.ofBackOffice(getDate(1), "a"), 1, 1, ONE, ONE, "opening"));
        runJob(1);
        applyCommands(client, new Adjustment(FillId.ofBackOffice(getDate(2), "b"), 1, 1, ONE, ONE, "fee"));

        assertThat(runJob(2)).isEmpty();
        assertThat(warnings).last().asString().contains("source define --source S --from-date 2026-03-01");
        applyCommands(client, createSource9Fill(1, "first"));
    }

    @Test
    void eachSourceThatHasBookedNeedsAStatement() throws IOException {
        defineInDateOrder("7");
        runTradeDate(1);
        applyCommands(client, createSource9Fill(2, "ahead of the backlog"));

        assertThat(runTradeDate(2)).isEmpty();
        assertThat(warnings).singleElement().asString().contains("source define --source 9 ");
        applyCommands(client, createSource9Fill(1, "backlog"));
        assertThat(runCommand(2, "--finished-sources=9")).hasSize(1);
    }

    @Test
    void bookingsOutsideTheDefinedDatesMustBeFinishedToo() throws IOException {
        defineInDateOrder("7");
        applyCommands(client, new DefineSource(9, getDate(2), getDate(2)), createSource9Fill(1, "early"));
        runTradeDate(1);
        assertThat(runTradeDate(2)).isEmpty();

        applyCommands(client, new FinishDate(9, getDate(2)), createSource9Fill(3, "late"));
        assertThat(runTradeDate(3)).containsExactly(getDate(1), getDate(2));
        assertThat(runTradeDate(4)).isEmpty();
    }

    private void defineInDateOrder(String sources) {
        cluster.runJson("source", "define", "--source", sources, "--from-date", getDate(1), "--in-date-order");
    }

    private static Fill createSource9Fill(int day, String text) {
        return Fill.of(new FillId(getDate(day), 9, text), 1, 1, ONE, ONE);
    }

    private void restartCluster() throws IOException {
        cluster.getCluster().stop();
        cluster.getCluster().start();
    }

    /** Returns the dates that the command has closed. */
    private JsonNode runCommand(int day, String option) {
        return cluster.runJson(
                        "eod",
                        "--trade-date",
                        getDate(day),
                        "--output-directory",
                        directory.resolve(Integer.toString(day)),
                        option)
                .get("closed_dates");
    }

    private void resendFill(Fill fill) {
        assertThat(client.submit(fill).join().status()).isEqualTo(Status.DUPLICATE);
    }

    private List<LocalDate> runTradeDate(int day) throws IOException {
        applyCommands(client, createFill(day, "daily", 1));
        return runJob(day);
    }

    /** Returns the dates that the end of day has closed. */
    private List<LocalDate> runJob(int day) throws IOException {
        JobContext context = new JobContext(
                client,
                client.getCutClient()::getCut,
                ForkJoinPool.commonPool(),
                Awaiter.BLOCKING,
                unit -> count -> {},
                warnings::add,
                duration -> duringIdleInterval.run());
        return new EndOfDayJob(
                        context,
                        new EndOfDayRequest(getDate(day), directory.resolve(Integer.toString(day)), "", Set.of()))
                .run()
                .getClosedDates();
    }
}
