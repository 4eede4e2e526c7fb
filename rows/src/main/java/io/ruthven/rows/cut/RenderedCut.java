package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import java.util.concurrent.CompletionStage;

/** A cut of format 1 that is rendering or rendered. Its references are those of {@link #getParts}. Thread-safe. */
public final class RenderedCut {
    private final CutHeader header;
    private final RenderedPiece parts;
    private final CompletionStage<CutManifest> manifest;

    RenderedCut(CutHeader header, RenderedPiece parts) {
        this.header = header;
        this.parts = parts;
        manifest = parts.getContents().thenApply(contents -> CutManifest.of(header, contents.parts()));
    }

    public CutHeader getHeader() {
        return header;
    }

    public RenderedPiece getParts() {
        return parts;
    }

    /** Completes after the last part. */
    public CompletionStage<CutManifest> getManifest() {
        return manifest;
    }

    /** Returns the whole cut, which is valid until the caller releases its reference. */
    public CompletionStage<Cut> assembleCut() {
        return manifest.thenCombine(
                parts.getContents(), (completed, contents) -> new Cut(completed, contents.parts(), null));
    }

    public void release() {
        parts.release();
    }
}
