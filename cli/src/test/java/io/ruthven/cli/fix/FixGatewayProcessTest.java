package io.ruthven.cli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Kills the gateway process and the leader while a QuickFIX/J counterparty streams reports. */
@Timeout(180)
class FixGatewayProcessTest {
    private static final int ROUND_COUNT = 3;
    private static final int FILLS_PER_ROUND = 6000;

    private static final Pattern GAP_RANGE = Pattern.compile("messages (?:from )?(\\d+)(?: to (\\d+))? of .*");

    private enum SessionEvent {
        DISCONNECT,
        GAP_FILL,
        ANNOUNCED_RESET,
        UNANNOUNCED_RESET,
        VENUE_SESSION_END,
        SHARED_SESSION_END,
        REJECTED_RESEND,
        GARBLED_REPORT,
        RESET_WITH_EXPECTED_NUMBER,
        MANUAL_RESET,
        RESET_AFTER_LOGOUT
    }

    private enum Failure {
        NONE,
        GATEWAY_CRASH,
        LEADER_CRASH,
        OUTAGE_AND_GATEWAY_CRASH,
        OUTAGE
    }

    /** The sequence numbers of the current round's reports, by ExecID. */
    private final Map<String, Integer> sentReports = new HashMap<>();

    private int reportCount;

    /** Whether the gaps that {@code RuthvenTrustLogout=Y} omits may account for a report. */
    private boolean acceptsGapsAfterLogout;

    @TempDir
    Path directory;

    private Process gateway;
    private long expectedBookingCount;
    private long expectedQuantity;

