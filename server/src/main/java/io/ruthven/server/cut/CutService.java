package io.ruthven.server.cut;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderResult;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.cut.SectionCache;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.state.catalog.HeaderHashes;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each cut from its log command to a confirmed checksum, and provides it to readers.
 *
 * <p>A cut is rendered when its command applies, or rebuilt when a reader asks for one that is not cached. Either way
 * its manifest or root is withheld until the local checksum equals the one that two replicas have logged. Of a sharded
 * cut, a replica renders and reports the header and reference pieces only, and the root comes from the log.
 */
public final class CutService {
    private static final Logger LOG = LoggerFactory.getLogger(CutService.class);
    private static final long SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CONFIRMATION_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    private final int replicaId;
    private final CutSettings settings;
    private final Clock clock;
    private final EventLoop sequencer;
    private final CutHost host;
    private final PartPool pool;
    private final CutRenderer renderer;
    private final CutCache cache;
    private final RenderWarmUp warmUp;
    private final ShardedRoots shardedRoots;
    private final CutRequests requests;

    /** Applied cuts that wait for memory, in position order. Each holds a snapshot, and counts as in progress. */
    private final Queue<DeferredRender> deferredRenders = new ArrayDeque<>();

    private final AtomicInteger liveRenderCount = new AtomicInteger();
    private final Semaphore localRebuildPermits;
    private final Semaphore archiveRebuildPermits;

    /** The size of the newest rendered cut. Until one is known, cuts render one at a time. */
    private long expectedCutBytes;

    private long newestRenderedPosition;

    private record DeferredRender(CachedCut cut, CutSource source) {}

    public CutService(int replicaId, CutSettings settings, Platform platform, EventLoop sequencer, CutHost host) {
        this.replicaId = replicaId;
        this.settings = settings;
        this.clock = platform.getClock();
        this.sequencer = sequencer;
        this.host = host;
        localRebuildPermits = new Semaphore(settings.maxCutsInProgress());
        archiveRebuildPermits = new Semaphore(settings.maxCutsInProgress());
        pool = new PartPool(Math.min(PartPool.DEFAULT_MAX_FREE_BYTES, settings.maxCacheBytes()));
        renderer = new CutRenderer(
                platform.startLowPriorityPool("render", settings.renderParallelism()),
                settings.renderParallelism(),
                pool,
                platform::yieldCore);
        expectedCutBytes = settings.maxCacheBytes();
        cache = new CutCache(settings, clock);
        warmUp = new RenderWarmUp(host, settings, this::renderLiveRows);
        shardedRoots = new ShardedRoots(host, clock, sequencer);
        requests = new CutRequests(host, sequencer, shardedRoots, this::requestCut);
        sequencer.execute(() -> sequencer.schedule(SWEEP_INTERVAL_NS, this::sweepUnconfirmedCuts));
    }

    public SectionCache getSections() {
        return renderer.getSections();
    }

    /** Allocates the buffers of the next render ahead of time. Thread-safe. */
    public void reserveMemory(long byteCount) {
        pool.reserveSlabs(byteCount);
    }

    /** Starts to render a cut whose command has just applied. Sequencer only. */
    public void onCut(CutSource source) {
        if (countNewCuts() >= settings.maxRenderBacklog()) {
            // A replica that replays its log meets cuts faster than it renders. They are rebuilt if they are needed.
            source.discard();
            return;
        }
        CachedCut cut = cache.getOrCreate(source.info().position(), created -> {});
        if (tryClaimRender(cut, source)) {
            deferredRenders.add(new DeferredRender(cut, source));
            startDeferredRenders();
        }
    }

    /** Compares the local copy, if it is rendered, with a checksum that the log has confirmed. Sequencer only. */
    public void onChecksumConfirmed(long position, String checksum) {
        CachedCut cut = cache.findCut(position);
        if (cut != null && cut.localResult instanceof RenderResult.WholeCut whole) {
            finishCut(cut, whole, whole.checksum().equals(checksum));
        }
    }

    /** Does {@link #onChecksumConfirmed} for a sharded cut, and answers the requests for its root. Sequencer only. */
    public void onCutConfirmed(CutRoot root) {
        shardedRoots.onCutConfirmed(root);
        onHeaderConfirmed(root.position(), new HeaderHashes(root.headerHash(), root.referenceHash()));
    }

