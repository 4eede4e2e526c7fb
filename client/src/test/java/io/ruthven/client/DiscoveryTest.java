package io.ruthven.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.config.ShardAddress;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterDirectory.Kind;
import io.ruthven.protocol.wire.ClusterDirectory.Server;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** New shard servers change the directory but not its membership index. */
class DiscoveryTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void clientOfOneFollowerLearnsNewShardServers() {
        RuthvenClient client = cluster.connectClient(ClientSettings.DEFAULT.withReplica(2));
        cluster.getReplica(2).announceDirectory(createDirectory(3));
        cluster.getReplica(2).announceDirectory(createDirectory(6));

        assertThat(client.getConfig().getShards()).map(ShardAddress::getId).containsExactly(4, 5, 6);
    }

    @Test
    void followerWithAnOlderConfigurationRemovesNoShardServer() {
        RuthvenClient client = cluster.connectClient(ClientSettings.DEFAULT);
        cluster.getReplica(1).announceDirectory(createDirectory(6));
        cluster.getReplica(1).resetConnection();
        cluster.getReplica(2).announceDirectory(createDirectory(3));

        assertThat(client.getConfig().getShards()).hasSize(3);
    }

    @Test
    void earlierDirectoryDoesNotReplaceThatOfAnotherClient() {
        RuthvenClient client = cluster.connectClient(ClientSettings.DEFAULT.withReplica(2));
        cluster.getReplica(2).announceDirectory(createDirectory(3));
        client.getConfig().learnDirectory(createDirectory(6));
        cluster.getReplica(2).announceLeader(2, 3);

        assertThat(client.getConfig().getShards()).hasSize(3);
    }

    private static ClusterDirectory createDirectory(int serverCount) {
        List<Server> servers = IntStream.rangeClosed(1, serverCount)
                .mapToObj(id -> new Server(id, id <= 3 ? Kind.VOTER : Kind.SHARD, "replica:" + id, "", "site" + id))
                .toList();
        return new ClusterDirectory(0, List.of(1, 2, 3), List.of(), "", servers);
    }
}
