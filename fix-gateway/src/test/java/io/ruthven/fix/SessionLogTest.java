package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class SessionLogTest {
    @Test
    void retainsNoReport() {
        SessionLog log = new SessionLog();
        WeakReference<String> report = logReport(log);
        System.gc();

        try {
            assertThat(report.get()).isNull();
        } finally {
            Reference.reachabilityFence(log);
        }
    }

    private static WeakReference<String> logReport(SessionLog log) {
        String report = GatewayFixture.frameMessage("35=8|34=2|");
        log.onIncoming(report);
        return new WeakReference<>(report);
    }
}
