package io.ruthven.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JoinScheduleTest {
    private final JoinSchedule schedule = new JoinSchedule();

    @Test
    void feedThatGainsJoinsOnlyOnceItIsClose() {
        assertThat(IntStream.range(0, 100)
                        .filter(poll -> schedule.pollJoin(200L * poll, 5000 + 100L * poll))
                        .findFirst())
                .hasValue(49);
    }

    @Test
    void feedWithAConstantLagJoinsWithGrowingTimeouts() {
        assertThat(IntStream.range(0, 35)
                        .filter(poll -> schedule.pollJoin(100L * poll, 5000 + 100L * poll))
                        .mapToLong(poll -> schedule.takeTimeoutNs() / 1_000_000)
                        .toArray())
                .containsExactly(200, 400, 800);
    }
}
