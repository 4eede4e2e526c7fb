package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.DefaultSessionSchedule;

/** A scheduled reset is a gap only if the gateway did not see the end of every session since the previous one. */
class SessionScheduleTest {
    @ParameterizedTest
    @CsvSource({"COMPLETE,24,0", "COMPLETE,48,1", "OPEN,24,1", "UNUSED,12,0", "UNUSED,24,1"})
    void resetRecordsMissedSessions(
            SessionState.Phase phase, int ageHours, int expectedGapCount, @TempDir Path directory) throws Exception {
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        GatewaySettings settings = GatewayFixture.loadSettings(
                directory,
                "NonStopSession=N",
                "RuthvenTrustLogout=Y",
                "StartTime=%tT".formatted(now.minusHours(2)),
                "EndTime=%tT".formatted(now.plusHours(2)));
        GatewayStore store = new GatewayStore(settings);
        Cluster cluster = new ModelCluster();
        try (SessionStateFile file = SessionStateFile.open(settings);
                ReportPipeline pipeline = new ReportPipeline(
                        new ReportBooker(settings, cluster, new NameCache(settings, cluster)), store, () -> {})) {
            file.replaceState(
                    state -> new SessionState(Instant.now().minus(Duration.ofHours(ageHours)), phase, 9, 9, null));
            new SequenceStore(
                            settings,
                            file,
                            pipeline,
                            store,
                            cluster,
                            new DefaultSessionSchedule(settings.sessionSettings, settings.sessionId))
                    .reset();
            assertThat(file.getState().nextInbound()).isOne();
        }
        assertThat(store.listGaps()).hasSize(expectedGapCount);
    }
}
