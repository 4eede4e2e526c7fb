package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Fill;
import io.ruthven.runtime.Platform;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A replaced machine boots again, so that two processes have one replica ID. */
@Timeout(120)
class DuplicateReplicaTest {
    @Test
    void peersNameTheDuplicateUntilItStops() {
        try (InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE)) {
            Fill fill = cluster.createFill(1);
            long position;
            Platform duplicate = cluster.startDuplicate(1);
            try (duplicate) {
                waitUntil("both peers warn", () -> countWarnings(cluster) == 2);
                position = cluster.applyCommand(fill);
            }

            waitUntil("no peer warns", () -> countWarnings(cluster) == 0);
            cluster.waitUntilActive(1);
            assertThat(cluster.applyCommand(fill)).isEqualTo(position);
        }
    }

    private static long countWarnings(InProcessCluster cluster) {
        return IntStream.of(2, 3)
                .mapToObj(id -> cluster.getReplica(id).getStatus().join().waitingFor())
                .filter(text -> text.contains("two live processes have the replica ID 1"))
                .count();
    }
}
