package io.ruthven.rows.cut;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.rows.position.PositionSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** Renders cuts in parallel. The bytes depend on the {@link CutSource} alone. Thread-safe. */
public final class CutRenderer {
    private static final MarksVersion NO_MARKS = MarksVersion.ofChunks("", List.of(), List.of());

    private final SectionEncoder<Collection<SourceStatistics>> sources =
            SectionEncoder.ofEntries(CutSection.SOURCES, SourceStatistics::encode);
    private final SectionEncoder<Collection<Instrument>> instruments =
            SectionEncoder.ofEntries(CutSection.INSTRUMENTS, Instrument::encode);
    private final SectionEncoder<Collection<Account>> accounts =
            SectionEncoder.ofEntries(CutSection.ACCOUNTS, Account::encode);
    private final SectionEncoder<MarksVersion> marks = SectionEncoder.ofMarks();
    private final SectionEncoder<Collection<ExchangeRate>> exchangeRates =
            SectionEncoder.ofEntries(CutSection.EXCHANGE_RATES, ExchangeRate::encode);

    private final Executor workers;
    private final int parallelism;
    private final PieceRenderer pieceRenderer;

    public CutRenderer(Executor workers, int parallelism, PartPool pool) {
        this(workers, parallelism, pool, () -> {});
    }

    /** One cut occupies at most {@code parallelism} tasks of {@code workers}. They call {@code afterPart} between parts. */
    public CutRenderer(Executor workers, int parallelism, PartPool pool, Runnable afterPart) {
        this.workers = workers;
        this.parallelism = parallelism;
        pieceRenderer = new PieceRenderer(workers, parallelism, pool, afterPart);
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
                    RenderedCut cut = planCut(
                            source, snapshot, job, () -> pieceRenderer.startWorkers(job, parallelism - workerCount));
                    result.complete(cut);
                    pieceRenderer.runJob(job, workerCount);
                }));
        return result;
    }

    private RenderedCut planCut(CutSource source, PositionSnapshot snapshot, RenderJob job, Runnable expediter) {
        CutInfo info = source.info();
        MarksVersion version = Objects.requireNonNullElse(source.marks(), NO_MARKS);
        int markCount = version.getMarkCount();
        int rowCount = Math.toIntExact(snapshot.getRowCount());
        Map<CutSection, Integer> entryCounts = Map.of(
                CutSection.SOURCES, source.sources().size(),
                CutSection.INSTRUMENTS, source.instruments().size(),
                CutSection.ACCOUNTS, source.accounts().size(),
                CutSection.MARKS, markCount,
                CutSection.EXCHANGE_RATES, version.exchangeRates().size(),
                CutSection.ROWS, rowCount);
        CutHeader header = new CutHeader(
                info.clusterId(),
                info.position(),
                info.timestampMicros(),
                source.previousEndOfDayPosition(),
                version.name(),
                entryCounts);

        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        parts.add(CompletableFuture.completedFuture(header.toPart()));
        parts.addAll(sources.planParts(source.sources(), source.sources().size(), job));
        parts.addAll(
                instruments.planParts(source.instruments(), source.instruments().size(), job));
        parts.addAll(accounts.planParts(source.accounts(), source.accounts().size(), job));
        parts.addAll(marks.planParts(version, markCount, job));
        parts.addAll(exchangeRates.planParts(
                version.exchangeRates(), version.exchangeRates().size(), job));
        return new RenderedCut(header, pieceRenderer.planRows(job, parts, snapshot, expediter));
    }
}
