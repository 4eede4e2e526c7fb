package io.ruthven.rows.cut;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.rows.position.CutRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Divides a cut of format 1 into the tasks of a {@link RenderJob}. Thread-safe. */
final class Format1Planner {
    private final SectionEncoder<Collection<SourceStatistics>> sources =
            SectionEncoder.ofEntries(CutSection.SOURCES, SourceStatistics::encode);
    private final SectionEncoder<Collection<Instrument>> instruments =
            SectionEncoder.ofEntries(CutSection.INSTRUMENTS, Instrument::encode);
    private final SectionEncoder<Collection<Account>> accounts =
            SectionEncoder.ofEntries(CutSection.ACCOUNTS, Account::encode);
    private final SectionEncoder<MarksVersion> marks = SectionEncoder.ofMarks();
    private final SectionEncoder<Collection<ExchangeRate>> exchangeRates =
            SectionEncoder.ofEntries(CutSection.EXCHANGE_RATES, ExchangeRate::encode);
    private final PieceRenderer renderer;

    Format1Planner(PieceRenderer renderer) {
        this.renderer = renderer;
    }

    RenderedCut planCut(CutSource source, CutRows rows, RenderJob job, Runnable expediter) {
        MarksVersion version = source.getMarksOrEmpty();
        int markCount = version.getMarkCount();
        CutHeader header = source.createHeader(Map.of(
                CutSection.SOURCES, source.sources().size(),
                CutSection.INSTRUMENTS, source.instruments().size(),
                CutSection.ACCOUNTS, source.accounts().size(),
                CutSection.MARKS, markCount,
                CutSection.EXCHANGE_RATES, version.exchangeRates().size(),
                CutSection.ROWS, Math.toIntExact(rows.getRowCount())));

        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        parts.add(CompletableFuture.completedFuture(header.toPart()));
        parts.addAll(sources.planParts(source.sources(), source.sources().size(), job));
        parts.addAll(
                instruments.planParts(source.instruments(), source.instruments().size(), job));
        parts.addAll(accounts.planParts(source.accounts(), source.accounts().size(), job));
        parts.addAll(marks.planParts(version, markCount, job));
        parts.addAll(exchangeRates.planParts(
                version.exchangeRates(), version.exchangeRates().size(), job));
        RenderedPiece piece = renderer.planRows(job, parts, rows, expediter);
        CompletionStage<CutManifest> manifest =
                piece.getContents().thenApply(all -> CutManifest.of(header, all.parts()));
        return new RenderedCut(
                CreateCut.FORMAT_VERSION,
                header,
                List.of(piece),
                manifest.thenApply(RenderResult.WholeCut::ofManifest),
                () -> manifest.thenCombine(piece.getContents(), (done, all) -> new Cut(done, all.parts(), null)),
                null);
    }
}
