package io.ruthven.server.sequencer.query;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.server.cut.CutHost;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ChecksumAudit;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.server.store.StateStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.HeaderHashes;
import io.ruthven.storage.file.CorruptFileException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the cut service its view of the log. */
public record CutLookup(
        ReplicatedLog raft,
        Applier applier,
        ReadBarriers barriers,
        StateStore store,
        ChecksumAudit audit,
        Executor sequencer,
        Executor workers)
        implements CutHost {
    @Override
    public boolean isLeader() {
        return raft.isLeader();
    }

    @Override
    public boolean isShardedAt(long position) {
        return applier.isLoaded() && applier.getState().isShardedAt(position);
    }

    @Override
    public CompletionStage<Long> awaitWatermark(Watermark watermark) {
        return queryState(
                new ReadBarrier(watermark, false),
                applied -> applied.complete(applier.getState().getLog().getTermAt(watermark.position())));
    }

    @Override
    public CompletionStage<Optional<CutRoot>> findRoot(long position) {
        return findCut(position)
                .thenComposeAsync(
                        cut -> cut.isConfirmed()
                                ? readRoot(position)
                                : CompletableFuture.completedFuture(Optional.empty()),
                        sequencer);
    }

    private CompletionStage<Optional<CutRoot>> readRoot(long position) {
        if (!raft.isServing()) {
            throw new RequestFailedException(ErrorCode.UNAVAILABLE, "the replica has stopped serving");
        }
        return applier.getState().findCutRoot(position, workers);
    }

    @Override
    public CompletionStage<Optional<HeaderHashes>> findConfirmedHeader(long position) {
        HeaderHashes confirmed = applier.isLoaded() ? applier.getState().findConfirmedHeader(position) : null;
        return confirmed != null
                ? CompletableFuture.completedFuture(Optional.of(confirmed))
                : findRoot(position)
                        .thenApply(
                                root -> root.map(found -> new HeaderHashes(found.headerHash(), found.referenceHash())));
    }

    @Override
    public CompletionStage<CutInfo> findCut(long position) {
        // A later command, which this replica may not have applied yet, can retain the position as a past cut.
        return findCut(position, false)
                .exceptionallyComposeAsync(
                        failure -> RequestFailedException.fromCause(failure)
                                        .getCode()
                                        .isRetryable()
                                ? CompletableFuture.failedFuture(failure)
                                : findCut(position, true),
                        sequencer);
    }

    private CompletionStage<CutInfo> findCut(long position, boolean needsReadIndex) {
        return queryState(
                new ReadBarrier(new Watermark(position, 0), needsReadIndex), cut -> completeFromCatalog(position, cut));
    }

    private <T> CompletionStage<T> queryState(ReadBarrier barrier, Consumer<CompletableFuture<T>> query) {
        CompletableFuture<T> result = new CompletableFuture<>();
        barriers.runAfter(
                barrier,
                ErrorCode.CUT_NOT_FOUND,
                () -> query.accept(result),
                failure -> result.completeExceptionally(new RequestFailedException(failure.code(), failure.message())));
        return result;
    }

    @Override
    public CompletionStage<CutSource> rebuildCut(CutInfo cut) {
        // The request that states the format of a past cut follows its position, so the replay has not seen it.
        return store.rebuildCut(cut.position()).thenApply(source -> source.withFormat(cut.formatVersion()));
    }

    @Override
    public boolean needsArchive(long position) {
        return store.needsArchive(position);
    }

    @Override
    public @Nullable CutSource captureState(long minPosition) {
        return raft.isServing() && applier.getState().getPosition() >= minPosition
                ? applier.getState().captureUnloggedCut()
                : null;
    }

    @Override
    public Collection<CutInfo> listUnconfirmedCuts() {
        if (!raft.isServing()) {
            return List.of();
        }
        StateMachine state = applier.getState();
        return state.getCuts().getUnconfirmedCuts().stream()
                .filter(cut -> state.findConfirmedHeader(cut.position()) == null)
                .toList();
    }

    @Override
    public void reportHeader(HeaderReport report, CutHeader header, long[] sliceDigests) {
        audit.reportHeader(report, describeCut(header), sliceDigests);
    }

    @Override
    public void auditHeader(HeaderReport own, HeaderHashes confirmed) {
        ChecksumAudit.compareHeader(own, confirmed);
    }

    @Override
    public void reportChecksum(ChecksumReport report, CutHeader header) {
        audit.reportChecksum(report, describeCut(header));
    }

    private static DescribeCut describeCut(CutHeader header) {
        return new DescribeCut(header.position(), header.clusterId(), header.timestampMicros(), header.marksVersion());
    }

    private void completeFromCatalog(long position, CompletableFuture<CutInfo> result) {
        CutCatalog catalog = applier.getState().getCuts();
        Executor executor = catalog.isInMemory(position) ? Runnable::run : workers;
        executor.execute(() -> {
            try {
                completeLookup(catalog, position, result);
            } catch (CorruptFileException e) {
                result.completeExceptionally(
                        new RequestFailedException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage())));
            }
        });
    }

    private static void completeLookup(CutCatalog catalog, long position, CompletableFuture<CutInfo> result) {
        CutInfo cut = catalog.findCut(position);
        if (cut != null) {
            result.complete(cut);
        } else if (catalog.isReleased(position)) {
            result.completeExceptionally(new RequestFailedException(
                    ErrorCode.CUT_EXPIRED, "the cut at position " + position + " was released"));
        } else {
            result.completeExceptionally(
                    new RequestFailedException(ErrorCode.CUT_NOT_FOUND, "no cut was taken at position " + position));
        }
    }
}
