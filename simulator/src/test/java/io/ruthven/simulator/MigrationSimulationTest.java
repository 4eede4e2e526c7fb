package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MigrationSimulationTest {
    private static final int SEED_COUNT = 8;

    @Test
    void fixedSeedsMigrateUnderFaults() throws InterruptedException {
        Map<Long, Throwable> failures = new TreeMap<>();

        Map<String, Long> counts = SeedSweep.ofMigrations(failures::put)
                .runSeeds(0, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(failures).isEmpty();
        assertThat(counts)
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }
}
