package io.ruthven.server.sequencer.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.server.settings.ReplicaSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
    private static final long POSITION = 70_000_000;
    private static final long SMALL_CHECKPOINT_BYTES = 27_000_000;

    @ParameterizedTest
    @CsvSource({
        "8000000, 250, 500, 2000000",
        "8000000, 10, 500, 2000000",
        "8000000, 500, 500, 4000000",
        "8000000, 4000, 500, 8000000",
        "8000000, 250, 2000, 4000000",
        "8000000, 250, 20000, 8000000",
        "16000000, 250, 500, 4000000",
        "1000, 1, 0, 1000"
    })
    void intervalGrowsWithRateAndWriteDuration(
            int maxCommandCount, int commandsPerMs, int writeMs, long expectedCount) {
        CheckpointSchedule schedule = startCheckpoint(maxCommandCount, SMALL_CHECKPOINT_BYTES);

        assertThat(countCommandsUntilDue(schedule, commandsPerMs, writeMs, SMALL_CHECKPOINT_BYTES))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({
        "512, 4000, 500, 8000000",
        "768, 4000, 500, 12000000",
        "2560, 250, 51000, 40000000",
        "2560, 250, 1000, 10000000",
        "4096, 1000, 60000, 64000000",
        "100000, 1000, 60000, 64000000"
    })
    void intervalGrowsWithCheckpointSizeUpToALimit(long mebibytes, int commandsPerMs, int writeMs, long expectedCount) {
        CheckpointSchedule schedule = startCheckpoint(8_000_000, mebibytes << 20);

        assertThat(countCommandsUntilDue(schedule, commandsPerMs, writeMs, mebibytes << 20))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"1024, 4000000", "2560, 8000000", "100000, 8000000"})
    void defaultIntervalGrowsWithCheckpointSizeOnlyUpToTheCommandLimit(long mebibytes, long expectedCount) {
        CheckpointSchedule schedule = startCheckpoint(Map.of(), mebibytes << 20);

        assertThat(countCommandsUntilDue(schedule, 250, 1000, mebibytes << 20)).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"40000, 10000250", "60000, 15000250", "600000, 16000000"})
    void nextCheckpointWaitsForTheWriteForAtMostOneMoreInterval(int writeMs, long expectedCount) {
        CheckpointSchedule schedule = startCheckpoint(8_000_000, SMALL_CHECKPOINT_BYTES);

        assertThat(countCommandsUntilDue(schedule, 250, writeMs, SMALL_CHECKPOINT_BYTES))
                .isEqualTo(expectedCount);
    }

    @Test
    void checkpointIsNotDelayedWhileTwoAreUnwritten() {
        CheckpointSchedule schedule = startCheckpoint(100, SMALL_CHECKPOINT_BYTES);
        schedule.recordStart(POSITION + 200, 0);

        assertThat(schedule.isDue(POSITION + 300, 0, 0)).isTrue();
        schedule.recordCompletion(POSITION, SMALL_CHECKPOINT_BYTES, 0);
        assertThat(schedule.isDue(POSITION + 300, 0, 0)).isFalse();
    }

    @Test
    void logSizeIsBoundedLikeTheCommandCount() {
        CheckpointSchedule schedule = startCheckpoint(8_000_000, 1L << 30);

        assertThat(schedule.isWriteLate(POSITION, (2L << 30) - 1)).isFalse();
        assertThat(schedule.isWriteLate(POSITION, 2L << 30)).isTrue();
        assertThat(schedule.isDue(POSITION, (4L << 30) - 1, 0)).isFalse();
        assertThat(schedule.isDue(POSITION, 4L << 30, 0)).isTrue();

        schedule.recordCompletion(POSITION, 1L << 30, 0);

        assertThat(schedule.isWriteLate(POSITION, 2L << 30)).isFalse();
        assertThat(schedule.isDue(POSITION, (2L << 30) - 1, 0)).isFalse();
        assertThat(schedule.isDue(POSITION, 2L << 30, 0)).isTrue();
    }

    /** Returns a schedule whose previous checkpoint had {@code previousBytes}, and whose latest starts at time 0. */
    private static CheckpointSchedule startCheckpoint(int maxCommandCount, long previousBytes) {
        return startCheckpoint(
                Map.of("checkpoint_commands", String.valueOf(maxCommandCount), "checkpoint_growth_limit", "8"),
                previousBytes);
    }

    private static CheckpointSchedule startCheckpoint(Map<String, String> entries, long previousBytes) {
        var schedule =
                new CheckpointSchedule(ReplicaSettings.parse(entries, 8, false).sequencer());
        schedule.recordStart(1, 0);
        schedule.recordCompletion(1, previousBytes, 0);
        schedule.recordStart(POSITION, 0);
        return schedule;
    }

    private static long countCommandsUntilDue(
            CheckpointSchedule schedule, int commandsPerMs, int writeMs, long checkpointBytes) {
        long elapsedMs = 0;
        for (; !schedule.isDue(POSITION + elapsedMs * commandsPerMs, 0, MILLISECONDS.toNanos(elapsedMs)); elapsedMs++) {
            if (elapsedMs == writeMs) {
                schedule.recordCompletion(POSITION, checkpointBytes, MILLISECONDS.toNanos(elapsedMs));
            }
        }
        return elapsedMs * commandsPerMs;
    }
}
