package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** Plays the venue byte by byte against an initiating gateway. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FixSessionTest {
    private final GatewayFixture manualCluster = new GatewayFixture();
    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    @Test
    void restartBooksEveryReportWithoutAResult() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, manualCluster).acceptLogon(1)) {
            venue.sendFill(2, "E1");
            manualCluster.takeSubmission().result().complete(Result.ofUnknown(Reason.NO_QUORUM));
            manualCluster.takeSubmission().result().complete(Result.ofApplied(1));
            venue.awaitDelivery(3);
            waitUntil(() -> openStore().countBacklog() == 0);
        }
        ScriptedVenue failing = new ScriptedVenue(directory, manualCluster).acceptLogon(4);
        failing.sendFill(5, "E2");
        GatewayFixture.Submission unanswered = manualCluster.takeSubmission();
        manualCluster.answerNextSubmission(Result.ofApplied(2));
        failing.sendFill(6, "E3");
        failing.awaitDelivery(7);
        unanswered.result().complete(Result.ofUnknown(Reason.CLIENT_CLOSED));
        assertThat(failing.readField(35)).isEqualTo("5");
        assertThatThrownBy(failing::close).hasMessageContaining("has not acknowledged");

        try (ScriptedVenue venue = startSession(8)) {
            venue.awaitDelivery(9);
            awaitBookings("E2:1", "E3:1");
        }
    }

    @Test
    void unbookedReportsAreKeptAndReplayed() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, manualCluster).acceptLogon(1)) {
            venue.sendMessage("8", 2, "17=E1|150=F|453=2|448=A|448=B|" + PURCHASE.replace("IBM", "NEW"));
            // FIX requires OrigSendingTime with PossDupFlag.
            venue.sendMessage("8", 3, "43=Y|17=E2|150=F|" + PURCHASE);
            venue.sendFill(4, "E3");
            manualCluster.takeSubmission().result().complete(Result.ofRejected(Reason.UNKNOWN_ACCOUNT));
            manualCluster.takeSubmission().result().complete(Result.ofUnknown(Reason.DATE_CLOSED));
            venue.awaitDelivery(5);
            waitUntil(() -> openStore().listUnbooked().size() == 3);
        }
        Files.writeString(directory.resolve("symbols.csv"), "symbol,instrument_id\nNEW,11\n");
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory, "RuthvenSymbolMap=symbols.csv"));
        assertThat(store.listUnbooked())
                .extracting(StoredReport::reason)
                .containsExactlyInAnyOrder(
                        "tag 55 value \"NEW\" names no instrument",
                        "rejected: the account is not defined",
                        "unknown: the trade date is closed");

        FutureTask<ReportCounts> replay = new FutureTask<>(() -> store.replayReports(manualCluster));
        new Thread(replay).start();
        for (Result result :
                List.of(Result.ofApplied(1), Result.ofDuplicate(1), Result.ofRejected(Reason.ZERO_QUANTITY))) {
            manualCluster.takeSubmission().result().complete(result);
        }
        assertThat(replay.get()).isEqualTo(new ReportCounts(1, 1, 0, 1));
        assertThat(store.listUnbooked())
                .extracting(StoredReport::reason)
                .containsExactly("rejected: the quantity is zero");
    }

    @Test
    void gapFillKeepsReceivedReportsAndRecordsOnlyUnseenNumbers() throws Exception {
        try (ScriptedVenue venue = startSession(2)) {
            venue.sendFill(1, "E1");
            venue.sendMessage("4", 2, "43=Y|123=Y|36=3|");
            venue.sendFill(4, "E2");
            venue.sendMessage("4", 3, "43=Y|123=Y|36=5|");
            venue.awaitDelivery(5);
            awaitBookings("E1:1", "E2:1");
        }
        assertThat(openStore().listGaps()).singleElement().asString().contains("messages 3 to 4", "gap fill");
    }

    @Test
    void unannouncedResetIsRequestedFromTheStart() throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            venue.sendFill(2, "E1");
            venue.awaitDelivery(3);
        }
        try (ScriptedVenue venue = startSession(2)) {
            venue.awaitDisconnect();
            assertThat(venue.acceptLogon(3).readField(7)).isEqualTo("1");
        }
        assertThat(openStore().listGaps()).singleElement().asString().contains("messages from 4", "too low");
    }

    @Test
    void trustedLogoutNeedsASchedule() {
        assertThatThrownBy(() -> GatewayFixture.loadSettings(directory, "RuthvenTrustLogout=Y"))
                .hasMessageContainingAll("RuthvenTrustLogout=Y", "NonStopSession=Y", "EndTime");
    }

    @ParameterizedTest
    @CsvSource({"5,Y,0", "5,N,1", "0,Y,1"})
    void resetIsAGapUnlessATrustedVenueLoggedOut(String lastMessageType, String trustsLogout, int expectedGapCount)
            throws Exception {
        try (ScriptedVenue venue = startBeforeEndTime(trustsLogout).acceptLogon(1)) {
            venue.sendMessage(lastMessageType, 2, "");
            if (lastMessageType.equals("5")) {
                venue.awaitDisconnect();
                setSessionTime("16:59:58");
                venue.acceptConnection();
            }
            venue.sendMessage("A", 1, "98=0|108=30|141=Y|");
            venue.awaitDelivery(2);
        }
        assertThat(openStore().listGaps()).hasSize(expectedGapCount);
    }

    @ParameterizedTest
    @CsvSource({"N,1", "Y,0"})
    void resetInTheFirstLogonOfASequenceIsAGap(String trustsLogout, int expectedGapCount) throws Exception {
        try (ScriptedVenue venue = startBeforeEndTime(trustsLogout)) {
            venue.acceptConnection();
            venue.sendMessage("A", 1, "98=0|108=30|141=Y|");
            venue.awaitDelivery(2);
        }

        assertThat(openStore().listGaps()).hasSize(expectedGapCount);
    }

    @Test
    void logoutLongBeforeTheScheduledEndLeavesTheSequenceOpen() throws Exception {
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        String schedule = "NonStopSession=N%nStartTime=%tT%nEndTime=%tT".formatted(now.minusHours(2), now.plusHours(2));
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, schedule).acceptLogon(1)) {
            venue.sendMessage("5", 2, "");
            venue.awaitDisconnect();
        }

        try (SessionStateFile file = SessionStateFile.open(GatewayFixture.loadSettings(directory))) {
            assertThat(file.getState().phase()).isEqualTo(SessionState.Phase.OPEN);
        }
    }

    @Test
    void nothingIsBookedWithoutAnAcceptedLogon() throws Exception {
        String fill = "35=8|34=2|49=VENUE|56=FIRM|17=E1|150=F|" + PURCHASE;
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster)) {
            venue.acceptConnection();
            venue.sendFrames(fill);
            venue.awaitDisconnect();
            venue.acceptConnection();
            venue.sendFrames("35=A|34=1|49=OTHER|56=FIRM|98=0|108=30|", fill);
            venue.awaitDisconnect();
        }
        assertThat(cluster.bookings).isEmpty();
        assertThat(openStore().listUnbooked()).isEmpty();
        assertThat(openStore().countBacklog()).isZero();
    }

    @Test
    void dataFieldsAndInvalidFieldsDoNotStopTheSession() throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            venue.sendMessage("8", 2, "354=6|355=|34=9||17=E1|150=F|" + PURCHASE);
            venue.sendMessage("8", 3, "17=E2|150=F|58=a|b|" + PURCHASE);
            venue.awaitDelivery(4);
            waitUntil(() -> openStore().listUnbooked().size() == 1);
            awaitBookings("E1:1");
        }
    }

    @Test
    void restoreStopsTheGatewayAndItsRestartRequestsEverything() throws Exception {
        ScriptedVenue first = startSession(1);
        first.sendFill(2, "E1");
        first.awaitDelivery(3);
        awaitBookings("E1:1");
        cluster.restoreEmptyBackup();
        assertThat(first.readField(35)).isEqualTo("5");
        assertThatThrownBy(first::close).hasMessageContaining("lacks history");
        cluster.replaceClient();
        try (ScriptedVenue venue = startSession(4)) {
            assertThat(venue.readField(7)).isEqualTo("1");
        }
        assertThat(openStore().listGaps()).singleElement().asString().contains("restored");
    }

    @Test
    void followsReassignedSymbolsAndResolvedAmendments() throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            cluster.instruments = List.of(new Instrument(11, "IBM", BigDecimal.ONE));
            venue.sendMessage("8", 2, "17=C1|19=E1|150=H|54=1|75=20260303|");
            waitUntil(() -> openStore().listUnbooked().size() == 1);
            venue.sendFill(3, "E1");
            waitUntil(() -> openStore().listUnbooked().isEmpty());
            venue.sendFill(4, "E2");
            awaitBookings("C1:1", "E1:1", "E2:1");
        }
        assertThat(((Fill) cluster.bookings.get(GatewayFixture.createId("E2:1")))
                        .execution()
                        .instrumentId())
                .isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void firstReportAfterAReassignmentUsesTheNewInstrument(int version) throws Exception {
        cluster.version = version;
        try (ScriptedVenue venue = startSession(1)) {
            venue.sendFill(2, "E1");
            awaitBookings("E1:1");
            cluster.instruments = List.of(new Instrument(11, "IBM", BigDecimal.ONE));
            venue.sendFill(3, "E2");
            awaitBookings("E1:1", "E2:1");
        }
        assertThat(List.of("E1:1", "E2:1"))
                .map(id -> ((Fill) cluster.bookings.get(GatewayFixture.createId(id)))
                        .execution()
                        .instrumentId())
                .containsExactly(10, 11);
    }

    @Test
    void refusedFirstLogonDoesNotUseSequenceNumber() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster)) {
            venue.acceptConnection();
            venue.sendMessage("5", 1, "58=closed|");
            venue.awaitDisconnect();
            assertThat(venue.acceptLogon(3).readField(7)).isEqualTo("1");
        }
    }

    @Test
    void gapFillOfOneMessageIsRecorded() throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            venue.sendMessage("4", 2, "43=Y|123=Y|36=3|");
            venue.awaitDelivery(3);
        }
        assertThat(openStore().listGaps()).singleElement().asString().contains("messages 2 to 2");
    }

    @Test
    void logonThatExpectsNumberOneRevealsReset() throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            venue.awaitDelivery(2);
        }
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster)) {
            venue.acceptConnection();
            venue.sendMessage("A", 9, "98=0|108=30|789=1|");
            venue.awaitDisconnect();
            assertThat(venue.acceptLogon(10).readField(7)).isEqualTo("1");
        }
        assertThat(openStore().listGaps()).singleElement().asString().contains("messages from 3");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void manualResetOrSkipIsRecorded(int nextInbound) throws Exception {
        try (ScriptedVenue venue = startSession(1)) {
            venue.awaitDelivery(2);
        }
        openStore().setSequenceNumbers(nextInbound, 1);
        assertThat(openStore().listGaps()).singleElement().asString().contains("messages from 3");
    }

    @AfterEach
    void restoreClock() {
        SystemTime.setTimeSource(null);
    }

    private ScriptedVenue startBeforeEndTime(String trustsLogout) throws IOException {
        setSessionTime("16:59:52");
        return new ScriptedVenue(
                directory,
                cluster,
                "NonStopSession=N",
                "StartTime=09:00:00",
                "EndTime=17:00:00",
                "RuthvenTrustLogout=" + trustsLogout);
    }

    /** Stops QuickFIX/J's clock at {@code time} in UTC. */
    private static void setSessionTime(String time) {
        LocalDateTime now = LocalDateTime.parse("2026-03-03T" + time);
        SystemTime.setTimeSource(new SystemTimeSource() {
            @Override
            public long getTime() {
                return now.toInstant(ZoneOffset.UTC).toEpochMilli();
            }

            @Override
            public LocalDateTime getNow() {
                return now;
            }
        });
    }

    private ScriptedVenue startSession(int logonNumber) throws IOException {
        return new ScriptedVenue(directory, cluster).acceptLogon(logonNumber);
    }

    private void awaitBookings(String... ids) throws Exception {
        waitUntil(() -> cluster.bookings.size() >= ids.length);
        assertThat(cluster.bookings.keySet()).extracting(FillId::text).containsExactlyInAnyOrder(ids);
    }

    private GatewayStore openStore() throws IOException {
        return new GatewayStore(GatewayFixture.loadSettings(directory));
    }
}
