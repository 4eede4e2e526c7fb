package io.ruthven.runtime.nio;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputMeterTest {
    private final InputMeter meter = new InputMeter(0);
    private long nowNs;

    @Test
    void aModerateRateWithABurstIsNotHeavy() {
        receiveBytes(19_000, 1000);
        receiveBytes(900_000, 1);

        assertThat(meter.isHeavy(nowNs)).isFalse();
    }

    @Test
    void aHighRateStaysHeavyDuringAPauseButNotAfterItsEnd() {
        receiveBytes(30_000, 10_000);
        receiveBytes(0, 50);
        assertThat(meter.isHeavy(nowNs)).isTrue();

        receiveBytes(0, 100);
        assertThat(meter.isHeavy(nowNs)).isFalse();
    }

    private void receiveBytes(int bytesPerMs, int durationMs) {
        for (int count = 0; count < durationMs; count++) {
            nowNs += 1_000_000;
            meter.recordBytes(bytesPerMs, nowNs);
        }
    }
}
