package io.ruthven.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ruthven.runtime.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AveragingPacerTest {
    private static final long STEP_NS = 100_000;

    private final VirtualClock clock = new VirtualClock();
    private final IoPacer pacer = new AveragingPacer(clock, 25);

    @ParameterizedTest
    @CsvSource({"0, 0", "800000, 0", "0, 200000"})
    void lateWakeUpsAndWaitsForInputCountAsPause(long wakeUpDelayNs, long inputDelayNs) {
        clock.wakeUpDelayNs = wakeUpDelayNs;

        assertThat(runSteps(1000, inputDelayNs)).isCloseTo(1000 * 4 * STEP_NS, withinPercentage(1));
    }

    @Test
    void idlePeriodAllowsOnlyAShortBurst() {
        clock.nowNs += 60_000_000_000L;

        assertThat(runSteps(100, 0)).isCloseTo(100 * 4 * STEP_NS, withinPercentage(5));
    }

    /** Returns the elapsed nanoseconds. */
    private long runSteps(int stepCount, long inputDelayNs) {
        long startNs = clock.nowNs;
        for (int step = 0; step < stepCount; step++) {
            clock.nowNs += inputDelayNs;
            pacer.runStep(() -> clock.nowNs += STEP_NS);
        }
        return clock.nowNs - startNs;
    }

    private static final class VirtualClock implements Clock {
        long nowNs;
        long wakeUpDelayNs;

        @Override
        public long getMonotonicNs() {
            return nowNs;
        }

        @Override
        public long getEpochMicros() {
            return nowNs / 1000;
        }

        @Override
        public void sleepNs(long durationNs) {
            nowNs += durationNs + wakeUpDelayNs;
        }
    }
}
