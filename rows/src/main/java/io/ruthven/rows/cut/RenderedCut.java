package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A voter's share of a cut, rendering or rendered. The receiver holds one reference to each piece. Thread-safe. */
public final class RenderedCut {
    private final int formatVersion;
    private final CutHeader header;
    private final List<RenderedPiece> pieces;
    private final CompletionStage<RenderResult> result;
    private final Supplier<CompletionStage<Cut>> assembler;
    private final @Nullable Digests digests;

    /** {@code summary} is that of the only slice, or null if shard servers hold the rows. */
    record Digests(long[] bucketDigests, @Nullable SliceSummary summary) {}

    RenderedCut(
            int formatVersion,
            CutHeader header,
            List<RenderedPiece> pieces,
            CompletionStage<RenderResult> result,
            Supplier<CompletionStage<Cut>> assembler,
            @Nullable Digests digests) {
        this.digests = digests;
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

    /** Requires format 2. Completes once the header and reference pieces are hashed, without waiting for any row. */
    public CompletionStage<CutSummary> summarizeSlices(long term, int sliceCount, SliceRange slices) {
        Digests known = Objects.requireNonNull(digests);
        List<Long> rowDigests = IntStream.rangeClosed(slices.first(), slices.last())
                .mapToObj(slice -> RowDigest.sumBuckets(known.bucketDigests, slice, sliceCount))
                .toList();
        SortedMap<Integer, SliceSummary> summaries =
                new TreeMap<>(known.summary == null ? Map.of() : Map.of(0, known.summary));
        return pieces.get(CutRoot.HEADER_PIECE)
                .getHash()
                .thenCombine(
                        pieces.get(CutRoot.REFERENCE_PIECE).getHash(),
                        (headerHash, referenceHash) -> new CutSummary(
                                term,
                                new CutSummary.Description(header, headerHash, referenceHash, rowDigests),
                                summaries));
    }

    /** Returns the whole cut, which is valid until {@link #release}. Fails for a sharded cut. */
    public CompletionStage<Cut> assembleCut() {
        return assembler.get();
    }

    public void release() {
        pieces.forEach(RenderedPiece::release);
    }
}
