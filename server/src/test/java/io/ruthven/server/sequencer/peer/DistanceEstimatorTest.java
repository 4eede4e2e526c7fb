package io.ruthven.server.sequencer.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistanceEstimatorTest {
    private final DistanceEstimator estimator = new DistanceEstimator();

    @Test
    void ignoresQueuesAndFollowsALongerRoute() {
        estimator.addSample(4);
        assertThat(estimator.findDistanceMs()).isEmpty();
        addWindow(60);
        assertThat(estimator.findDistanceMs()).hasValue(4);
        addWindow(60);
        assertThat(estimator.findDistanceMs()).hasValue(60);
        estimator.addSample(5);
        assertThat(estimator.findDistanceMs()).hasValue(5);
    }

    private void addWindow(long roundTripMs) {
        IntStream.range(0, DistanceEstimator.WINDOW_SAMPLE_COUNT).forEach(index -> estimator.addSample(roundTripMs));
    }
}
