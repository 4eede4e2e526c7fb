package io.ruthven.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTimeoutTest extends ThreeVoterFixture {
    private static final int START_UP_MS = (int) NANOSECONDS.toMillis(ElectionTimeout.START_UP_NS);
    private static final int MAX_NORMAL_FAILOVER_MS = 170;

    @Test
    void oneStallDuringStartUpExtendsTheTimeout() {
        stallAllVoters(100);
        stallLeader(600);

        assertNoElection();
    }

    @Test
    void configuredTimeoutAppliesAfterStartUp() {
        stallAllVoters(100);
        cluster.runForMillis(START_UP_MS);

        assertThat(measureFailoverMs()).isLessThan(MAX_NORMAL_FAILOVER_MS);
    }

    @Test
    void isolatedStallsDoNotExtendTheTimeout() {
        cluster.runForMillis(START_UP_MS);
        stallAllVoters(60_000);
        stallLeader(90);

        assertThat(measureFailoverMs()).isLessThan(MAX_NORMAL_FAILOVER_MS);
    }

    @Test
    void repeatedStallsOfTheLeaderExtendTheTimeout() {
        cluster.runForMillis(START_UP_MS);
        for (int count = 0; count < 15; count++) {
            stallLeader(90);
        }
        stallLeader(400);

        assertNoElection();
    }

    @Test
    void overloadExtendsTheTimeoutUpToTheQuorumTimeout() {
        overloadVoters();

        assertThat(measureFailoverMs()).isBetween(950, 1050);
    }

    @Test
    void overloadedLeaderWaitsLongerForItsQuorum() {
        overloadVoters();
        b.paused = true;
        c.paused = true;

        assertThat(cluster.runUntil(() -> !a.node.isLeader())).isBetween(4000, 5000);
    }

    @Test
    void closedConnectionIgnoresTheExtendedTimeout() {
        overloadVoters();
        cluster.killVoter(a);

        assertThat(runUntilFollowerLeads()).isLessThan(10);
    }

    @Test
    void timeoutReturnsToTheConfiguredOneAfterOverload() {
        overloadVoters();
        cluster.runForMillis(150_000);

        assertThat(measureFailoverMs()).isLessThan(MAX_NORMAL_FAILOVER_MS);
    }

    private void overloadVoters() {
        cluster.runForMillis(START_UP_MS);
        for (int count = 0; count < 20; count++) {
            stallAllVoters(200);
        }
    }

    private void stallAllVoters(int durationMs) {
        cluster.nowNs += MILLISECONDS.toNanos(durationMs);
        cluster.runForMillis(100);
    }

    private void stallLeader(int durationMs) {
        a.paused = true;
        cluster.runForMillis(durationMs);
        a.paused = false;
        cluster.runForMillis(100);
    }

    private int measureFailoverMs() {
        a.paused = true;
        return runUntilFollowerLeads();
    }

    private int runUntilFollowerLeads() {
        return cluster.runUntil(() -> b.node.isLeader() || c.node.isLeader());
    }

    private void assertNoElection() {
        assertThat(cluster.voters).allMatch(voter -> voter.node.getTerm() == initialTerm);
    }
}
