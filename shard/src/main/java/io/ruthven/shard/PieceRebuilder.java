package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.shard.SliceCopies.Copy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renders the pieces of a cut that the server no longer keeps, on request, and those of new past cuts. It replays temporary copies from the server's
 * own files, one batch of slices at a time, so that no second table is in memory. Runs on the client's loop.
 */
final class PieceRebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(PieceRebuilder.class);

    /** Collects the requests of one download, because each batch makes a voter scan the history. */
    private static final long BATCH_DELAY_NS = 20_000_000;

    private static final long KEPT_PIECE_TIMEOUT_NS = 60_000_000_000L;
    private static final long REQUEST_TIMEOUT_NS = 100_000_000;

    // Clients ask every copy, and only one needs to finish. A replay starts late; without requests it pauses, and later
    // ends.
    private static final int START_DELAY_RETRY_COUNT = 5;
    private static final long PAUSE_TIMEOUT_NS = 400_000_000;
    private static final long ABANDON_TIMEOUT_NS = 3_000_000_000L;

    private static final int RENDER_THREAD_COUNT = 2;
    private static final int MAX_QUEUED_PAGE_COUNT = 4;

    private record PieceKey(long position, int slice) {}

    /** The times of the first and the latest request for one cut. */
    private record Demand(long firstNs, long lastNs) {
        /** Otherwise another copy is probably serving the client. */
        boolean isPersistent(long minDurationNs) {
            return lastNs - firstNs >= minDurationNs;
        }
    }

    private final RuthvenClient client;
    private final PastCutReporter pastCuts;
    private final EventLoop loop;
    private final SliceCopies threads;
    private final CopyManager copies;

    /** Not that of new cuts, which must not wait for old ones. */
    private final PieceRenderer renderer;

    private final int shardId;
    private final long startDelayNs;

    /** Limits both the temporary copies of a batch and the kept pieces. */
    private final long maxBytes;

    // Both are in the order of the first request.
    private final Map<PieceKey, CompletableFuture<HeldPiece>> waitingPieces = new LinkedHashMap<>();
    private final Map<PieceKey, HeldPiece> keptPieces = new LinkedHashMap<>();

    /** By cut. */
    private final Map<Long, Demand> demands = new HashMap<>();

    private boolean isRunning;

    PieceRebuilder(FeedApplier.Context context, CopyManager copies, ShardLimits limits) {
        this.copies = copies;
        pastCuts = new PastCutReporter(context.link(), this::discardPiece);
        maxBytes = limits.getMaxImageBytes();
        startDelayNs = START_DELAY_RETRY_COUNT * limits.store().retryIntervalNs();
        client = context.link().getClient();
        loop = client.getLoop();
        threads = context.threads();
        renderer = new PieceRenderer(
                client.getPlatform().startLowPriorityPool("rebuild", RENDER_THREAD_COUNT),
                RENDER_THREAD_COUNT,
                new PartPool(0),
                client.getPlatform()::yieldCore);
        shardId = context.link().getRegistration().shardId();
    }

    /**
     * Requires that the log has {@code position}. The future completes on the loop. It soon fails as unavailable, so that
     * the client tries the other copies, and its repeated requests show that it still needs the piece.
     */
    CompletableFuture<HeldPiece> rebuildPiece(long position, int slice) {
        PieceKey key = new PieceKey(position, slice);
        HeldPiece kept = keptPieces.get(key);
        if (kept != null) {
            return CompletableFuture.completedFuture(kept);
        }
        demands.keySet().removeIf(other -> measureIdleNs(other) > ABANDON_TIMEOUT_NS);
        Demand demand = demands.merge(
                position, new Demand(getNowNs(), getNowNs()), (first, last) -> new Demand(first.firstNs, last.lastNs));
        if (!isRunning && demand.isPersistent(startDelayNs)) {
            isRunning = true;
            loop.schedule(BATCH_DELAY_NS, this::startBatch);
        }
        return waitingPieces.computeIfAbsent(key, absent -> {
            CompletableFuture<HeldPiece> result = new CompletableFuture<>();
            loop.schedule(REQUEST_TIMEOUT_NS, () -> {
                if (waitingPieces.remove(key, result)) {
                    result.completeExceptionally(createFailure(ErrorCode.UNAVAILABLE, "is rebuilding cut " + position));
                }
            });
            return result;
        });
    }

    /** Starts to rebuild the past cuts of the current status. */
    void reconcilePastCuts() {
        if (!isRunning && pastCuts.findDueCut() != null) {
            isRunning = true;
            startBatch();
        }
    }

    /** Adds the slices that are not yet requested, as far as they fit: a download asks for only a few at a time. */
    private void startBatch() {
        long position = waitingPieces.keySet().stream()
                .mapToLong(PieceKey::position)
                .filter(candidate ->
                        demands.getOrDefault(candidate, new Demand(0, 0)).isPersistent(startDelayNs))
                .findFirst()
                .orElse(-1);
        SliceStatus.PastCut pastCut = pastCuts.findDueCut();
        if (pastCut != null && (position < 0 || pastCuts.isAwaited(position))) {
            loadBatch(
                    pastCut.position(),
                    copies.listRankedSlices().stream()
                            .filter(pastCut.slices()::contains)
                            .toList());
        } else if (position >= 0) {
            loadBatch(
                    position,
                    Stream.concat(
                                    waitingPieces.keySet().stream()
                                            .filter(key -> key.position == position)
                                            .map(PieceKey::slice),
                                    copies.listRankedSlices().stream())
                            .distinct()
                            .filter(slice -> !keptPieces.containsKey(new PieceKey(position, slice)))
                            .toList());
        } else {
            isRunning = false;
        }
    }

    private void loadBatch(long position, List<Integer> candidates) {
        List<Integer> slices = new ArrayList<>();
        long byteCount = 0;
        for (int slice : candidates) {
            Copy served = copies.findServedCopy(slice);
            byteCount += served == null ? 0 : served.getByteCount();
            if (byteCount > maxBytes && !slices.isEmpty()) {
                break;
            }
            slices.add(slice);
        }
        copies.getLoader().loadEarlierCopies(slices, position, batch -> new Replay(position, slices, batch).start());
    }

    private void keepPiece(PieceKey key, HeldPiece piece) {
        discardPiece(key.position, key.slice);
        keptPieces.put(key, piece);
        CompletableFuture<HeldPiece> result = waitingPieces.remove(key);
        if (result != null) {
            result.complete(piece);
        }
        loop.schedule(KEPT_PIECE_TIMEOUT_NS, () -> releasePiece(key, piece));
    }

    private void discardPiece(long position, int slice) {
        HeldPiece piece = keptPieces.remove(new PieceKey(position, slice));
        if (piece != null) {
            piece.piece().release();
        }
    }

    private void releasePiece(PieceKey key, HeldPiece piece) {
        if (keptPieces.remove(key, piece)) {
            piece.piece().release();
        }
    }

    private void evictPieces() {
        long byteCount = keptPieces.values().stream()
                .mapToLong(kept -> kept.piece().getByteCount())
                .sum();
        while (byteCount > maxBytes) {
            Map.Entry<PieceKey, HeldPiece> oldest =
                    keptPieces.entrySet().iterator().next();
            byteCount -= oldest.getValue().piece().getByteCount();
            releasePiece(oldest.getKey(), oldest.getValue());
        }
    }

    private long measureIdleNs(long position) {
        if (pastCuts.isAwaited(position)) {
            return 0;
        }
        Demand demand = demands.get(position);
        return demand == null ? Long.MAX_VALUE : getNowNs() - demand.lastNs;
    }

    private long getNowNs() {
        return client.getPlatform().getClock().getMonotonicNs();
    }

    private RequestFailedException createFailure(ErrorCode code, String predicate) {
        return new RequestFailedException(code, "shard server " + shardId + " " + predicate);
    }

    /** One batch, from its bases to the cut. */
    private final class Replay implements FeedListener {
        private final long position;
        private final List<Integer> slices;
        private final Watermark start;
        private final Map<Integer, Copy> temporaryCopies = new TreeMap<>();
        private final Map<Integer, SliceSnapshot> snapshots = new ConcurrentSkipListMap<>();
        private @Nullable FeedSubscription subscription;
        private int queuedPageCount;
        private boolean isPaused;

        Replay(long position, List<Integer> slices, CopyLoader.Batch batch) {
            this.position = position;
            this.slices = slices;
            start = batch.start();
            batch.copies().forEach(copy -> temporaryCopies.put(copy.slice, copy));
        }

        void start() {
            if (temporaryCopies.isEmpty() || start.position() > position) {
                finishBatch(ErrorCode.CUT_EXPIRED, "has no slice file before cut " + position);
                return;
            }
            LOG.info(
                    "Rebuilding {} slices of cut {} from position {}",
                    temporaryCopies.size(),
                    position,
                    start.position());
            if (start.position() == position) {
                takeSnapshots(start.term());
                return;
            }
            SubscribeToFeed request = new SubscribeToFeed(
                    start, threads.getSliceCount(), List.copyOf(temporaryCopies.keySet()), false, position);
            subscription = FeedSubscription.start(client, loop, request, shardId, this);
        }

        @Override
        public boolean onPage(FeedPage page) {
            FeedSubscription feed = Objects.requireNonNull(subscription);
            if (page.position() < position) {
                threads.applyPage(temporaryCopies, page, List.of(), () -> {
                    queuedPageCount--;
                    if (isPaused) {
                        isPaused = false;
                        resumeIfRequested(feed);
                    }
                });
                queuedPageCount++;
                isPaused = queuedPageCount >= MAX_QUEUED_PAGE_COUNT || measureIdleNs(position) > PAUSE_TIMEOUT_NS;
                return !isPaused;
            }
            feed.close();
            threads.applyPage(temporaryCopies, page, List.of(), () -> takeSnapshots(page.term()));
            return false;
        }

        @Override
        public void onFailure(Failure failure) {
            finishBatch(ErrorCode.CUT_EXPIRED, "cannot rebuild cut " + position + ": " + failure.message());
        }

        private void takeSnapshots(long term) {
            AtomicInteger remainingCount = new AtomicInteger(temporaryCopies.size());
            Runnable onVisited = () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    loop.execute(() -> renderPieces(term));
                }
            };
            temporaryCopies.forEach((slice, copy) -> threads.readCopy(
                    copy,
                    contents -> {
                        snapshots.put(slice, contents.takeSnapshot());
                        onVisited.run();
                    },
                    onVisited));
        }

        private void renderPieces(long term) {
            evictPieces();
            Map<Integer, RenderedPiece> pieces = new TreeMap<>();
            snapshots.forEach((slice, snapshot) -> pieces.put(slice, renderer.renderSlice(snapshot)));
            pastCuts.reportPieces(position, pieces, snapshots);
            pieces.forEach((slice, piece) -> keepPiece(new PieceKey(position, slice), new HeldPiece(term, piece)));
            finishBatch(ErrorCode.UNAVAILABLE, "has failed to rebuild a slice of cut " + position);
        }

        private void resumeIfRequested(FeedSubscription feed) {
            long idleNs = measureIdleNs(position);
            if (idleNs <= PAUSE_TIMEOUT_NS) {
                feed.resume();
            } else if (idleNs <= ABANDON_TIMEOUT_NS) {
                loop.schedule(BATCH_DELAY_NS, () -> resumeIfRequested(feed));
            } else {
                feed.close();
                finishBatch(ErrorCode.UNAVAILABLE, "has abandoned the rebuild of cut " + position);
            }
        }

        /** Fails the requests of the batch that have no piece. The next batch follows the render, which frees the pages. */
        private void finishBatch(ErrorCode code, String predicate) {
            temporaryCopies.values().forEach(threads::discardCopy);
            pastCuts.recordAttempt(position, slices);
            for (int slice : slices) {
                CompletableFuture<HeldPiece> result = waitingPieces.remove(new PieceKey(position, slice));
                if (result != null) {
                    result.completeExceptionally(createFailure(code, predicate));
                }
            }
            var unused = CompletableFuture.allOf(keptPieces.values().stream()
                            .map(kept -> kept.piece().getContents().toCompletableFuture())
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((ignored, failure) -> loop.execute(PieceRebuilder.this::startBatch));
        }
    }
}
