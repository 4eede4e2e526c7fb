package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.FillId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A sequence number that stays missing is requested again, and is in a gap before any later report is booked. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MissedReportTest {
    private static final String SHORT_TIMEOUT = "RuthvenResendTimeout=1";
    private static final String LONG_TIMEOUT = "RuthvenResendTimeout=3600";

    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    @Test
    void rejectedRequestIsRepeatedAndThenRecordedAndSkipped() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, SHORT_TIMEOUT).acceptLogon(4)) {
            assertThat(List.of(venue.readField(7), venue.readField(16))).containsExactly("1", "0");
            venue.sendMessage("3", 5, "45=2|");
            venue.sendFill(6, "E6");
            waitUntil(() -> !cluster.bookings.isEmpty());
            assertThat(listGaps()).singleElement().asString().contains("messages 1 to 3", "still requested");
            for (int count = 0; count < 3; count++) {
                assertThat(List.of(venue.readField(7), venue.readField(16))).containsExactly("1", "3");
            }
            venue.awaitDelivery(7);
        }
        assertThat(listGaps()).hasSize(2).last().asString().contains("messages 1 to 3", "no longer requested");
    }

    @Test
    void missingNumberIsRecordedWhileTheVenueIsUnreachable() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, SHORT_TIMEOUT).acceptLogon(1)) {
            venue.sendMessage("5", 3, "");
            venue.awaitDisconnect();
            waitUntil(() -> !listGaps().isEmpty());
        }
        assertThat(listGaps()).singleElement().asString().contains("messages 2 to 2");
    }

    @Test
    void stopRecordsTheNumbersThatLaterReportsOvertake() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, LONG_TIMEOUT).acceptLogon(1)) {
            venue.sendFill(3, "sale");
            assertThat(venue.readField(7)).isEqualTo("2");
        }
        assertThat(cluster.bookings.keySet()).extracting(FillId::text).containsExactly("sale:1");
        assertThat(listGaps()).singleElement().asString().contains("messages 2 to 2", "gateway stopped");
    }

    @Test
    void numberOfALogoutThatRefusesALaterLogonIsRequested() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, LONG_TIMEOUT).acceptLogon(1)) {
            venue.sendMessage("5", 2, "");
            venue.awaitDisconnect();
            venue.acceptConnection();
            venue.sendMessage("5", 3, "58=not the primary|");
            venue.awaitDisconnect();

            assertThat(venue.acceptLogon(5).readField(7)).isEqualTo("3");
        }
    }

    @Test
    void longRangeIsRequestedInChunksEvenWithoutOrigSendingTime() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, LONG_TIMEOUT).acceptLogon(6000)) {
            assertThat(venue.readField(16)).isEqualTo("2500");
            for (int number = 1; number <= 2500; number++) {
                venue.sendMessage("B", number, "43=Y|");
            }
            assertThat(List.of(venue.readField(7), venue.readField(16))).containsExactly("2501", "5000");
        }
        assertThat(listGaps()).isEmpty();
    }

    @Test
    void sessionWithoutLogonIsAGapBeforeTheNextOneStarts() throws Exception {
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        GatewaySettings settings = GatewayFixture.loadSettings(
                directory,
                "SocketAcceptPort=" + GatewayFixture.reservePort(),
                "NonStopSession=N",
                "StartTime=%tT".formatted(now.minusHours(2)),
                "EndTime=%tT".formatted(now.plusSeconds(4)));
        try (SessionStateFile file = SessionStateFile.open(settings)) {
            file.replaceState(
                    state -> new SessionState(state.creationTime().minusSeconds(3600), state.phase(), 1, 1, null));
        }
        RunningGateway gateway = RunningGateway.start(settings, cluster);
        try (gateway) {
            waitUntil(() -> !listGaps().isEmpty());
        }
        assertThat(listGaps()).singleElement().asString().contains("without a Logon");
    }

    @Test
    void numberRangesMergeInAnyOrder() {
        NumberRanges numbers = new NumberRanges();
        List.of(9, 3, 5, 12, 4, 9).forEach(number -> numbers.addRange(number, number));
        assertThat(List.of(2, 3, 6, 9)).map(numbers::findFirstMissing).containsExactly(2, 6, 6, 10);
        assertThat(numbers.findLastMissing()).isEqualTo(11);
        numbers.addRange(4, 11);
        assertThat(List.of(numbers.findLastMissing(), numbers.findFirstMissing(3), numbers.findHighest()))
                .containsExactly(2, 13, 12);
    }

    private List<StoredReport> listGaps() throws IOException {
        return new ReportFiles(directory.resolve("store/FIX.4.4-FIRM-VENUE.gaps")).readReports();
    }
}
