package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine sends more than its link carries, so its messages arrive steadily but late. */
class SaturatedLinkScenarioTest {
    private final Scenario scenario = new Scenario(3);
    private final SimulatedCluster cluster = scenario.cluster;

    @ParameterizedTest
    @ValueSource(ints = {3_000, 4_000, 5_000, 6_000})
    void leaderIsReplacedWithinTwoSecondsDespiteAnExtendedElectionTimeout(int bytesPerSecond) {
        cluster.getReplicas().forEach(replica -> replica.getProcess().stallThreads("sequencer", 100_000_000));
        cluster.runFor(Duration.ofMillis(200));
        scenario.workload.start(Duration.ofMillis(5));

        cluster.getNetwork().limitBandwidth(scenario.leader.getHost(), bytesPerSecond);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(scenario.followers).anyMatch(follower -> follower.getLeaderTerm() > 0);
    }

    @Test
    void readersAvoidAFollowerWhoseLinksAreAllDelayed() {
        List<SimulatedClient> readers = Stream.generate(() -> cluster.startClient(ClientSettings.DEFAULT))
                .limit(6)
                .toList();
        cluster.runFor(Duration.ofMillis(100));

        cluster.getNetwork().limitBandwidth(scenario.followers.get(0).getHost(), 4_000);
        cluster.runFor(Duration.ofSeconds(1));

        for (SimulatedClient reader : readers) {
            long startNs = cluster.getScheduler().getNowNs();
            assertThat(cluster.awaitResult(reader.readPositions(1, 0, 0))).isPresent();
            assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                    .isLessThan(Duration.ofMillis(100));
        }
    }
}
