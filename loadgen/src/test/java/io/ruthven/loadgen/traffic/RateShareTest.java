package io.ruthven.loadgen.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateShareTest {
    @Test
    void tenSkewedGatewaysSendFortyPercent() {
        assertThat(sumShares(10, 1000)).isCloseTo(0.4, within(1e-9));
        assertThat(sumShares(1000, 1000)).isCloseTo(1, within(1e-9));
    }

    @Test
    void fewSkewedGatewaysShareEqually() {
        assertThat(Traffic.SKEWED.getRateShare(0, 10)).isEqualTo(0.1);
        assertThat(sumShares(10, 10)).isCloseTo(1, within(1e-9));
    }

    private static double sumShares(int summedCount, int gatewayCount) {
        return IntStream.range(0, summedCount)
                .mapToDouble(index -> Traffic.SKEWED.getRateShare(index, gatewayCount))
                .sum();
    }
}
