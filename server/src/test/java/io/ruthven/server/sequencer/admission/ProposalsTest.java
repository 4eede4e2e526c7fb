package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProposalsTest {
    @ParameterizedTest
    @CsvSource({"75, 0, 75", "75, 600, 75", "75, 2400, 300", "75, 100000, 500", "2000, 100000, 2000"})
    void extendsIntervalOnlyForSlowCommits(long configuredUs, long spanUs, long expectedUs) {
        assertThat(Proposals.computeIntervalNs(configuredUs * 1000, spanUs * 1000))
                .isEqualTo(expectedUs * 1000);
    }
}
