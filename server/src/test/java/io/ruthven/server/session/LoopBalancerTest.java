package io.ruthven.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
    private final int[] sessionCounts = new int[5];
    private final LoopBalancer<Integer> balancer =
            new LoopBalancer<>(List.of(0, 1, 2, 3, 4), 3, loop -> sessionCounts[loop]);

    @Test
    void usesSpareLoopsOnlyWhileThereAreManySessions() {
        openSessions(30);
        assertThat(sessionCounts).containsExactly(10, 10, 10, 0, 0);

        openSessions(270);
        assertThat(sessionCounts).containsOnly(60);

        Arrays.fill(sessionCounts, 0);
        openSessions(3);
        assertThat(sessionCounts).containsExactly(1, 1, 1, 0, 0);
    }

    private void openSessions(int count) {
        for (int i = 0; i < count; i++) {
            sessionCounts[balancer.selectLoop()]++;
        }
    }
}
