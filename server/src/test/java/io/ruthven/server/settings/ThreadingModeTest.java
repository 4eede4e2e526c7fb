package io.ruthven.server.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadingModeTest {
    @ParameterizedTest
    @CsvSource({
        "2, false, 0, false",
        "4, false, 1, false",
        "8, false, 2, true",
        "8, true, 2, false",
        "12, false, 3, true"
    })
    void pollsOnlyWithSpareCoresAndNoQuota(int coreCount, boolean hasCpuQuota, int loopCount, boolean polls) {
        ThreadSettings threads =
                ReplicaSettings.parse(Map.of(), coreCount, hasCpuQuota).threads();

        assertThat(threads.sessionLoopCount()).isEqualTo(loopCount);
        assertThat(threads.sequencerSpinNs() > 0).isEqualTo(polls);
        assertThat(threads.sessionSpinNs() > 0).isEqualTo(polls);
        assertThat(threads.tunesDiskCpu()).isEqualTo(polls);
    }

    @Test
    void settingOverridesDefaultMode() {
        assertThat(ReplicaSettings.parse(Map.of("threading", "shared"), 32, false)
                        .threads())
                .isEqualTo(new ThreadSettings(0, 2, 0, 0, false));
    }

    @Test
    void rejectsUnknownMode() {
        assertThatThrownBy(() -> ReplicaSettings.parse(Map.of("threading", "fast"), 32, false))
                .hasMessage(
                        "setting server.threading has the invalid value 'fast': expected one of [shared, blocking, polling]");
    }
}
