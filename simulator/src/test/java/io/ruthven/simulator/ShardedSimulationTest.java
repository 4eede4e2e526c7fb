package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardedSimulationTest {
    private static final int SEED_COUNT = 24;

    @Test
    void fixedSeedsPassAndReachEveryShardFault() throws InterruptedException {
        Map<Long, Throwable> failures = new TreeMap<>();
        Map<String, Long> counts = new SeedSweep(true, failures::put)
                .runSeeds(0, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(failures).isEmpty();
        assertThat(counts)
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void seedDeterminesTheOrderAndTimeOfEveryEvent() {
        assertThat(new ShardedSimulation(1).run().getFingerprint())
                .isEqualTo(new ShardedSimulation(1).run().getFingerprint());
    }
}
