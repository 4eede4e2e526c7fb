package io.ruthven.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.wire.ClusterHealth.Voter;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.platform.Scheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters on different continents, with an election timeout to match. */
class DistantVotersScenarioTest {
    private final SimulatedCluster cluster = new SimulatedCluster(
            new Scheduler(1),
            3,
            new RaftSettings(
                    MILLISECONDS.toNanos(20),
                    SECONDS.toNanos(2),
                    SECONDS.toNanos(4),
                    SECONDS.toNanos(4),
                    512 << 10,
                    8 << 20),
            Scenario.CHECKPOINT_COMMAND_COUNT);

    private long roundTripMs;

    @ParameterizedTest
    @ValueSource(longs = {170, 380})
    void votersAreSafeToStopUntilTheirLinksQueue(long distanceMs) {
        roundTripMs = distanceMs;
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            if (frame.senderHost().startsWith("replica")
                    && frame.recipientHost().startsWith("replica")) {
                cluster.getScheduler()
                        .scheduleEvent(MILLISECONDS.toNanos(roundTripMs) / 2, () -> socket.accept(frame.bytes()));
            } else {
                socket.accept(frame.bytes());
            }
        });
        cluster.bootstrap();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listVoters()).hasSize(3).allMatch(Voter::isSafeToStop).allMatch(Voter::isSafeToReplace);

        roundTripMs += 200;
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(listVoters()).noneMatch(Voter::isSafeToStop);
    }

    private List<Voter> listVoters() {
        return cluster.awaitResult(cluster.startClient(ClientSettings.DEFAULT).callAsOperator(RuthvenClient::getStatus))
                .orElseThrow()
                .findHealth()
                .orElseThrow()
                .voters();
    }
}
