package io.ruthven.cli.framework;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class DurationsTest {
    @Test
    void refusesUnitThatMayMeanMonths() {
        assertThatThrownBy(() -> Durations.parseDuration("6M")).hasMessageContaining("months");
        assertThat(Durations.parseDuration("6m")).hasMinutes(6);
        assertThat(Durations.parseDuration("6D")).hasDays(6);
    }
}
