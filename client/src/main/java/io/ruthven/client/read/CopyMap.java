package io.ruthven.client.read;

import io.ruthven.client.config.ShardAddress;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's copy of the slice map. Loading it also brings the client's watermark up to date. */
final class CopyMap {
    private static final long MAX_REFRESH_WAIT_NS = 100_000_000;

    /** An older map is refreshed in the background, so that reads use the copies that were added since. */
    private static final long MAX_AGE_NS = 10_000_000_000L;

    private final ReadContext context;
    private List<List<Integer>> copiesBySlice = List.of();
    private boolean isSharded;
    private long requestedNs;
    private @Nullable CompletableFuture<Boolean> request;

    CopyMap(ReadContext context) {
        this.context = context;
    }

    /** Returns for each slice the servers with a known address, in the order of preference. */
    List<List<Integer>> getCopiesBySlice() {
        return copiesBySlice;
    }

    /** Completes with whether the cluster is sharded. */
    CompletableFuture<Boolean> loadMap(boolean needsReadIndex) {
        if (needsReadIndex || copiesBySlice.isEmpty()) {
            return requestMap();
        }
        if (context.getNowNs() - requestedNs > MAX_AGE_NS) {
            var unused = refreshBriefly();
        }
        return CompletableFuture.completedFuture(isSharded);
    }

    /** Does not wait long for the replicas, because copies serve without a majority. Fails only for a permanent cause. */
    CompletableFuture<Boolean> refreshBriefly() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        var unused = (request == null || request.isDone() ? requestMap() : request).whenComplete((value, error) -> {
            if (error == null
                    || RequestFailedException.fromCause(error).getCode().isRetryable()) {
                result.complete(isSharded);
            } else {
                result.completeExceptionally(error);
            }
        });
        context.loop().schedule(MAX_REFRESH_WAIT_NS, () -> result.complete(isSharded));
        return result;
    }

    private CompletableFuture<Boolean> requestMap() {
        requestedNs = context.getNowNs();
        request = context.replicas().startQuery(new Query.SliceMap(), 0).thenApply(answer -> {
            SliceMap map = SliceMap.decode(new ByteReader(answer.bytes()));
            Set<Integer> knownIds = context.shardsGetter().get().stream()
                    .map(ShardAddress::getId)
                    .collect(Collectors.toSet());
            copiesBySlice = map.rankCopies().stream()
                    .map(copies -> copies.stream().filter(knownIds::contains).toList())
                    .toList();
            isSharded = map.isSharded();
            return isSharded;
        });
        return request;
    }
}
