package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** A voter's share of a cut, rendering or rendered. The receiver holds one reference to each piece. Thread-safe. */
public final class RenderedCut {
    private final int formatVersion;
    private final CutHeader header;
    private final List<RenderedPiece> pieces;
    private final CompletionStage<RenderResult> result;
    private final Supplier<CompletionStage<Cut>> assembler;

    RenderedCut(
            int formatVersion,
            CutHeader header,
            List<RenderedPiece> pieces,
            CompletionStage<RenderResult> result,
            Supplier<CompletionStage<Cut>> assembler) {
        this.formatVersion = formatVersion;
        this.header = header;
        this.pieces = pieces;
        this.result = result;
        this.assembler = assembler;
    }

    public int getFormatVersion() {
        return formatVersion;
    }

    public CutHeader getHeader() {
        return header;
    }

    /** Returns the pieces by index. Format 1 has one with all parts, and a sharded cut has none for its slices. */
    public List<RenderedPiece> getPieces() {
        return pieces;
    }

    /** Completes after the last part. */
    public CompletionStage<RenderResult> getResult() {
        return result;
    }

    /** Returns the whole cut, which is valid until {@link #release}. Fails for a sharded cut. */
    public CompletionStage<Cut> assembleCut() {
        return assembler.get();
    }

    public void release() {
        pieces.forEach(RenderedPiece::release);
    }
}
