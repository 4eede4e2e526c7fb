package io.ruthven.server.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FewCoresTest {
    @ParameterizedTest
    @CsvSource({"2, true", "3, true", "4, false", "8, false"})
    void contentionCountsOnlyBelowFourCores(int coreCount, boolean expected) {
        assertThat(ReplicaSettings.parse(Map.of(), coreCount, false).sequencer().hasFewCores())
                .isEqualTo(expected);
    }
}
