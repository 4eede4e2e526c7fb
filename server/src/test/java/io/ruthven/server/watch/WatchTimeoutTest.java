package io.ruthven.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchTimeoutTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final WatchTimeout timeout = new WatchTimeout();

    @Test
    void onlyALateReportOnAReplacedWatchLengthensTheTimeout() {
        timeout.recordExpiry(5, 0);
        timeout.recordLateReport(4, 3 * SECOND_NS);
        assertThat(timeout.getTimeoutNs()).isEqualTo(WatchTimeout.MIN_TIMEOUT_NS);

        timeout.recordLateReport(5, 3 * SECOND_NS);
        timeout.recordCompletion(3 * SECOND_NS);
        assertThat(timeout.getTimeoutNs()).isEqualTo(6 * SECOND_NS);

        IntStream.range(0, 4).forEach(index -> timeout.recordCompletion(0));
        assertThat(timeout.getTimeoutNs()).isEqualTo(WatchTimeout.MIN_TIMEOUT_NS);
    }
}
