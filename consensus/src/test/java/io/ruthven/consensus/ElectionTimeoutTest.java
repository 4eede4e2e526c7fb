package io.ruthven.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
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
    void startUpLastsWhileStallsContinue() {
        for (int count = 0; count < 4; count++) {
            stallAllVoters(50);
            cluster.runForMillis(START_UP_MS / 2);
        }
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

    @Test
    void pastStallsOfOneFollowerDoNotDelayAFailover() {
        cluster.runForMillis(START_UP_MS);
        for (int count = 0; count < 20; count++) {
            stallVoter(c, 200);
            dropPackets(packet -> packet.recipientId() == c.id, 120);
        }
        assertThat(measureFailoverMs()).isLessThan(MAX_NORMAL_FAILOVER_MS);
    }

    @Test
    void stallsOfAnEarlierLeaderDoNotDelayAFailover() {
        cluster.runForMillis(START_UP_MS);
        for (int count = 0; count < 20; count++) {
            stallLeader(90);
        }
        assertThat(a.node.transferLeadership(b.id)).isTrue();
        cluster.runForMillis(100);
        assertThat(b.node.isLeader()).isTrue();
        b.paused = true;
        assertThat(cluster.runUntil(() -> a.node.isLeader() || c.node.isLeader()))
                .isLessThan(MAX_NORMAL_FAILOVER_MS);
    }

    @Test
    void repeatedSilenceOfAllLinksExtendsTheTimeout() {
        cluster.runForMillis(START_UP_MS);
        for (int count = 0; count < 15; count++) {
            dropPackets(packet -> packet.senderId() == a.id, 90);
        }
        dropPackets(packet -> packet.senderId() == a.id, 400);
        assertNoElection();
    }

    private void dropPackets(Predicate<TestCluster.Packet> filter, int durationMs) {
        cluster.dropFilter = filter;
        cluster.runForMillis(durationMs);
        cluster.dropFilter = packet -> false;
        cluster.runForMillis(100);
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
        stallVoter(a, durationMs);
    }

    private void stallVoter(TestVoter voter, int durationMs) {
        voter.paused = true;
        cluster.runForMillis(durationMs);
        voter.paused = false;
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
