package io.ruthven.client.cut;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bulk connections of one {@link CutClient} to the replicas and shard servers, spread over its threads. */
final class ServerStreams {
    private final RuthvenClient client;
    private final int maxStreamsPerServer;
    private final int threadCount;

    // Guarded by this. A server that has left the cluster stays, because a download may still use its streams.
    private final List<BulkStream> streams = new ArrayList<>();
    private final Map<Integer, CutDownload.Replica> serversById = new HashMap<>();
    private boolean isClosed;

    ServerStreams(RuthvenClient client, int maxStreamsPerServer, int threadCount) {
        this.client = client;
        this.maxStreamsPerServer = maxStreamsPerServer;
        this.threadCount = threadCount;
        getServers();
    }

    /** Returns the current voters, or the learners that this client uses. With shard servers, they send little. */
    synchronized List<CutDownload.Replica> getReplicas() {
        int streamCount = client.getConfig().getShards().isEmpty() ? maxStreamsPerServer : 1;
        return client.getSettings().selectReplicaIds(client.getConfig()).stream()
                .map(replicaId -> serversById.computeIfAbsent(replicaId, id -> createStreams(id, streamCount)))
                .toList();
    }

    /** Returns the replicas and the current shard servers, each of which gets as many streams as keep all threads busy. */
    synchronized List<CutDownload.Replica> getServers() {
        List<CutDownload.Replica> servers = new ArrayList<>(getReplicas());
        List<ShardAddress> shards = client.getConfig().getShards();
        for (ShardAddress shard : shards) {
            int streamCount = Math.min(maxStreamsPerServer, (threadCount - 1) / shards.size() + 1);
            servers.add(serversById.computeIfAbsent(shard.getId(), id -> createStreams(id, streamCount)));
        }
        return servers;
    }

    synchronized void close() {
        isClosed = true;
        streams.forEach(BulkStream::close);
    }

    private CutDownload.Replica createStreams(int serverId, int streamCount) {
        List<BulkStream> created = new ArrayList<>();
        while (created.size() < streamCount) {
            int loopIndex = (streams.size() + created.size()) % threadCount;
            EventLoop loop = client.getBulkConnector().getLoops(loopIndex + 1).get(loopIndex);
            created.add(new BulkStream(client.getPlatform().getClock(), loop, client.getBulkConnector(), serverId));
        }
        streams.addAll(created);
        created.forEach(isClosed ? BulkStream::close : BulkStream::connect);
        return new CutDownload.Replica(serverId, created);
    }
}
