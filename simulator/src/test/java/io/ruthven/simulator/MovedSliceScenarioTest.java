package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients whose last cut preceded the move of every copy of a slice. */
class MovedSliceScenarioTest {
    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(6, 3, 4));
    private final SimulatedCluster cluster = scenario.cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstCutAndSnapshotAfterTheMoveSucceedQuickly(boolean stopsOldServers) {
        scenario.commitFills(10);
        CheckedBook worker = new CheckedBook(cluster, SliceRange.ofAll(4), ClientSettings.DEFAULT);
        assertThat(cluster.awaitResult(scenario.client.createCut("before"))).isPresent();
        RuthvenClient administrator =
                cluster.startClient(ClientSettings.DEFAULT).getUncheckedClient();
        List<Integer> oldIds =
                cluster.awaitResult(administrator.getSliceMap()).value().getShardIds(0);
        oldIds.forEach(shardId -> scenario.submitCommand(new DrainShard(shardId, true)));
        for (int second = 0; !Collections.disjoint(oldIds, listAssignedIds(administrator)); second++) {
            assertThat(second).isLessThan(120);
            cluster.runFor(Duration.ofSeconds(1));
        }
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getShards().stream()
                .filter(server -> stopsOldServers && oldIds.contains(server.getId()))
                .forEach(SimulatedShardServer::losePower);
        long startNs = cluster.getScheduler().getNowNs();

        assertThat(cluster.awaitResult(scenario.client.createCut("after"))).isPresent();
        assertThat(cluster.awaitResult(worker.takeSnapshot("snapshot")).isDownloaded())
                .isFalse();

        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofMillis(200));
    }

    private List<Integer> listAssignedIds(RuthvenClient administrator) {
        return cluster.awaitResult(administrator.getSliceMap()).value().shardIdsBySlice().stream()
                .flatMap(List::stream)
                .toList();
    }
}
