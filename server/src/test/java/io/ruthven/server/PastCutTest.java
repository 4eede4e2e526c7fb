package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PastCutTest {
    private int maxVersion = 2;

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(
            ReplicaListener.NONE,
            id -> ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, id, 100_000)
                    .withMaxStateMachineVersion(maxVersion));

    private final RuthvenClient client = cluster.getClient();

    @Test
    void hasTheTimeOfItsFillUnlessVersion2RetainedIt() {
        cluster.applyCommand(new Checkpoint());
        long earlierMicros = bookFill().timestampMicros();
        InProcessCluster.waitUntil("log time advances", () -> bookFill().timestampMicros() > earlierMicros);
        HistoryEntry first = bookFill();
        HistoryEntry second = bookFill();
        Cut version2Cut =
                client.getCutClient().createCutAt("first", first.position()).join();
        assertThat(version2Cut.getHeader().timestampMicros()).isLessThan(first.timestampMicros());
        cluster.applyCommand(new ReleaseCut(first.position()));

        maxVersion = 3;
        restartReplicas();
        InProcessCluster.waitUntil(
                "version 3 is active",
                () -> client.getHistoryClient().findActiveVersion().equals(OptionalInt.of(3)));
        Cut version3Cut =
                client.getCutClient().createCutAt("second", second.position()).join();
        assertThat(version3Cut.getHeader().timestampMicros()).isEqualTo(second.timestampMicros());

        cluster.applyCommand(new ReleaseCut(second.position()));
        cluster.applyCommand(new Checkpoint());
        restartReplicas();
        for (Cut cut : List.of(version2Cut, version3Cut)) {
            assertThat(client.getCutClient()
                            .createCutAt("again-" + cut.getPosition(), cut.getPosition())
                            .join()
                            .getChecksum())
                    .isEqualTo(cut.getChecksum());
        }
    }

    @Test
    void refusesATimeBeforeTheFirstCommand() {
        assertThatThrownBy(client.getCutClient().createCutAt("early", Instant.parse("2001-01-01T00:00:00Z"))::join)
                .hasMessageContaining("precedes the retained history");
    }

    private HistoryEntry bookFill() {
        Fill fill = cluster.createFill(1);
        cluster.applyCommand(fill);
        return client.getHistoryClient().findFill(fill.id()).join().orElseThrow();
    }

    private void restartReplicas() {
        List<Integer> replicaIds = client.getConfig().getReplicaIds();
        replicaIds.forEach(cluster::stopReplica);
        replicaIds.forEach(cluster::startReplica);
        replicaIds.forEach(cluster::waitUntilActive);
    }
}
