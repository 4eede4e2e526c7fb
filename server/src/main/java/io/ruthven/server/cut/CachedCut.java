package io.ruthven.server.cut;

import io.ruthven.rows.cut.RenderResult;
import io.ruthven.rows.cut.RenderedCut;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A cut that has been requested or applied. Any thread may wait on its futures; the sequencer owns the rest. */
final class CachedCut {
    final long position;

    /** Completes when rendering starts. The cache owns the first reference. */
    final CompletableFuture<RenderedCut> rendered = new CompletableFuture<>();

    /** Completes when the local result is known to equal the logged one. */
    final CompletableFuture<RenderResult> confirmedResult = new CompletableFuture<>();

    volatile long lastUsedNs;
    boolean renderStarted;
    boolean isRebuilt;
    long[] sliceDigests = {};
    long renderEndMicros;
    long renderEndNs;
    private long commandMicros;
    private long renderStartMicros;

    @Nullable
    RenderResult localResult;

    CachedCut(long position) {
        this.position = position;
    }

    void recordStart(long commandMicros, long nowMicros) {
        this.commandMicros = commandMicros;
        renderStartMicros = nowMicros;
        renderStarted = true;
    }

    String describeStages(long confirmedMicros) {
        return "cut " + position + ": commit " + (renderStartMicros - commandMicros) + " us, render "
                + (renderEndMicros - renderStartMicros) + " us, confirmation " + (confirmedMicros - renderEndMicros)
                + " us";
    }

    boolean isConfirmed() {
        return confirmedResult.isDone();
    }

    long getByteCount() {
        return localResult == null ? 0 : localResult.byteCount();
    }

    boolean hasRows() {
        return localResult instanceof RenderResult.WholeCut;
    }
}
