package io.ruthven.server.cut;

import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * Renders the live state a few times after a start, and discards the results. The first cut then finds the renderer
 * compiled for this book, the reference data encoded and the memory touched. See journal/design/first-cut.md.
 */
final class RenderWarmUp {
    /** A shorter log has too few rows for a render to be slow. */
    private static final long MIN_POSITION = 100_000;

    private static final int MAX_RENDER_COUNT = 40;
    private static final long TOTAL_ROW_COUNT = 12_000_000;
    private static final int MAX_BYTES_PER_ROW = 16;

    private final CutHost host;
    private final long maxRowCount;
    private final Function<CutSource, CompletionStage<RenderedCut>> renderer;
    private int renderCount;
    private volatile long renderedRowCount;
    private volatile boolean isRendering;

    RenderWarmUp(CutHost host, CutSettings settings, Function<CutSource, CompletionStage<RenderedCut>> renderer) {
        this.host = host;
        this.maxRowCount = settings.maxCacheBytes() / MAX_BYTES_PER_ROW;
        this.renderer = renderer;
    }

    /** Starts the next render, if one is due. Sequencer only. */
    void startNextRender() {
        if (isRendering || renderCount >= MAX_RENDER_COUNT || renderedRowCount >= TOTAL_ROW_COUNT) {
            return;
        }
        CutSource source = host.captureState(MIN_POSITION);
        if (source != null) {
            renderCount++;
            isRendering = true;
            long previousRowCount = renderedRowCount;
            source.positions().thenAccept(snapshot -> {
                renderedRowCount = previousRowCount + snapshot.getRowCount();
                renderAndDiscard(source, snapshot.getRowCount());
            });
        }
    }

    private void renderAndDiscard(CutSource source, long rowCount) {
        if (rowCount > maxRowCount) {
            source.discard();
            isRendering = false;
            return;
        }
        renderer.apply(source)
                .thenAccept(cut -> cut.getResult().thenRun(() -> {
                    cut.release();
                    isRendering = false;
                }));
    }
}
