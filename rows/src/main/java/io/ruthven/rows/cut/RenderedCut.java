package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The parts of one cut, each available as soon as it is rendered. Thread-safe.
 *
 * <p>The parts' arrays are pooled, so they may be read only while a reference is held. The receiver starts with one.
 */
public final class RenderedCut {
    private final CutHeader header;
    private final List<CompletableFuture<CutPart>> parts;
    private final PartPool pool;
    private final CompletionStage<CutManifest> manifest;
    private final Runnable expediter;
    private final AtomicBoolean expedited = new AtomicBoolean();
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    RenderedCut(CutHeader header, List<CompletableFuture<CutPart>> parts, PartPool pool, Runnable expediter) {
        this.expediter = expediter;
        this.header = header;
        this.parts = parts;
        this.pool = pool;
        manifest = CompletableFuture.allOf(parts.toArray(new CompletableFuture<?>[0]))
                .thenApply(unused -> CutManifest.of(header, getCompletedParts(0)));
    }

    /** Puts all workers on a background render. */
    public void expediteRender() {
        if (expedited.compareAndSet(false, true)) {
            expediter.run();
        }
    }

    public CutHeader getHeader() {
        return header;
    }

    public int getPartCount() {
        return parts.size();
    }

    public CompletionStage<CutPart> getPart(int index) {
        return parts.get(index);
    }

    /** Completes after the last part. */
    public CompletionStage<CutManifest> getManifest() {
        return manifest;
    }

    /** Returns the whole cut, which is valid until the caller releases its reference. */
    public CompletionStage<Cut> assembleCut() {
        return manifest.thenApply(completed -> new Cut(completed, getCompletedParts(0), null));
    }

    /** Acquires a reference, or returns false if the last one has been released. */
    public boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            // The other sections' parts are shared with later cuts.
            manifest.thenRun(() ->
                    getCompletedParts(header.getFirstPartIndex(CutSection.ROWS)).forEach(pool::recyclePart));
        }
    }

    private List<CutPart> getCompletedParts(int firstIndex) {
        return parts.subList(firstIndex, parts.size()).stream()
                .map(CompletableFuture::join)
                .toList();
    }
}
