package io.ruthven.rows.cut;

import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.cut.SplitEntry;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.position.CutRows;
import io.ruthven.rows.section.IdSection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Divides a voter's share of a cut of format 2 into the tasks of a {@link RenderJob}. Thread-safe. */
final class Format2Planner {
    final SectionCache sections = new SectionCache();
    private final PieceRenderer renderer;

    Format2Planner(PieceRenderer renderer) {
        this.renderer = renderer;
    }

    RenderedCut planCut(CutSource source, CutRows rows, RenderJob job, Runnable expediter) {
        CutHeader header = source.createHeader(Map.of());
        List<CompletableFuture<CutPart>> headerParts = new ArrayList<>();
        headerParts.add(CompletableFuture.completedFuture(header.toPiecePart()));
        addCompleted(
                headerParts,
                SectionWriter.encodeParts(PieceSection.SOURCES, source.sources(), SourceStatistics::encode));
        RenderedPiece headerPiece = renderer.createPiece(headerParts, expediter);

        MarksVersion marks = source.getMarksOrEmpty();
        IdSection markSection = sections.encodeMarks(marks);
        List<CompletableFuture<CutPart>> referenceParts = new ArrayList<>();
        addCompleted(
                referenceParts,
                SectionWriter.encodeParts(
                        PieceSection.ATTRIBUTE_NAMES, source.attributes().getNames(), AttributeName::encode));
        referenceParts.addAll(job.addParts(sections.encodeInstruments(source.instruments(), source.attributes())));
        referenceParts.addAll(job.addParts(markSection));
        addCompleted(
                referenceParts,
                SectionWriter.encodeParts(PieceSection.EXCHANGE_RATES, marks.exchangeRates(), ExchangeRate::encode));
        addCompleted(
                referenceParts,
                SectionWriter.encodeParts(PieceSection.SPLITS, source.splits().get(), SplitEntry::encode));
        RenderedPiece referencePiece = renderer.createPiece(referenceParts, expediter);

        if (source.isSharded()) {
            rows.close();
            return describeShardedCut(
                    header, headerPiece, referencePiece, markSection.getByteCount(), source.bucketDigests());
        }
        IdSection accounts = sections.encodeAccounts(source.accounts(), source.attributes());
        RenderedPiece slicePiece = renderer.planRows(job, job.addParts(accounts), rows, expediter);
        return describeWholeCut(
                header,
                List.of(headerPiece, referencePiece, slicePiece),
                rows.getSummary(accounts.getAccountDigest()),
                source.bucketDigests());
    }

    /** Cuts share nearly all of their instruments, so only the marks count as a cut's memory. */
    private static RenderedCut describeShardedCut(
            CutHeader header,
            RenderedPiece headerPiece,
            RenderedPiece referencePiece,
            long markBytes,
            long[] bucketDigests) {
        return new RenderedCut(
                CutRoot.FORMAT_VERSION,
                header,
                List.of(headerPiece, referencePiece),
                headerPiece
                        .getHash()
                        .thenCombine(
                                referencePiece.getHash(),
                                (headerHash, referenceHash) ->
                                        new RenderResult.VoterPieces(headerHash, referenceHash, markBytes)),
                () -> CompletableFuture.failedFuture(
                        new IllegalStateException("the rows of cut " + header.position() + " are on shard servers")),
                new RenderedCut.Digests(bucketDigests, null));
    }

    private static RenderedCut describeWholeCut(
            CutHeader header, List<RenderedPiece> pieces, SliceSummary summary, long[] bucketDigests) {
        CompletionStage<List<CutPiece>> contents = RenderJob.joinAll(pieces.stream()
                .map(piece -> piece.getContents().toCompletableFuture())
                .toList());
        CompletionStage<CutRoot> root = contents.thenApply(done -> new CutRoot(
                header.position(),
                done.get(CutRoot.HEADER_PIECE).computeHash(),
                done.get(CutRoot.REFERENCE_PIECE).computeHash(),
                List.of(new SlicePiece(0, done.get(CutRoot.FIRST_SLICE_PIECE).computeHash(), summary))));
        return new RenderedCut(
                CutRoot.FORMAT_VERSION,
                header,
                pieces,
                root.thenCombine(contents, (done, all) -> RenderResult.WholeCut.ofRoot(done, countBytes(all))),
                () -> root.thenCombine(contents, (done, all) -> new Cut(done, SliceRange.ofAll(1), all, null)),
                new RenderedCut.Digests(bucketDigests, summary));
    }

    private static long countBytes(List<CutPiece> pieces) {
        return pieces.stream()
                .flatMap(piece -> piece.parts().stream())
                .mapToLong(CutPart::length)
                .sum();
    }

    private static void addCompleted(List<CompletableFuture<CutPart>> target, List<CutPart> parts) {
        parts.forEach(part -> target.add(CompletableFuture.completedFuture(part)));
    }
}
