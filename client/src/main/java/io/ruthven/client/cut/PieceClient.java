package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutPiece;
import java.util.stream.IntStream;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.wire.Request;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Internal: downloads cuts of format 2, and the parts of one that a live book lacks. Thread-safe. */
public final class PieceClient {
    private static final Consumer<DownloadProgress> NO_LISTENER = progress -> {};

    private final RuthvenClient client;
    private final Clock clock;
    private final ServerStreams streams;
    private final DownloadScheduler scheduler;
    private final PartCache cache;

    /** Kept until a download fails or finds it outdated, because reading it takes a round trip to the leader. */
    private volatile @Nullable SliceMap sliceMap;

    PieceClient(RuthvenClient client, ServerStreams streams, DownloadScheduler scheduler, PartPool pool) {
        this.client = client;
        this.streams = streams;
        this.scheduler = scheduler;
        clock = client.getPlatform().getClock();
        cache = new PartCache(pool);
    }

    /** Downloads {@code slices} of a recent cut. */
    public CompletableFuture<Cut> downloadSlices(long position, SliceRange slices) {
        return resolveSliceMap(slices).thenCompose(map -> downloadCut(position, true, map, slices, NO_LISTENER));
    }

    /** Downloads the confirmed root of a recent cut, and the pieces with {@code pieceIndexes}. */
    public CompletableFuture<VerifiedPieces> downloadPieces(long position, List<Integer> pieceIndexes) {
        return resolveSliceMap(null)
                .thenCompose(map -> startDownload(position, true, map, pieceIndexes, null, NO_LISTENER));
    }

    /** Yields the reference piece of a recent cut, given its hash. It sends no request if the last download had it. */
    public CompletableFuture<CutPiece> downloadReference(long position, PieceHash hash) {
        PartCache.HashedPiece cached = cache.findReference();
        if (cached != null && cached.hash().equals(hash)) {
            return CompletableFuture.completedFuture(cached.piece());
        }
        return resolveSliceMap(null)
                .thenCompose(map -> startDownload(position, true, map, List.of(CutRoot.REFERENCE_PIECE), hash, NO_LISTENER))
                .thenApply(verified -> verified.pieces().get(0));
    }

    /**
     * Asks the voters and the copies of {@code slices} for the summary of a recent cut. The confirmed {@code root} replaces
     * all answers but that of one replica, so if it is already known, the replicas are asked one after another.
     */
    public CompletableFuture<AgreedSummary> pollSummary(
            long position, SliceRange slices, CompletableFuture<CutRoot> root) {
        return resolveSliceMap(slices).thenCompose(map -> {
            SummaryPoll poll = new SummaryPoll(
                    new Request.GetCutSummary(position, map.getSliceCount(), slices),
                    map,
                    client.getConfig().getReplicaIds(),
                    scheduler.getTimeoutNs(),
                    () -> sliceMap = null);
            List<CutDownload.Replica> servers = new ArrayList<>(scheduler.orderReplicas(position));
            streams.getServers().stream()
                    .filter(server -> IntStream.rangeClosed(slices.first(), slices.last())
                            .anyMatch(slice -> map.getShardIds(slice).contains(server.id())))
                    .forEach(servers::add);
            scheduler.startDownload(poll, () -> poll.start(servers, root, clock.getMonotonicNs()));
            return poll.getResult();
        });
    }

    /** Yields the slice map, once {@code slices} are known to exist in it. */
    CompletableFuture<SliceMap> resolveSliceMap(@Nullable SliceRange slices) {
        SliceMap known = client.getConfig().getShards().isEmpty() ? SliceMap.UNSHARDED : sliceMap;
        CompletableFuture<SliceMap> lookup = known != null
                ? CompletableFuture.completedFuture(known)
                : client.getSliceMap().thenApply(Versioned::value);
        return lookup.thenApply(map -> {
            if (slices != null && slices.last() >= map.getSliceCount()) {
                throw new RequestFailedException(
                        ErrorCode.NOT_FOUND,
                        "slices " + slices + " do not exist; the cluster has slices "
                                + SliceRange.ofAll(map.getSliceCount()));
            }
            if (map.shardIdsBySlice().stream().allMatch(shardIds -> shardIds.size() >= Slices.COPY_COUNT)) {
                sliceMap = map;
            }
            return map;
        });
    }

    /** {@code slices} is null for all. */
    CompletableFuture<Cut> downloadCut(
            long position,
            boolean isNew,
            SliceMap map,
            @Nullable SliceRange slices,
            Consumer<DownloadProgress> progressListener) {
        SliceRange range = slices == null ? SliceRange.ofAll(map.getSliceCount()) : slices;
        return startDownload(position, isNew, map, CutRoot.listPieceIndexes(range), null, progressListener)
                .thenApply(pieces -> pieces.assembleCut(range, cache.getPool()));
    }

    /** Tries the default format first. A replica refuses the format that the position does not have. */
    private CompletableFuture<Cut> downloadAnyFormat(long position, List<Integer> pieceIndexes, @Nullable PieceHash knownHash, Consumer<DownloadProgress> progressListener) {
        return resolveSliceMap(slices).thenCompose(map -> {
            Supplier<CompletableFuture<Cut>> format1 = () -> downloadManifestCut(position, false, KnownParts.NONE);
            Supplier<CompletableFuture<Cut>> format2 = () -> downloadPieceCut(position, false, map, slices);
            if (map.getSliceCount() > 1 && slices != null) {
                return format2.get();
            }
            return (hasShards() ? format2 : format1)
                    .get()
                    .exceptionallyCompose(failure ->
                            RequestFailedException.fromCause(failure).getCode() == ErrorCode.FAILED_PRECONDITION
                                    ? (hasShards() ? format1 : format2).get()
                                    : CompletableFuture.failedFuture(failure));
        });
    }

    private List<Integer> selectKnownCopies(long position, int slice, List<List<Integer>> rankedIds) {
        List<Integer> shardIds = new ArrayList<>(rankedIds.get(slice));
        shardIds.retainAll(
                streams.getServers().stream().map(CutDownload.Replica::id).toList());
        if (shardIds.isEmpty()) {
            throw new CutFailedException(
                    position,
                    ErrorCode.UNAVAILABLE,
                    "slice " + slice + " is on the shard servers " + rankedIds.get(slice)
                            + ", of which this client's configuration lists none");
        }
        return shardIds;
    }

}
