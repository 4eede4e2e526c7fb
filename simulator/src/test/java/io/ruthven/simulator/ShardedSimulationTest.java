package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.simulator.fault.ShardFault;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardedSimulationTest {
    /** A third of the seeds delete history, and so confine the faults of disks to one failure domain or two servers. */
    private static final int SEED_COUNT = Math.max(36, ShardFault.values().length);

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