    @AfterEach
    void killGateway() throws InterruptedException {
        if (gateway != null) {
            gateway.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({"FIX.4.2,initiator,acceptor", "FIX.4.4,acceptor,initiator"})
    void killingGatewayAndLeaderLosesAndRepeatsNothing(String version, String gatewayRole, String venueRole)
            throws Exception {
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue(version, venueRole, getFixPort(client))) {
            Path settings = prepareSession(fixture, version, gatewayRole, getFixPort(client));
            for (int round = 0; round < ROUND_COUNT; round++) {
                startGateway(fixture, settings, venue);
                LocalReplica leader =
                        fixture.getCluster().getReplica(fixture.getCluster().waitForLeader());
                streamAndKill(venue, version, round, client, leader);
                leader.start();
                fixture.getCluster().waitUntilActive();
            }
            startGateway(fixture, settings, venue);
            assertThat(fixture.runCommand("fix-gateway", "--settings", settings, "--next-inbound", 1)
                            .err())
                    .contains("locked by another gateway process");
            Map<Integer, String> unmapped = createFields(version, "unmapped", 5);
            unmapped.put(55, "KO");
            venue.sendReport(unmapped, false);
            waitUntil(() -> fixture.runJson("fix-gateway", "--settings", settings, "--list-unbooked")
                            .get("unbooked")
                            .asInt()
                    > 0);

            assertThat(countBookings(client)).isEqualTo(expectedBookingCount);
            var row = fixture.runJson("positions", "--account", 1).get("rows").get(0);
            assertThat(row.get("quantity").asString()).isEqualTo(Long.toString(expectedQuantity));
            assertThat(row.get("cash").asString()).isEqualTo(Long.toString(-3 * expectedQuantity));

            fixture.runCommand("fix-gateway", "--settings", settings, "--replay")
                    .assertExitStatus(1);
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n2,KO,1\n")
                    .assertExitStatus(0);
            assertThat(fixture.runJson("fix-gateway", "--settings", settings, "--replay")
                            .get("applied")
                            .asInt())
                    .isOne();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReportIsBookedOnceOrUnbookedOrInAGap(long seed) throws Exception {
        Random random = new Random(seed);
        List<SessionEvent> events =
                new ArrayList<>(EnumSet.range(SessionEvent.DISCONNECT, SessionEvent.UNANNOUNCED_RESET));
        List<Failure> failures = new ArrayList<>(EnumSet.range(Failure.NONE, Failure.OUTAGE_AND_GATEWAY_CRASH));
        Collections.shuffle(events, random);
        Collections.shuffle(failures, random);
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue("FIX.4.4", "initiator", getFixPort(client))) {
            Path settings = prepareSession(fixture, "FIX.4.4", "acceptor", getFixPort(client));
            startGateway(fixture, settings, venue);
            for (int round = 0; round < events.size(); round++) {
                runRound(fixture, venue, settings, client, events.get(round), failures.get(round), random);
            }
            Failure failure = Failure.values()[random.nextInt(Failure.values().length)];
            runRound(fixture, venue, settings, client, SessionEvent.VENUE_SESSION_END, failure, random);

            restartWithSchedule(fixture, settings, venue);
            Failure outage = random.nextBoolean() ? Failure.OUTAGE : Failure.OUTAGE_AND_GATEWAY_CRASH;
            runRound(fixture, venue, settings, client, SessionEvent.SHARED_SESSION_END, outage, random);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Timeout(300)
    void everyReportThatIsNeverResentIsInAGap(long seed) throws Exception {
        Random random = new Random(seed);
        List<SessionEvent> events =
                new ArrayList<>(EnumSet.range(SessionEvent.REJECTED_RESEND, SessionEvent.RESET_AFTER_LOGOUT));
        Collections.shuffle(events, random);
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue("FIX.4.4", "initiator", getFixPort(client))) {
            Path settings = prepareSession(fixture, "FIX.4.4", "acceptor", getFixPort(client));
            acceptsGapsAfterLogout = true;
            Files.writeString(settings, "RuthvenResendTimeout=1\n", StandardOpenOption.APPEND);
            startGateway(fixture, settings, venue);
            for (SessionEvent event : events) {
                Failure failure = Failure.values()[random.nextInt(Failure.values().length)];
                runRound(fixture, venue, settings, client, event, failure, random);
                venue.rejectsResends.set(false);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void logonBeforeTheVenueOpensLosesNoReport(long seed) throws Exception {
        Random random = new Random(seed);
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue("FIX.4.4", "acceptor", getFixPort(client))) {
            Path settings = prepareSession(fixture, "FIX.4.4", "initiator", getFixPort(client));
            venue.refusesLogons.set(true);
            launchGateway(fixture, settings);
            waitUntil(() -> venue.hasRefusedLogon.get() && !venue.isConnected());
            venue.resetSequence(false);
            sendBurst(venue, random);
            venue.refusesLogons.set(false);
            runRound(fixture, venue, settings, client, SessionEvent.DISCONNECT, Failure.NONE, random);
        }
    }

    @Test
    void partialCancelIsUnbooked() throws Exception {
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue("FIX.4.4", "acceptor", getFixPort(client))) {
            Path settings = prepareSession(fixture, "FIX.4.4", "initiator", getFixPort(client));
            // The cluster accepts a cancel with a quantity once state machine version 3 is active.
            waitUntil(() -> client.submit(new Cancel(createId("probe"), createId("none"), 0, 0, false, BigDecimal.ONE))
                    .join()
                    .isSuccess());
            startGateway(fixture, settings, venue);
            venue.sendReport(createFields("FIX.4.4", "E1", 100), false);
            Map<Integer, String> cancel = createFields("FIX.4.4", "C1", 40);
            cancel.putAll(Map.of(19, "E1", 150, "H"));
            venue.sendReport(cancel, false);
            for (String lastId : List.of("E2", "E3")) {
                venue.sendReport(createFields("FIX.4.4", lastId, 1), false);
                waitUntil(() -> isBooked(client, lastId));
            }
            assertThat(fixture.runJson("positions", "--account", 1)
                            .get("rows")
                            .get(0)
                            .get("quantity")
                            .asString())
                    .isEqualTo("102");
            assertThat(fixture.runJson("fix-gateway", "--settings", settings, "--list-unbooked")
                            .get("reports")
                            .toString())
                    .contains("|17=C1|", "rejected");
        }
    }

    private static FillId createId(String executionId) {
        return new FillId(LocalDate.of(2026, 3, 3), 7, executionId + ":1");
    }

    private static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("ruthven.venue.seeds", 1));
    }

    private void runRound(
            ClusterFixture fixture,
            Venue venue,
            Path settings,
            RuthvenClient client,
            SessionEvent event,
            Failure failure,
            Random random)
            throws Exception {
        injectFaults(fixture, venue, settings, event, failure, random);
        if (!gateway.isAlive()) {
            startGateway(fixture, settings, venue);
        }
        venue.awaitDelivery();
        // A batch stores its unbooked reports after booking the others, and before the next batch starts.
        for (String lastId : List.of("last-" + event, "next-batch-" + event)) {
            venue.sendReport(createFields("FIX.4.4", lastId, 1), false);
            waitUntil(() -> isBooked(client, lastId));
            expectedBookingCount++;
        }
        accountForReports(fixture, settings, client, event != SessionEvent.DISCONNECT);
    }

    /** Gives the venue and the gateway a daily session that ends in a few seconds. */
    private void restartWithSchedule(ClusterFixture fixture, Path settings, Venue venue) throws Exception {
        killGateway();
        waitUntil(() -> !venue.isLoggedOn());
        OffsetDateTime end = OffsetDateTime.now(ZoneOffset.UTC).withNano(0).plusSeconds(8);
        OffsetDateTime start = end.plusSeconds(2);
        Files.writeString(
                settings,
                "RuthvenTrustLogout=Y\nNonStopSession=N\nStartTime=%tT\nEndTime=%tT\n".formatted(start, end),
                StandardOpenOption.APPEND);
        venue.scheduleBreak(new VenueSchedule.Break(end.toInstant(), start.toInstant()));
        startGateway(fixture, settings, venue);
    }

    private void injectFaults(
            ClusterFixture fixture, Venue venue, Path settings, SessionEvent event, Failure failure, Random random)
            throws Exception {
        LocalReplica leader =
                fixture.getCluster().getReplica(fixture.getCluster().waitForLeader());
        List<LocalReplica> paused = failure == Failure.OUTAGE || failure == Failure.OUTAGE_AND_GATEWAY_CRASH
                ? List.of(leader, fixture.getCluster().getReplica(leader.getId() % 3 + 1))
                : List.of();
        sendBurst(venue, random);
        paused.forEach(LocalReplica::pause);
        sendBurst(venue, random);
        Thread.sleep(random.nextInt(paused.isEmpty() ? 20 : 2000));
        switch (failure) {
            case NONE, OUTAGE -> {}
            case LEADER_CRASH -> leader.kill();
            case GATEWAY_CRASH, OUTAGE_AND_GATEWAY_CRASH -> killGateway();
        }
        sendBurst(venue, random);
        venue.rejectsResends.set(event == SessionEvent.REJECTED_RESEND);
        if (event == SessionEvent.RESET_AFTER_LOGOUT) {
            venue.setEnabled(false);
            waitUntil(() -> !venue.isLoggedOn());
        }
        venue.dropConnection();
        sendBurst(venue, random);
        switch (event) {
            case DISCONNECT, REJECTED_RESEND -> {}
            case GARBLED_REPORT -> {
                sentReports.put(Venue.GARBLED_ID, venue.getNextSequenceNumber());
                venue.sendReport(createFields("FIX.4.4", Venue.GARBLED_ID, 1), false);
            }
            case RESET_WITH_EXPECTED_NUMBER -> {
                venue.statesExpectedNumber.set(true);
                venue.resetSequence(false);
            }
            case MANUAL_RESET -> {
                killGateway();
                waitUntil(() -> !venue.isConnected());
                venue.resetSequence(false);
                fixture.runCommand("fix-gateway", "--settings", settings, "--next-inbound", 1, "--next-outbound", 1)
                        .assertExitStatus(0);
            }
            case RESET_AFTER_LOGOUT -> {
                venue.resetSequence(true);
                venue.setEnabled(true);
            }
            case GAP_FILL -> {
                sentReports.put("discarded", venue.getNextSequenceNumber());
                venue.discardReports(1);
            }
            case ANNOUNCED_RESET, UNANNOUNCED_RESET -> venue.resetSequence(event == SessionEvent.ANNOUNCED_RESET);
            case VENUE_SESSION_END -> {
                Instant end = Instant.now().plusMillis(random.nextInt(2000));
                venue.scheduleBreak(new VenueSchedule.Break(end, end.plusSeconds(1)));
                venue.awaitSessionAfterBreak();
            }
            case SHARED_SESSION_END -> venue.awaitSessionAfterBreak();
        }
        if (event != SessionEvent.ANNOUNCED_RESET && event != SessionEvent.RESET_AFTER_LOGOUT) {
            sendBurst(venue, random);
        }
        paused.forEach(LocalReplica::resume);
        if (failure == Failure.LEADER_CRASH) {
            leader.start();
            fixture.getCluster().waitUntilActive();
        }
    }

    /** One report in 50 names an undefined instrument. */
    private void sendBurst(Venue venue, Random random) throws IOException, InterruptedException {
        venue.awaitOpenSession();
        for (int remaining = 1 + random.nextInt(200); remaining > 0; remaining--) {
            String executionId = "R" + reportCount++;
            Map<Integer, String> fields = createFields("FIX.4.4", executionId, 1);
            fields.put(55, random.nextInt(50) == 0 ? "KO" : "IBM");
            sentReports.put(executionId, venue.getNextSequenceNumber());
            venue.sendReport(fields, false);
        }
    }

    /** Dismisses the gaps afterwards, so that they cannot account for a later round's reports. */
    private void accountForReports(
            ClusterFixture fixture, Path settings, RuthvenClient client, boolean allowsMissedReports) {
        JsonNode store = fixture.runJson("fix-gateway", "--settings", settings, "--list-unbooked");
        String unbooked = store.get("reports").toString();
        sentReports.forEach((executionId, sequenceNumber) -> {
            if (isBooked(client, executionId)) {
                expectedBookingCount++;
            } else if (!unbooked.contains("|17=" + executionId + "|")) {
                assertThat(allowsMissedReports)
                        .as("the venue could have resent %s", executionId)
                        .isTrue();
                assertThat(store.get("gaps").values())
                        .as("gaps that cover %s, number %d", executionId, sequenceNumber)
                        .filteredOn(gap -> acceptsGapsAfterLogout
                                || !gap.get("reason").asString().contains("RuthvenTrustLogout"))
                        .anyMatch(gap -> coversNumber(gap, sequenceNumber));
            }
        });
        assertThat(countBookings(client)).isEqualTo(expectedBookingCount);
        sentReports.clear();
        store.get("gaps").values().stream()
                .map(gap -> gap.get("id").asString())
                .distinct()
                .forEach(id -> fixture.runJson("fix-gateway", "--settings", settings, "--dismiss", id));
    }

    private static boolean coversNumber(JsonNode gap, int sequenceNumber) {
        Matcher range = GAP_RANGE.matcher(gap.get("missed").asString());
        return range.matches()
                && Integer.parseInt(range.group(1)) <= sequenceNumber
                && (range.group(2) == null || sequenceNumber <= Integer.parseInt(range.group(2)));
    }

    private static boolean isBooked(RuthvenClient client, String executionId) {
        return client.getHistoryClient().findFill(createId(executionId)).join().isPresent();
    }

    private Path prepareSession(ClusterFixture fixture, String version, String gatewayRole, int port)
            throws IOException {
        fixture.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,IBM,1\n")
                .assertExitStatus(0);
        return Files.writeString(
                directory.resolve("session.cfg"),
                Venue.formatSettings(version, gatewayRole, port, "FIRM", "VENUE")
                        + "FileStorePath=store\nRuthvenSource=7\n");
    }

    /** Pauses the leader first, so that the gateway dies holding reports that the cluster has not committed. */
    private void streamAndKill(Venue venue, String version, int round, RuthvenClient client, LocalReplica leader)
            throws InterruptedException {
        for (int index = 0; index < FILLS_PER_ROUND; index++) {
            sendTrade(venue, version, round * FILLS_PER_ROUND + index);
            if (index == FILLS_PER_ROUND / 4) {
                waitUntil(() -> countBookings(client) == expectedBookingCount);
            } else if (index == FILLS_PER_ROUND / 2) {
                leader.pause();
            } else if (index == FILLS_PER_ROUND * 3 / 4) {
                Thread.sleep(round * 40L);
                killGateway();
                leader.kill();
            }
        }
        waitUntil(() -> !venue.isLoggedOn());
    }

    /** Sends a fill. Of every ten, one is also resent, one cancelled and one corrected to a quantity of 1. */
    private void sendTrade(Venue venue, String version, int number) {
        long quantity = 2L + number;
        venue.sendReport(createFields(version, "E" + number, quantity), false);
        expectedBookingCount++;
        if (number % 10 == 0) {
            venue.sendReport(createFields(version, "E" + number, quantity), true);
        } else if (number % 10 <= 2) {
            boolean isCancel = number % 10 == 1;
            Map<Integer, String> amendment = createFields(version, "A" + number, isCancel ? quantity : 1);
            amendment.put(19, "E" + number);
            amendment.putAll(
                    version.equals("FIX.4.2") ? Map.of(20, isCancel ? "1" : "2") : Map.of(150, isCancel ? "H" : "G"));
            venue.sendReport(amendment, false);
            expectedBookingCount++;
            quantity = isCancel ? 0 : 1;
        }
        expectedQuantity += quantity;
    }

    private static Map<Integer, String> createFields(String version, String executionId, long quantity) {
        Map<Integer, String> fields = new HashMap<>(Map.of(
                1,
                "alpha",
                17,
                executionId,
                31,
                "3.00",
                32,
                Long.toString(quantity),
                54,
                "1",
                55,
                "IBM",
                75,
                "20260303"));
        fields.putAll(version.equals("FIX.4.2") ? Map.of(20, "0", 150, "1") : Map.of(150, "F"));
        return fields;
    }

    private void launchGateway(ClusterFixture fixture, Path settings) throws IOException {
        gateway = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "fix-gateway",
                        "--settings=" + settings,
                        "--config=" + fixture.getCluster().getConfigFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("gateway.log").toFile())
                .start();
    }

    private void startGateway(ClusterFixture fixture, Path settings, Venue venue)
            throws IOException, InterruptedException {
        launchGateway(fixture, settings);
        waitUntil(() -> venue.isLoggedOn() || !gateway.isAlive());
        assertThat(gateway.isAlive())
                .as(Files.readString(directory.resolve("gateway.log")))
                .isTrue();
    }

    /** Returns an unused port of the local cluster's range. */
    private static int getFixPort(RuthvenClient client) {
        return client.getConfig().getAddress(1).getPort() + 90;
    }

    private static long countBookings(RuthvenClient client) {
        return client.getSummary().join().value().sources().stream()
                .mapToLong(SourceStatistics::fillCount)
                .sum();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
