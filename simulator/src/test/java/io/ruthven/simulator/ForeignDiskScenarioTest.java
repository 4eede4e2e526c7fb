package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForeignDiskScenarioTest {
    @Test
    void newClientDoesNotPinTheClusterOfTheReplicaThatAnswersFirst() {
        Scenario scenario = new Scenario(3);
        SimulatedCluster cluster = scenario.cluster;
        SimulatedCluster other =
                new SimulatedCluster(new Scheduler(2), 3, RaftSettings.DEFAULT, Scenario.CHECKPOINT_COMMAND_COUNT);
        other.bootstrap();
        SimulatedReplica foreign = scenario.followers.get(0);
        foreign.restoreDisk(other.getReplicas().get(foreign.getId() - 1).getDisk());
        foreign.start();
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        cluster.getNetwork()
                .setPartition(
                        (sender, recipient) -> sender.equals(client.getHost()) && !recipient.equals(foreign.getHost()));
        var result = client.submitCommand(scenario.createFill());
        cluster.runFor(Duration.ofMillis(200));

        cluster.getNetwork().healPartition();

        assertThat(cluster.awaitResult(result).isSuccess()).isTrue();
        assertThat(cluster.awaitResult(client.callAsOperator(RuthvenClient::getStatus))
                        .orElseThrow()
                        .unreachable())
                .containsOnlyKeys(foreign.getId());
    }

    @Test
    void newClientDoesNotPinTheClusterOfOneVoterWithoutALeader() {
        Scenario scenario = new Scenario(3);
        SimulatedCluster cluster = scenario.cluster;
        scenario.commitFills(1);
        scenario.leader.kill();
        scenario.followers.get(0).kill();
        cluster.runFor(Duration.ofSeconds(1));

        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        cluster.runFor(Duration.ofSeconds(1));

        var isPinned = client.callAsOperator(ForeignDiskScenarioTest::hasClusterId);
        assertThat(cluster.awaitResult(isPinned)).contains(false);
    }

    private static CompletableFuture<Boolean> hasClusterId(RuthvenClient client) {
        return CompletableFuture.completedFuture(client.getClusterId() != null);
    }
}
