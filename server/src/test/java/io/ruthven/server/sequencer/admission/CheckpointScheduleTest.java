package io.ruthven.server.sequencer.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.server.settings.ReplicaSettings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
    private static final long POSITION = 70_000_000;

    @ParameterizedTest
    @CsvSource({
        "8000000, 250, 500, 2000000",
        "8000000, 10, 500, 2000000",
        "8000000, 500, 500, 4000000",
        "8000000, 4000, 500, 8000000",
        "8000000, 250, 2000, 4000000",
        "8000000, 250, 60000, 8000000",
        "16000000, 250, 500, 4000000",
        "1000, 1, 0, 1000"
    })
    void intervalGrowsWithRateAndWriteDuration(
            int maxCommandCount, int commandsPerMs, int writeMs, long expectedCount) {
        Map<String, String> entries = Map.of("checkpoint_commands", String.valueOf(maxCommandCount));
        var schedule =
                new CheckpointSchedule(ReplicaSettings.parse(entries, 8, false).sequencer());
        schedule.recordStart(POSITION, 0);

        long elapsedMs = 0;
        for (; !schedule.isDue(POSITION + elapsedMs * commandsPerMs, 0, MILLISECONDS.toNanos(elapsedMs)); elapsedMs++) {
            if (elapsedMs == writeMs) {
                schedule.recordCompletion(POSITION, MILLISECONDS.toNanos(elapsedMs));
            }
        }

        assertThat(elapsedMs * commandsPerMs).isEqualTo(expectedCount);
    }
}
