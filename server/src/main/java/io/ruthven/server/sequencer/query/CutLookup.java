package io.ruthven.server.sequencer.query;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.cut.CutHeader;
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
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.storage.file.CorruptFileException;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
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
        CompletableFuture<CutInfo> cut = new CompletableFuture<>();
        barriers.runAfter(
                new ReadBarrier(new Watermark(position, 0), needsReadIndex),
                ErrorCode.CUT_NOT_FOUND,
                () -> completeFromCatalog(position, cut),
                failure -> cut.completeExceptionally(new RequestFailedException(failure.code(), failure.message())));
        return cut;
    }

    @Override
    public CompletionStage<CutSource> rebuildCut(CutInfo cut) {
        return store.rebuildCut(cut.position());
    }

    @Override
    public boolean needsArchive(long position) {
        return store.needsArchive(position);
    }

    @Override
    public @Nullable CutSource captureState(long minPosition) {
        if (!raft.isServing() || applier.getState().getPosition() < minPosition) {
            return null;
        }
        StateMachine state = applier.getState();
        ReferenceCatalog reference = state.getReferenceData();
        String marksVersion = state.getMarks().resolveName("");
        return new CutSource(
                new CutInfo(
                        state.getPosition(),
                        new UUID(0, 0),
                        "",
                        0,
                        CreateCut.FORMAT_VERSION,
                        marksVersion,
                        null,
                        0,
                        ""),
                0,
                state.getSourceStatistics(),
                reference.getInstruments(),
                reference.getAccounts(),
                state.getMarks().findCutMarks(marksVersion, reference),
                state.getPositions().takeSnapshot());
    }

    @Override
    public Collection<CutInfo> listUnconfirmedCuts() {
        return raft.isServing() ? applier.getState().getCuts().getUnconfirmedCuts() : List.of();
    }

    @Override
    public void reportChecksum(ChecksumReport report, CutHeader header) {
        audit.reportChecksum(
                report,
                new DescribeCut(
                        header.position(), header.clusterId(), header.timestampMicros(), header.marksVersion()));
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
