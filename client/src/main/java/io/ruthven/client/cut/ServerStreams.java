package io.ruthven.client.cut;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The bulk connections of one {@link CutClient} to the replicas and shard servers, spread over its threads. */
final class ServerStreams {
    private final RuthvenClient client;
    private final int threadCount;
    private final List<BulkStream> streams = new ArrayList<>();
    private final List<CutDownload.Replica> replicas;
    private final List<CutDownload.Replica> servers;

    /** With shard servers, a replica sends little, and each shard server gets as many streams as keep all threads busy. */
    ServerStreams(RuthvenClient client, int maxStreamsPerServer, int threadCount) {
        this.client = client;
        this.threadCount = threadCount;
        List<ShardAddress> shards = client.getConfig().getShards();
        replicas = client.getSettings().selectReplicaIds(client.getConfig()).stream()
                .map(replicaId -> createStreams(replicaId, shards.isEmpty() ? maxStreamsPerServer : 1))
                .toList();
        servers = Stream.concat(
                        replicas.stream(),
                        shards.stream()
                                .map(shard -> createStreams(
                                        shard.getId(),
                                        Math.min(maxStreamsPerServer, (threadCount - 1) / shards.size() + 1))))
                .toList();
        streams.forEach(BulkStream::connect);
    }

    /** Returns the voters or learners that this client uses. */
    List<CutDownload.Replica> getReplicas() {
        return replicas;
    }

    /** Returns the replicas and the shard servers. */
    List<CutDownload.Replica> getServers() {
        return servers;
    }

    void close() {
        streams.forEach(BulkStream::close);
    }

    private CutDownload.Replica createStreams(int serverId, int streamCount) {
        List<BulkStream> created = new ArrayList<>();
        while (created.size() < streamCount) {
            int loopIndex = (streams.size() + created.size()) % threadCount;
            EventLoop loop = client.getBulkConnector().getLoops(loopIndex + 1).get(loopIndex);
            created.add(new BulkStream(loop, client.getBulkConnector(), serverId));
        }
        streams.addAll(created);
        return new CutDownload.Replica(serverId, created);
    }
}