    private void onHeaderConfirmed(long position, HeaderHashes confirmed) {
        CachedCut cut = cache.findCut(position);
        if (cut != null && cut.localResult instanceof RenderResult.VoterPieces pieces) {
            HeaderReport own = createHeaderReport(position, pieces);
            finishCut(cut, pieces, HeaderHashes.of(own).equals(confirmed));
            host.auditHeader(own, confirmed);
        }
    }

    private void finishCut(CachedCut cut, RenderResult result, boolean matchesLog) {
        if (!matchesLog) {
            cache.removeCut(
                    cut,
                    new RequestFailedException(
                            ErrorCode.UNAVAILABLE, "replica " + replicaId + " has diverged at cut " + cut.position));
        } else if (cut.confirmedResult.complete(result) && LOG.isDebugEnabled()) {
            LOG.debug("{}", cut.describeStages(clock.getEpochMicros()));
        }
        startDeferredRenders();
    }

    /** Returns whether the leader must refuse new cut commands as overloaded. Sequencer only. */
    public boolean isSaturated() {
        return countNewCuts() >= settings.maxCutsInProgress();
    }

    /** Returns whether a render reads a snapshot of the live rows. A deferred one does not count. Thread-safe. */
    public boolean isRenderingLiveRows() {
        return liveRenderCount.get() > 0;
    }

    /** Answers a request for the contents of a cut, or returns false if {@code request} is none. Any thread. */
    public boolean tryAnswer(Request request, Responder responder) {
        return requests.tryAnswer(request, responder);
    }

    private CachedCut requestCut(long position) {
        return cache.getOrCreate(
                position,
                cut -> sequencer.execute(() -> awaitHost(cut, host.findCut(position), info -> rebuildCut(cut, info))));
    }

    private void rebuildCut(CachedCut cut, CutInfo info) {
        if (cut.renderStarted) {
            return; // The request arrived before the command applied.
        }
        Semaphore permits = host.needsArchive(info.position()) ? archiveRebuildPermits : localRebuildPermits;
        if (!permits.tryAcquire()) {
            cache.removeCut(
                    cut,
                    new RequestFailedException(
                            ErrorCode.OVERLOADED,
                            settings.maxCutsInProgress() + " cuts are being rebuilt, which is the limit"));
            return;
        }
        CompletionStage<CutSource> source = host.rebuildCut(info);
        source.whenComplete((result, failure) -> permits.release());
        awaitHost(cut, source, rebuilt -> {
            // The rebuild has checked the free heap. Waiting could deadlock: another replica may need this report
            // first.
            if (tryClaimRender(cut, rebuilt)) {
                cut.isRebuilt = true;
                startRender(cut, rebuilt);
            }
        });
    }

    private boolean tryClaimRender(CachedCut cut, CutSource source) {
        if (cut.renderStarted) {
            source.discard(); // The replica reloaded a checkpoint and applied the command again.
            return false;
        }
        cut.sliceDigests = source.sliceDigests();
        cut.recordStart(source.info().timestampMicros(), clock.getEpochMicros());
        return true;
    }

    private void startDeferredRenders() {
        long maxRenderCount = Math.max(1, settings.maxCacheBytes() / expectedCutBytes);
        while (!deferredRenders.isEmpty() && countUnconfirmedRenders() < maxRenderCount) {
            DeferredRender next = deferredRenders.remove();
            startRender(next.cut, next.source);
        }
    }

    private int countUnconfirmedRenders() {
        return countNewCuts() - deferredRenders.size();
    }

    /** A rebuilt cut may wait long for another replica's rebuild, which must not delay new cuts. */
    private int countNewCuts() {
        return (int) cache.listCutsInProgress().stream()
                .filter(cut -> !cut.isRebuilt)
                .count();
    }

    private void startRender(CachedCut cut, CutSource source) {
        cache.evictCuts((cache.listCutsInProgress().size() - deferredRenders.size()) * expectedCutBytes);
        CompletionStage<RenderedCut> render = cut.isRebuilt ? renderCut(source) : renderLiveRows(source);
        render.thenAccept(rendered -> {
            if (cut.rendered.complete(rendered)) {
                rendered.getResult().thenAccept(result -> sequencer.execute(() -> onRendered(cut, result)));
            } else {
                rendered.release();
            }
        });
    }

    private CompletionStage<RenderedCut> renderLiveRows(CutSource source) {
        liveRenderCount.incrementAndGet();
        CompletionStage<RenderedCut> render = renderCut(source);
        render.thenCompose(RenderedCut::getResult).whenComplete((result, failure) -> liveRenderCount.decrementAndGet());
        return render;
    }

