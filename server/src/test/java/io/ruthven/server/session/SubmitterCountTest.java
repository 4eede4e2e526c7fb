package io.ruthven.server.session;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubmitterCountTest {
    private final SubmitterCount submitters = new SubmitterCount();

    @Test
    void overloadRaisesThePacingLimitForTenSeconds() {
        recordSubmissions(64, 0);
        assertThat(submitters.getMaxIntervalMicros()).isEqualTo(6_400);

        submitters.recordOverload();
        assertThat(submitters.getMaxIntervalMicros()).isEqualTo(25_600);
        recordSubmissions(64, 9);
        assertThat(submitters.getMaxIntervalMicros()).isEqualTo(25_600);

        recordSubmissions(64, 10);
        assertThat(submitters.getMaxIntervalMicros()).isEqualTo(6_400);
    }

    @Test
    void overloadDoesNotPaceFewSessions() {
        recordSubmissions(31, 0);
        submitters.recordOverload();

        assertThat(submitters.getMaxIntervalMicros()).isZero();
    }

    private void recordSubmissions(int sessionCount, int second) {
        for (int index = 0; index < sessionCount; index++) {
            submitters.recordSubmission(SubmitterCount.NO_PERIOD, SECONDS.toNanos(second));
        }
    }
}
