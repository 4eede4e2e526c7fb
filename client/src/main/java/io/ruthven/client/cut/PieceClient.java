package io.ruthven.client.cut;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Internal: downloads cuts of format 2, and the parts of one that a live book lacks. A download starts with the last known
 * slice map, but the cut's root decides: the voters serve a cut from before a migration, which has one slice. Thread-safe.
 */
public final class PieceClient {
    private static final long REFRESH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final RuthvenClient client;
    private final Clock clock;
    private final ServerStreams streams;
    private final DownloadScheduler scheduler;
    private final PartCache cache;

    /** Kept because reading it takes a round trip to the leader. Copies move, so downloads read it again meanwhile. */
    private volatile @Nullable SliceMap sliceMap;

    /** The latest of those reads, and its start. Guarded by this. */
    private @Nullable CompletableFuture<SliceMap> refresh;

    private long refreshStartNs;

    PieceClient(RuthvenClient client, ServerStreams streams, DownloadScheduler scheduler, PartPool pool) {
        this.client = client;
        this.streams = streams;
        this.scheduler = scheduler;
        clock = client.getPlatform().getClock();
        cache = new PartCache(pool);
    }

    /** Downloads {@code slices} of a recent cut, or all if that is null. */
    public CompletableFuture<Cut> downloadSlices(long position, @Nullable SliceRange slices) {
        return resolveSliceMap(slices).thenCompose(map -> downloadCut(position, true, map, slices, progress -> {}));
    }

    /** Downloads the confirmed root of a recent cut, and the pieces with {@code pieceIndexes}. */
    public CompletableFuture<VerifiedPieces> downloadPieces(long position, List<Integer> pieceIndexes) {
        return resolveSliceMap(null)
                .thenCompose(assumed -> runWithMapOfCut(
                        position,
                        assumed,
                        null,
                        map -> startDownload(position, true, map, pieceIndexes, null, progress -> {})));
    }

    /** Yields the reference piece of a recent cut, given its hash. It sends no request if the last download had it. */
    public CompletableFuture<CutPiece> downloadReference(long position, PieceHash hash) {
        PartCache.HashedPiece cached = cache.findReference();
        if (cached != null && cached.hash().equals(hash)) {
            return CompletableFuture.completedFuture(cached.piece());
        }
        return resolveSliceMap(null)
                .thenCompose(map ->
                        startDownload(position, true, map, List.of(CutRoot.REFERENCE_PIECE), hash, progress -> {}))
                .thenApply(verified -> verified.pieces().get(0));
    }

    /**
     * Asks the voters and the copies of the {@code requested} slices, or of all, for the summary of a recent cut. The confirmed {@code root} replaces
     * all answers but that of one replica, so if it is already known, the replicas are asked one after another.
     */
    public CompletableFuture<AgreedSummary> pollSummary(
            long position, @Nullable SliceRange requested, CompletableFuture<CutRoot> root) {
        return resolveSliceMap(requested)
                .thenCompose(assumed -> runWithMapOfCut(
                        position, assumed, requested, map -> startPoll(position, map, requested, root)));
    }

    private CompletableFuture<AgreedSummary> startPoll(
            long position, SliceMap map, @Nullable SliceRange requested, CompletableFuture<CutRoot> root) {
        SliceRange slices = requested == null ? SliceRange.ofAll(map.getSliceCount()) : requested;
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
    }

    void forgetSlices(SliceRange slices) {
        IntStream.rangeClosed(slices.first(), slices.last())
                .forEach(slice -> cache.removePiece(CutRoot.FIRST_SLICE_PIECE + slice));
    }

