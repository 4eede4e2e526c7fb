package io.ruthven.cli.cluster;

import io.ruthven.client.ClusterStatus;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.slice.ServedCopies;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.SliceStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * How many copies of each slice serve.
 *
 * @param servedSlices by reachable shard server
 * @param durableIds the servers that hold the stable position of all their slices
 */
record SliceHealth(SliceStatus status, Map<Integer, Set<Integer>> servedSlices, Set<Integer> durableIds) {
    /** The equal reports that confirm a slice of a cut. */
    private static final int REQUIRED_COPY_COUNT = 2;

    private static final long REQUEST_TIMEOUT_NS = 2_000_000_000;

    /** Asks each server which slices it serves, because its status may predate the map. */
    static CompletableFuture<SliceHealth> queryServers(RuthvenClient client, SliceStatus slices, ClusterStatus status) {
        SliceHealth health = new SliceHealth(slices, new ConcurrentHashMap<>(), new HashSet<>());
        List<CompletableFuture<?>> requests = new ArrayList<>();
        for (ReplicaStatus server : status.replicas()) {
            int id = server.replicaId();
            if (server.checkpointPosition() >= slices.stablePosition()) {
                health.durableIds.add(id);
            }
            if (server.role() == ReplicaStatus.Role.SHARD) {
                requests.add(
                        requestCopies(client, id).thenAccept(copies -> health.servedSlices.put(id, copies.slices())));
            }
        }
        return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
                .handle((ignored, failure) -> health);
    }

    SliceMap getMap() {
        return status.map();
    }

    long countUnderReplicated() {
        return countSlicesBelow(Slices.COPY_COUNT);
    }

    /** Returns the number of slices that keep cuts from being confirmed. */
    long countUnavailable() {
        return countSlicesBelow(REQUIRED_COPY_COUNT);
    }

    /** Returns whether every slice of {@code shardId} has enough serving copies without it. */
    boolean isSafeToStop(int shardId) {
        return hasOtherCopies(shardId, other -> true);
    }

    /** Like {@link #isSafeToStop}, and those copies hold the stable position. */
    boolean isSafeToReplace(int shardId) {
        return hasOtherCopies(shardId, durableIds::contains);
    }

    private boolean hasOtherCopies(int shardId, IntPredicate filter) {
        return getMap().listSlices(shardId).stream()
                .allMatch(slice ->
                        countServing(slice, other -> other != shardId && filter.test(other)) >= REQUIRED_COPY_COUNT);
    }

    private long countSlicesBelow(int copyCount) {
        return IntStream.range(0, getMap().getSliceCount())
                .filter(slice -> countServing(slice, id -> true) < copyCount)
                .count();
    }

    private long countServing(int slice, IntPredicate filter) {
        return getMap().getShardIds(slice).stream()
                .filter(id -> filter.test(id)
                        && servedSlices.getOrDefault(id, Set.of()).contains(slice))
                .count();
    }

    private static CompletableFuture<ServedCopies> requestCopies(RuthvenClient client, int shardId) {
        return CompletableFuture.supplyAsync(
                        () -> client.getBulkConnector().connect(client.getLoop(), shardId), client.getLoop())
                .thenComposeAsync(
                        connection ->
                                connection.call(new Request.GetServedCopies(), Response.Data.class, REQUEST_TIMEOUT_NS),
                        client.getLoop())
                .thenApply(data -> ServedCopies.decode(new ByteReader(data.array(), data.offset(), data.length())));
    }
}
