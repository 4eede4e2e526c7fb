package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.workload.CommandGenerator;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.storage.file.DataFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A single voter reloads its state without a new term, so its clients keep their connections. */
class ReloadScenarioTest {
    private static final int CLIENT_COUNT = 8;
    private static final int FILL_COUNT = 2000;

    @Test
    void connectionsWithALookupInProgressResume() {
        SimulatedCluster cluster = new SimulatedCluster(new Scheduler(1), 1, RaftSettings.DEFAULT, 10 * FILL_COUNT);
        cluster.bootstrap();
        CommandGenerator generator = new Workload(cluster).getGenerator();
        SimulatedReplica leader = cluster.findLeader().orElseThrow();
        List<Fill> fills =
                Stream.generate(generator::createFill).limit(FILL_COUNT).toList();
        List<SimulatedClient> clients = Stream.generate(() -> cluster.startClient(ClientSettings.DEFAULT))
                .limit(CLIENT_COUNT)
                .toList();
        fills.forEach(fill -> cluster.awaitResult(clients.get(0).submitCommand(fill)));
        cluster.runFor(Duration.ofSeconds(1));
        long term = leader.getLeaderTerm();

        String segment = leader.getDisk().listFiles("scratch").stream()
                .filter(name -> name.contains("history-after"))
                .findFirst()
                .orElseThrow();
        for (long offset = 0; offset < leader.getDisk().openFile(segment).getSize(); offset += DataFile.BLOCK_BYTES) {
            leader.flipBit(segment, Byte.SIZE * (offset + 100));
        }
        List<CompletableFuture<Result>> results = new ArrayList<>();
        // The first read starts the reload while the others are still queued.
        leader.getProcess()
                .throttleThreads("history-reader", Duration.ofMillis(50).toNanos());
        for (SimulatedClient client : clients) {
            results.add(client.submitCommand(fills.get(results.size() * FILL_COUNT / CLIENT_COUNT)));
        }

        assertThat(results).map(cluster::awaitResult).map(Result::status).containsOnly(Status.DUPLICATE);
        assertThat(cluster.getTrace().getCounts().keySet())
                .anyMatch(name -> name.endsWith(Counter.CHECKPOINT_LOADED_WHILE_RUNNING.name()));
        assertThat(leader.getLeaderTerm()).isEqualTo(term);
        new FinalAudit(cluster, generator).auditCluster();
    }
}
