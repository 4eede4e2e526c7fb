package io.ruthven.simulator;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.server.Replica;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.shard.ShardLimits;
import io.ruthven.shard.ShardServer;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.storage.file.DataDirectory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One voter and its shard servers, on disks that a test supplies. The simulator's checks do not apply. */
final class StandaloneCluster {
    private static final int VOTER_ID = 1;
    private static final int FIRST_SHARD_ID = 40;
    private static final String OPERATOR = "operator";

    final ShardTopology topology;
    private final Network network;
    private final String name;
    private final ClusterProperties properties;
    private final PrincipalRegistry principals;

    StandaloneCluster(Network network, String name, int serverCount, int sliceCount) {
        this.network = network;
        this.name = name;
        topology = ShardTopology.withDefaultDomains(
                IntStream.range(FIRST_SHARD_ID, FIRST_SHARD_ID + serverCount)
                        .mapToObj(this::createAddress)
                        .toList(),
                sliceCount);
        properties = new ClusterProperties(
                List.of(createAddress(VOTER_ID)), List.of(), topology, false, null, "", OPERATOR, Map.of());
        PrincipalRegistry registry = PrincipalRegistry.EMPTY
                .withToken(new Principal(OPERATOR, Role.ADMINISTRATOR), new Token(OPERATOR))
                .withToken(Principal.ofReplica(VOTER_ID), new Token(formatHost(VOTER_ID)));
        for (ShardAddress shard : topology.shards()) {
            registry = registry.withToken(Principal.ofShard(shard.getId()), new Token(formatHost(shard.getId())));
        }
        principals = registry;
    }

    static SimulatedProcess startProcess(Network network, String host) {
        return new SimulatedProcess(network, host, failure -> {
            throw new AssertionError(host + " crashed: " + failure, failure);
        });
    }

    void startVoter(DataDirectory disk) {
        Replica unused = new Replica(
                VOTER_ID,
                createConfig(formatHost(VOTER_ID)),
                ReplicaSettings.createSmall(
                        RaftSettings.DEFAULT, 1, 100, StoreSettings.TINY, HistorySettings.TINY, FeedLimits.TINY),
                startProcess(network, formatHost(VOTER_ID)),
                disk,
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                () -> principals,
                ReplicaListener.NONE);
    }

    void startShardServer(int shardId, DataDirectory disk) {
        ShardServer unused = new ShardServer(
                shardId,
                createConfig(formatHost(shardId)),
                new ShardSettings(1, 1, 1, 4, 1L << 30),
                new ShardLimits(1000, StoreSettings.TINY, 0, 1L << 30),
                startProcess(network, formatHost(shardId)),
                disk,
                () -> principals);
    }

    RuthvenClient startClient() {
        SimulatedProcess process = startProcess(network, name + "-client");
        return new RuthvenClient(
                process, process.startEventLoop("client", 0), createConfig(OPERATOR), ClientSettings.DEFAULT);
    }

    private ClusterConfig createConfig(String token) {
        return ClusterConfig.of(() -> properties, new Token(token));
    }

    private ReplicaAddress createAddress(int id) {
        return new ReplicaAddress(id, InetSocketAddress.createUnresolved(formatHost(id), 1), null);
    }

    private String formatHost(int id) {
        return name + "-" + id;
    }
}