    /** Two followers suffice to confirm and send a cut, so the leader uses one worker until a client asks it. */
    private CompletionStage<RenderedCut> renderCut(CutSource source) {
        return host.isLeader() ? renderer.renderCutInBackground(source) : renderer.renderCut(source);
    }

    private void onRendered(CachedCut cut, RenderResult result) {
        cut.localResult = result;
        if (cut.position > newestRenderedPosition) {
            newestRenderedPosition = cut.position;
            expectedCutBytes = Math.max(1, result.byteCount());
            startDeferredRenders();
        }
        cut.renderEndMicros = clock.getEpochMicros();
        cut.renderEndNs = clock.getMonotonicNs();
        reportResult(cut);
        checkConfirmation(cut);
    }

    /** Does nothing until the cut is rendered. */
    private void reportResult(CachedCut cut) {
        if (cut.localResult instanceof RenderResult.WholeCut whole) {
            host.reportChecksum(
                    new ChecksumReport(
                            ChecksumReport.Subject.CUT, cut.position, replicaId, whole.rowCount(), whole.checksum()),
                    cut.rendered.join().getHeader());
        } else if (cut.localResult instanceof RenderResult.VoterPieces pieces) {
            host.reportHeader(
                    createHeaderReport(cut.position, pieces),
                    cut.rendered.join().getHeader(),
                    cut.sliceDigests);
        }
    }

    private HeaderReport createHeaderReport(long position, RenderResult.VoterPieces pieces) {
        return new HeaderReport(position, replicaId, pieces.headerHash(), pieces.referenceHash());
    }

    /** Covers a confirmation that preceded the render or arrived in a checkpoint, and a release before confirmation. */
    private void checkConfirmation(CachedCut cut) {
        if (cut.localResult instanceof RenderResult.VoterPieces) {
            awaitHost(
                    cut,
                    host.findConfirmedHeader(cut.position),
                    hashes -> hashes.ifPresent(confirmed -> onHeaderConfirmed(cut.position, confirmed)));
            return;
        }
        awaitHost(cut, host.findCut(cut.position), info -> {
            if (info.isConfirmed()) {
                onChecksumConfirmed(cut.position, info.checksum());
            }
        });
    }

    /** Rebuilds past cuts, and those skipped or found in a checkpoint, so that they get two reports. Sequencer only. */
    public void rebuildUnconfirmedCuts() {
        host.listUnconfirmedCuts().stream()
                .limit(settings.maxCutsInProgress())
                .map(info -> requestCut(info.position()))
                // The release of a sharded cut drops its reports, and a later request may retain it again.
                .forEach(cut -> {
                    if (cut.localResult instanceof RenderResult.VoterPieces) {
                        reportResult(cut);
                    }
                });
    }

    private void sweepUnconfirmedCuts() {
        rebuildUnconfirmedCuts();
        shardedRoots.sweepRequests();
        for (CachedCut cut : cache.listCutsInProgress()) {
            // The host drops the report of a released cut, which a later request may have retained again.
            reportResult(cut);
            checkConfirmation(cut);
            evictIfBlocking(cut);
        }
        startDeferredRenders();
        if (cache.listCutsInProgress().isEmpty()) {
            warmUp.startNextRender();
        }
        sequencer.schedule(SWEEP_INTERVAL_NS, this::sweepUnconfirmedCuts);
    }

    /** The other replicas may be unable to rebuild {@code cut}, although they render the later cuts that wait for its memory. */
    private void evictIfBlocking(CachedCut cut) {
        if (!deferredRenders.isEmpty()
                && !cut.isRebuilt
                && cut.localResult != null
                && clock.getMonotonicNs() - cut.renderEndNs >= CONFIRMATION_TIMEOUT_NS) {
            cache.removeCut(
                    cut,
                    new RequestFailedException(
                            ErrorCode.UNAVAILABLE, "no second replica has confirmed cut " + cut.position));
        }
    }

    /** Continues on the sequencer, outside the future, so that an exception in {@code action} is not swallowed. */
    private <T> void awaitHost(CachedCut cut, CompletionStage<T> stage, Consumer<T> action) {
        stage.whenComplete((result, failure) -> sequencer.execute(() -> {
            if (failure == null) {
                action.accept(result);
            } else {
                cache.removeCut(cut, RequestFailedException.fromCause(failure));
            }
        }));
    }
}
