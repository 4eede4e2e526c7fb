package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Renders a voter's cuts in parallel. The bytes depend on the {@link CutSource} alone. Thread-safe. */
public final class CutRenderer {
    private final Executor workers;
    private final int parallelism;
    private final PieceRenderer pieceRenderer;
    private final Format1Planner format1Planner;
    private final Format2Planner format2Planner;

    public CutRenderer(Executor workers, int parallelism, PartPool pool) {
        this(workers, parallelism, pool, () -> {});
    }

    /** One cut occupies at most {@code parallelism} tasks of {@code workers}. They call {@code afterPart} between parts. */
    public CutRenderer(Executor workers, int parallelism, PartPool pool, Runnable afterPart) {
        this.workers = workers;
        this.parallelism = parallelism;
        pieceRenderer = new PieceRenderer(workers, parallelism, pool, afterPart);
        format1Planner = new Format1Planner(pieceRenderer);
        format2Planner = new Format2Planner(pieceRenderer);
    }

    public SectionCache getSections() {
        return format2Planner.sections;
    }

    /**
     * Starts to render and returns at once. The result completes when the header is known, before the other parts do.
     * The position snapshot is closed after the last part, whatever the readers do.
     */
    public CompletionStage<RenderedCut> renderCut(CutSource source) {
        return startRender(source, parallelism);
    }

    /** Like {@link #renderCut}, but on one worker until {@link RenderedPiece#expediteRender} is called. */
    public CompletionStage<RenderedCut> renderCutInBackground(CutSource source) {
        return startRender(source, 1);
    }

    private CompletionStage<RenderedCut> startRender(CutSource source, int workerCount) {
        CompletableFuture<RenderedCut> result = new CompletableFuture<>();
        source.positions()
                .thenAccept(snapshot -> workers.execute(() -> {
                    RenderJob job = new RenderJob();
                    AtomicInteger spareCount = new AtomicInteger(parallelism - workerCount);
                    Runnable expediter = () -> pieceRenderer.startWorkers(job, spareCount.getAndSet(0));
                    result.complete(
                            source.info().formatVersion() == CutRoot.FORMAT_VERSION
                                    ? format2Planner.planCut(source, snapshot, job, expediter)
                                    : format1Planner.planCut(source, snapshot, job, expediter));
                    pieceRenderer.runJob(job, workerCount);
                }));
        return result;
    }
}
