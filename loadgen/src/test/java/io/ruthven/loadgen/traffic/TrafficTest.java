package io.ruthven.loadgen.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TrafficTest {
    @Test
    void burstsKeepTheMeanRateAndReachTenTimesIt() {
        PoissonSchedule schedule = new PoissonSchedule(new SplittableRandom(1), 0, 250_000, Traffic.BURSTY);
        int[] countsByMillisecond = new int[60_000];
        for (; schedule.getArrivalNs() < 60_000_000_000L; schedule.advanceArrival()) {
            countsByMillisecond[(int) (schedule.getArrivalNs() / 1_000_000)]++;
        }

        assertThat(Arrays.stream(countsByMillisecond).average().orElseThrow()).isBetween(245.0, 255.0);
        assertThat(Arrays.stream(countsByMillisecond).max().orElseThrow()).isBetween(2500, 2750);
        assertThat(Arrays.stream(countsByMillisecond)
                        .filter(count -> count > 1350)
                        .count())
                .isBetween(1200L, 1440L);
    }
}
