package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.createId;
import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An entry stays visible to its own session, in order, until it is dismissed or in the cluster's history. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreOwnershipTest {
    private static final String BROKER = "TargetCompID=BROKER";

    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    @Test
    void entriesBelongToTheSessionWhateverItsSource() throws Exception {
        openStore(BROKER).setSequenceNumbers(1, 1);
        openStore().unbooked.addReports(List.of(createReport("VENUE", "E1")));

        assertThat(openStore(BROKER).replayReports(cluster)).isEqualTo(new ReportCounts(0, 0, 0, 0));
        assertThat(openStore("RuthvenSource=8").listUnbooked()).containsExactly(createReport("VENUE", "E1"));
    }

    @Test
    void changeOfCompIdIsRefusedUntilTheBacklogIsReplayed() throws Exception {
        openStore().backlog.addReports(List.of(createReport("VENUE", "E1")));
        assertThatThrownBy(() -> openStore(BROKER)).hasMessageContaining("FIRM-VENUE.backlog has entries");

        assertThat(openStore().replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 0));
        assertThat(openStore(BROKER).countBacklog()).isZero();
    }

    @Test
    void directoriesOfASourceAreDividedAmongItsSessions() throws Exception {
        openStore().setSequenceNumbers(1, 1);
        openStore(BROKER).setSequenceNumbers(1, 1);
        StoredReport gap = new StoredReport("messages 1 to 2", "cause");
        StoredReport own = createReport("VENUE", "E1");
        StoredReport other = createReport("BROKER", "E2");
        new ReportFiles(directory.resolve("store/gaps-7")).addReports(List.of(gap));
        new ReportFiles(directory.resolve("store/unbooked-1")).addReports(List.of(own));
        new ReportFiles(directory.resolve("store/unbooked-7")).addReports(List.of(other));

        assertThat(openStore().listUnbooked()).containsExactly(own, other);
        assertThat(openStore().listGaps()).containsExactly(gap);
        assertThat(openStore().replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 1));
        assertThat(cluster.bookings).containsOnlyKeys(createId("E1:1"));
        assertThat(openStore(BROKER).listUnbooked()).containsExactly(other);
        assertThat(openStore().listUnbooked()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "TargetSubID=cash,TargetSubID=futures,7",
        "'',TargetSubID=futures,7",
        "SessionQualifier=cash,SessionQualifier=futures,8"
    })
    void sessionsWithEqualCompIdsKeepTheirOwnReports(String otherSession, String owner, int source) throws Exception {
        openStore(otherSession).setSequenceNumbers(1, 1);
        openStore(owner).setSequenceNumbers(1, 1);
        new ReportFiles(directory.resolve("store/unbooked-" + source))
                .addReports(List.of(createReport("VENUE|50=futures", "E1")));

        assertThat(openStore(otherSession).replayReports(cluster).applied()).isZero();
        assertThat(openStore(owner, "RuthvenSource=" + source)
                        .replayReports(cluster)
                        .applied())
                .isOne();
    }

    @Test
    void backlogDoesNotOvertakeTheReportsThatARestoreLost() throws Exception {
        new ScriptedVenue(directory, cluster).acceptLogon(1).close();
        openStore().backlog.addReports(List.of(createReport("VENUE", "E2")));
        cluster.restoreEmptyBackup();
        cluster.replaceClient();

        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster).acceptLogon(3)) {
            venue.sendFill(1, "E1");
            venue.sendFill(2, "E2");
            waitUntil(() -> cluster.appliedIds.size() == 2);
        }

        assertThat(cluster.appliedIds).containsExactly("E1:1", "E2:1");
        assertThat(openStore().replayReports(cluster)).isEqualTo(new ReportCounts(0, 1, 0, 0));
    }

    @Test
    void lossOfAReplayedReportIsAGap() throws Exception {
        openStore().unbooked.addReports(List.of(createReport("VENUE", "E1")));
        openStore().replayReports(cluster);
        cluster.restoreEmptyBackup();
        cluster.replaceClient();
        assertThatThrownBy(() -> openStore().replayReports(cluster)).hasMessageContaining("lacks history");

        new ScriptedVenue(directory, cluster).acceptLogon(1).close();
        assertThat(openStore().listGaps()).singleElement().asString().contains("restored");
        assertThat(openStore().replayReports(cluster).unbooked()).isZero();
    }

    @Test
    void replayRefusesAClusterWithoutTheGatewaysHistory() throws Exception {
        new ScriptedVenue(directory, cluster).acceptLogon(1).close();
        openStore().unbooked.addReports(List.of(createReport("VENUE", "E1")));

        assertThatThrownBy(() -> openStore().replayReports(new ModelCluster())).hasMessageContaining("lacks history");
        assertThat(openStore().listUnbooked()).hasSize(1);
    }

    @Test
    void filesKeepTheirOrderWhenTheClockStepsBack() throws Exception {
        List<StoredReport> reports = List.of(createReport("VENUE", "E1"), createReport("VENUE", "E2"));
        Path file = openStore().backlog.createFile(reports);
        Files.move(file, file.resolveSibling("9000000000000-future.2.reports"));
        ReportFiles backlog = openStore().backlog;
        backlog.addReports(List.of(createReport("VENUE", "E3")));
        backlog.replaceReports(entries -> entries.subList(0, 1));

        assertThat(backlog.readReports()).containsExactly(reports.get(0), createReport("VENUE", "E3"));
    }

    @Test
    void replayDoesNotRestoreAReportThatIsDismissedMeanwhile() throws Exception {
        StoredReport report = createReport("VENUE", "E1");
        GatewayStore store = openStore();
        store.unbooked.addReports(List.of(report));
        FutureTask<Set<String>> dismissal = new FutureTask<>(() -> store.dismissEntries(Set.of(report.getId())));
        Thread thread = new Thread(dismissal);

        store.unbooked.replaceReports(entries -> {
            thread.start();
            while (thread.getState() != Thread.State.BLOCKED && !dismissal.isDone()) {
                Futures.awaitDelay(10);
            }
            return List.of(new StoredReport(report.message(), "another reason"));
        });
        assertThat(dismissal.get()).isEmpty();
        assertThat(store.listUnbooked()).isEmpty();
    }

    @Test
    void reportForAnotherFirmIsUnbooked() throws Exception {
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster).acceptLogon(1)) {
            venue.sendFrames("35=8|34=2|49=VENUE|56=OTHER|52=20260303-14:30:00|17=E1|150=F|" + PURCHASE);
            waitUntil(() ->
                    !cluster.bookings.isEmpty() || !openStore().listUnbooked().isEmpty());
        }
        assertThat(cluster.bookings).isEmpty();
        assertThat(openStore().listUnbooked()).singleElement().asString().contains("tag 56 value \"OTHER\"");
    }

    private static StoredReport createReport(String sender, String executionId) {
        return new StoredReport(
                GatewayFixture.frameMessage("35=8|49=" + sender + "|56=FIRM|17=" + executionId + "|150=F|" + PURCHASE),
                "reason");
    }

    private GatewayStore openStore(String... settingLines) throws IOException {
        return new GatewayStore(GatewayFixture.loadSettings(directory, settingLines));
    }
}
