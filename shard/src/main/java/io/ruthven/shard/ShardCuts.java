package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.Slabs;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.cut.SliceWarmUp;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.settings.ShardSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each cut of one server from its snapshots to its reports, and logs how long the phases took. */
final class ShardCuts {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCuts.class);

    /** A row takes about 40 bytes in a page and 10 in a cut. */
    private static final int PAGE_BYTES_PER_CUT_BYTE = 4;

    private final EventLoop loop;
    private final DivergedCopies diverged;
    private final KeptCuts keptCuts;
    private final Executor renderWorkers;
    private final PartPool pool;
    private final PieceRenderer renderer;
    private final CutReporter.Context reportContext;
    private final RootAudit audit;
    private long reservedBytes;

    ShardCuts(RuthvenClient client, ShardSettings settings, RegisterShard registration, DivergedCopies diverged) {
        Platform platform = client.getPlatform();
        this.loop = client.getLoop();
        this.diverged = diverged;
        keptCuts = new KeptCuts(settings);
        renderWorkers = platform.startLowPriorityPool("render", settings.renderThreadCount());
        pool = new PartPool(settings.maxKeptCutBytes());
        renderer = new PieceRenderer(renderWorkers, settings.renderThreadCount(), pool, platform::yieldCore);
        platform.startWarmUp("render-warm-up", SliceWarmUp::warmUp);
        reportContext = new CutReporter.Context(loop, client::submit, registration, diverged);
        audit = new RootAudit(client, registration.shardId(), diverged);
    }

    KeptCuts getKeptCuts() {
        return keptCuts;
    }

    /**
     * Allocates the slabs of the next cut in the background, for rows in {@code pageBytes} of pages. A render that
     * allocates them takes up to 1.6 times as long; see journal/design/shard-heap.md.
     */
    void reserveNextCut(long pageBytes) {
        long byteCount = keptCuts.predictGrownBytes(pageBytes / PAGE_BYTES_PER_CUT_BYTE);
        if (byteCount >= reservedBytes + Slabs.BYTES) {
            reservedBytes = byteCount;
            renderWorkers.execute(() -> pool.reserveSlabs(byteCount));
        }
    }

    /** Takes ownership of {@code snapshots}, by slice in the order of rendering. {@code onRendered} runs on the loop once all are closed. */
    void renderCut(Watermark cut, Map<Integer, SliceSnapshot> snapshots, CutPhases phases, Runnable onRendered) {
        phases.recordPhase("applied");
        Map<Integer, RenderedPiece> pieces = new LinkedHashMap<>();
        snapshots.forEach((slice, snapshot) -> {
            if (diverged.findDescription(slice) == null) {
                pieces.put(slice, renderer.renderSlice(snapshot));
            } else {
                snapshot.close();
            }
        });
        if (pieces.isEmpty()) {
            loop.execute(onRendered);
            return;
        }
        keptCuts.addCut(cut.position(), cut.term(), pieces);
        CutReporter reporter = new CutReporter(
                reportContext, cut.position(), pieces.size(), reported -> finishCut(cut.position(), reported, phases));
        pieces.forEach((slice, piece) -> piece.getHash()
                .whenComplete((hash, failure) -> loop.execute(() -> {
                    if (failure != null) {
                        throw new IllegalStateException(
                                "cannot render slice " + slice + " of cut " + cut.position(), failure);
                    }
                    SliceSnapshot closed = Objects.requireNonNull(snapshots.get(slice));
                    if (reporter.addPiece(new SlicePiece(slice, hash, closed.getSummary()), closed.getChangeDigest())) {
                        phases.recordPhase("rendered");
                        long byteCount = pieces.values().stream()
                                .mapToLong(RenderedPiece::getByteCount)
                                .sum();
                        phases.recordCount("row_bytes", byteCount);
                        keptCuts.recordRendered(cut.position(), byteCount);
                        onRendered.run();
                    }
                })));
    }

    private void finishCut(long position, List<SlicePiece> pieces, CutPhases phases) {
        phases.recordPhase("reported");
        phases.recordCount("slices", pieces.size());
        phases.recordCount(
                "rows",
                pieces.stream().mapToLong(piece -> piece.summary().rowCount()).sum());
        LOG.info("Cut {}: {}", position, phases);
        audit.comparePieces(position, pieces);
    }
}
