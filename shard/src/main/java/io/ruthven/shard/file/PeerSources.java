package io.ruthven.shard.file;

import io.ruthven.client.RuthvenClient;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Other servers as sources of files. */
public final class PeerSources {
    private final RuthvenClient client;
    private final Map<Integer, FileSource> sources = new HashMap<>();

    /** By server, the ordinal of its latest failure. */
    private final Map<Integer, Long> failureOrdinals = new ConcurrentHashMap<>();

    private final AtomicLong failureCount = new AtomicLong();
    private int rotation;

    public PeerSources(RuthvenClient client) {
        this.client = client;
    }

    /** Puts the server last that failed last, so that a dead one costs one timeout and not one for each file. */
    public List<FileSource> listSources(List<Integer> shardIds) {
        List<Integer> orderedIds = new ArrayList<>(shardIds);
        Collections.rotate(orderedIds, rotation++);
        Map<Integer, Long> ordinals = Map.copyOf(failureOrdinals);
        orderedIds.sort(Comparator.comparingLong(shardId -> ordinals.getOrDefault(shardId, 0L)));
        return orderedIds.stream()
                .map(shardId -> sources.computeIfAbsent(shardId, this::createSource))
                .toList();
    }

    private FileSource createSource(int shardId) {
        FileSource remote = new RemoteFileSource(
                client.getBulkConnector().getDialer(),
                client.getBulkConnector().getLoops(1).get(0),
                shardId,
                client::getClusterId);
        return request -> remote.sendRequest(request).whenComplete((chunk, failure) -> {
            if (failure != null) {
                failureOrdinals.put(shardId, failureCount.incrementAndGet());
            }
        });
    }
}