    /** Yields the slice map, once {@code slices} are known to exist in it. */
    CompletableFuture<SliceMap> resolveSliceMap(@Nullable SliceRange slices) {
        SliceMap known = client.getConfig().getShards().isEmpty() ? SliceMap.UNSHARDED : sliceMap;
        CompletableFuture<SliceMap> lookup = known != null && (slices == null || slices.last() < known.getSliceCount())
                ? CompletableFuture.completedFuture(known)
                : readSliceMap();
        return lookup.thenApply(map -> {
            if (slices != null && slices.last() >= map.getSliceCount()) {
                throw new RequestFailedException(
                        ErrorCode.NOT_FOUND,
                        "slices " + slices + " do not exist; the cluster has slices "
                                + SliceRange.ofAll(map.getSliceCount()));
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
        Function<SliceMap, CompletableFuture<Cut>> download = planned -> {
            SliceRange range = slices == null ? SliceRange.ofAll(planned.getSliceCount()) : slices;
            return startDownload(position, isNew, planned, CutRoot.listPieceIndexes(range), null, progressListener)
                    .thenApply(pieces -> pieces.assembleCut(range, cache.getPool()));
        };
        return runWithMapOfCut(position, map, slices, download).exceptionallyCompose(failure -> {
            if (RequestFailedException.fromCause(failure).getCode() != ErrorCode.NOT_ASSIGNED) {
                return CompletableFuture.failedFuture(failure);
            }
            return readSliceMap().thenCompose(current -> runWithMapOfCut(position, current, slices, download));
        });
    }

    /** Throws unless a cut of {@code sliceCount} slices has {@code slices}. */
    static void requireSlices(long position, int sliceCount, @Nullable SliceRange slices) {
        if (slices != null && slices.last() >= sliceCount) {
            throw new CutFailedException(
                    position,
                    ErrorCode.NOT_FOUND,
                    "slices " + slices + " do not exist; cut " + position + " has slices "
                            + SliceRange.ofAll(sliceCount));
        }
    }

    /** Runs {@code operation} with {@code assumed}, and again with the right map if the cut has another slice count. */
    private <T> CompletableFuture<T> runWithMapOfCut(
            long position,
            SliceMap assumed,
            @Nullable SliceRange slices,
            Function<SliceMap, CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(assumed).thenCompose(operation).exceptionallyCompose(failure -> {
            if (!(RequestFailedException.fromCause(failure) instanceof SliceCountException mismatch)) {
                return CompletableFuture.failedFuture(failure);
            }
            requireSlices(position, mismatch.getSliceCount(), slices);
            return (mismatch.getSliceCount() == 1
                            ? CompletableFuture.completedFuture(SliceMap.UNSHARDED)
                            : readSliceMap())
                    .thenCompose(operation);
        });
    }

    /** Reads the map again, unless that has been done recently. */
    private synchronized CompletableFuture<SliceMap> refreshSliceMap() {
        if (refresh == null || clock.getMonotonicNs() - refreshStartNs >= REFRESH_INTERVAL_NS) {
            refreshStartNs = clock.getMonotonicNs();
            refresh = readSliceMap();
        }
        return refresh;
    }

    private CompletableFuture<SliceMap> readSliceMap() {
        return client.getSliceMap().thenApply(answer -> keepSliceMap(answer.value()));
    }

    private SliceMap keepSliceMap(SliceMap map) {
        boolean isComplete = map.shardIdsBySlice().stream().allMatch(shardIds -> shardIds.size() >= Slices.COPY_COUNT);
        sliceMap = isComplete ? map : null;
        return map;
    }

    /** Ends {@code download} if one of its slices has left two servers of {@code planned}, which may never answer again. */
    private void checkPlan(PieceDownload download, SliceMap planned, List<Integer> pieceIndexes) {
        var unused = refreshSliceMap().thenRun(() -> {
            SliceMap current = Objects.requireNonNullElse(sliceMap, planned);
            for (int pieceIndex : pieceIndexes) {
                int slice = pieceIndex - CutRoot.FIRST_SLICE_PIECE;
                if (slice >= 0
                        && planned.getShardIds(slice).stream()
                                        .filter(current.getShardIds(slice)::contains)
                                        .count()
                                < 2
                        && !planned.equals(current)) {
                    download.fail(
                            ErrorCode.NOT_ASSIGNED,
                            "slice " + slice + " has moved to the shard servers " + current.getShardIds(slice));
                }
            }
        });
    }

    private CompletableFuture<VerifiedPieces> startDownload(
            long position,
            boolean isNew,
            SliceMap map,
            List<Integer> pieceIndexes,
            @Nullable PieceHash knownHash,
            Consumer<DownloadProgress> progressListener) {
        List<Integer> replicaIds = scheduler.orderReplicas(position).stream()
                .map(CutDownload.Replica::id)
                .toList();
        int replicaCount = isNew ? scheduler.countFastFollowers() : 1;
        List<List<Integer>> rankedIds = map.rankCopies();
        // All copies are asked even for an old cut, because one that is silent would cost the timeout of a rebuild.
        PieceDownload.Plan plan = new PieceDownload.Plan(
                position,
                map.getSliceCount(),
                pieceIndexes,
                knownHash,
                new SourceSet(replicaIds, replicaCount),
                pieceIndex -> pieceIndex < CutRoot.FIRST_SLICE_PIECE || !map.isSharded()
                        ? new SourceSet(replicaIds, replicaCount)
                        : new SourceSet(
                                selectKnownCopies(position, pieceIndex - CutRoot.FIRST_SLICE_PIECE, rankedIds),
                                Slices.COPY_COUNT),
                map.shardIdsBySlice().stream()
                        .flatMap(List::stream)
                        .distinct()
                        .filter(listServerIds()::contains)
                        .sorted()
                        .toList(),
                scheduler.computeRoundTimeoutNs(isNew),
                scheduler.getTimeoutNs());
        PieceDownload download =
                new PieceDownload(plan, streams.getServers(), cache, clock::getMonotonicNs, progressListener);
        scheduler.startDownload(download, download::start);
        if (map.isSharded()) {
            checkPlan(download, map, pieceIndexes);
        }
        return download.getResult().whenComplete((cut, failure) -> {
            if (failure != null) {
                sliceMap = null;
            }
        });
    }

    private List<Integer> selectKnownCopies(long position, int slice, List<List<Integer>> rankedIds) {
        List<Integer> shardIds = new ArrayList<>(rankedIds.get(slice));
        shardIds.retainAll(listServerIds());
        if (shardIds.isEmpty()) {
            throw new CutFailedException(
                    position,
                    ErrorCode.NOT_ASSIGNED,
                    "slice " + slice + " is on the shard servers " + rankedIds.get(slice)
                            + ", of which this client's configuration lists none");
        }
        return shardIds;
    }

    private List<Integer> listServerIds() {
        return streams.getServers().stream().map(CutDownload.Replica::id).toList();
    }
}
