package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica with a valid credential and another cluster ID. Replica 1 only dials its peers, and 3 only accepts. */
@Timeout(90)
class ForeignReplicaTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void isRefusedAtTheHandshakeUntilItsDiskIsErased(int id) {
        try (InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE)) {
            UUID clusterId = getStatus(cluster, id).clusterId();
            cluster.stopReplica(id);
            try (InProcessCluster other = new InProcessCluster(ReplicaListener.NONE)) {
                cluster.replaceDisk(id, other.getDisk(id));
            }
            cluster.startReplica(id);

            String expected = "replica 2 is a member of another cluster, according to its last handshake";
            InProcessCluster.waitUntil(
                    expected, () -> getStatus(cluster, id).waitingFor().contains(expected));
            assertThat(getStatus(cluster, id).isServing()).isFalse();
            cluster.applyCommand(cluster.createFill(1));

            cluster.stopReplica(id);
            cluster.eraseDisk(id);
            cluster.startReplica(id);
            cluster.waitUntilActive(id);
            assertThat(getStatus(cluster, id).clusterId()).isEqualTo(clusterId);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void joinsIfItsEmptyDiskWasBootstrappedByMistake(int id) {
        try (InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE)) {
            UUID clusterId = getStatus(cluster, id).clusterId();
            List<Integer> ids = List.of(1, 2, 3);
            ids.forEach(cluster::stopReplica);
            cluster.eraseDisk(id);
            cluster.startReplica(id);
            assertThat(cluster.openSession(InProcessCluster.ADMINISTRATOR, id)
                            .sendRequest(new Request.Bootstrap(new UUID(9, 9))))
                    .isInstanceOf(Response.Done.class);

            ids.stream().filter(peerId -> peerId != id).forEach(cluster::startReplica);
            cluster.waitUntilActive(id);
            assertThat(getStatus(cluster, id).clusterId()).isEqualTo(clusterId);
        }
    }

    private static ReplicaStatus getStatus(InProcessCluster cluster, int id) {
        return cluster.getReplica(id).getStatus().join();
    }
}
