package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.DefineSource;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DateFinisherTest {
    private static final LocalDate DATE = LocalDate.of(2026, 3, 3);
    private static final String SETTING = "RuthvenFinishTime=17:30 America/New_York";
    private static final Instant FINISH_TIME = Instant.parse("2026-03-03T22:30:00Z");

    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    @BeforeEach
    void defineSource() {
        cluster.submit(new DefineSource(7, DATE.minusDays(1), null)).join();
    }

    /** The first heartbeat precedes the finish time of March 3, and no later message shows that the venue is idle. */
    @Test
    void onlyAnUnsolicitedHeartbeatInSequenceFinishesADate() throws Exception {
        String late = "|49=VENUE|56=FIRM|52=20260303-23:00:00|";
        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster, SETTING).acceptLogon(1)) {
            venue.sendMessage("0", 2, "");
            venue.sendFrames(
                    "35=8|34=3" + late + "17=E1|150=F|" + GatewayFixture.PURCHASE,
                    "35=0|34=4" + late + "112=probe|",
                    "35=0|34=6" + late);
            waitUntil(() -> cluster.findFinishedDate(7) != null);
            assertThat(cluster.findFinishedDate(7)).isEqualTo(DATE.minusDays(1));

            venue.sendFill(5, "E2");
            waitUntil(() -> cluster.findFinishedDate(7).equals(DATE));
            assertThat(cluster.appliedIds).containsExactly("E1:1", "E2:1");
        }
    }

    @Test
    void everyEntryOfTheStoreKeepsTheDateUnfinished() throws Exception {
        GatewaySettings settings = GatewayFixture.loadSettings(directory, SETTING);
        GatewayStore store = new GatewayStore(settings);
        DateFinisher finisher = new DateFinisher(7, settings.finishTime.orElseThrow(), store, cluster);
        StoredReport entry = new StoredReport("message", "reason");
        for (ReportFiles files : List.of(store.backlog, store.unbooked, store.pending, store.gaps)) {
            files.addReports(List.of(entry));
            finisher.finishDates(FINISH_TIME);
            assertThat(cluster.findFinishedDate(7)).isNull();
            store.moveBacklogToUnbooked("reason");
            store.dismissEntries(Set.of(entry.getId()));
        }

        finisher.finishDates(FINISH_TIME.minusSeconds(1));
        assertThat(cluster.findFinishedDate(7)).isEqualTo(DATE.minusDays(1));
        finisher.finishDates(FINISH_TIME);
        assertThat(cluster.findFinishedDate(7)).isEqualTo(DATE);
    }
}
