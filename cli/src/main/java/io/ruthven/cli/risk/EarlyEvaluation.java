package io.ruthven.cli.risk;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.risk.scenario.CutDates;
import io.ruthven.risk.scenario.SplitHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Computes on a snapshot while its cut is rendered and confirmed, with the trade dates and the splits of the previous
 * run, which seldom change. It computes again, on the cut, unless the cut confirms all three. Not thread-safe.
 */
final class EarlyEvaluation {
    /** Keeps blocking calls out of the common pool, which computes the report. */
    static final Executor IO_EXECUTOR = task -> new Thread(task, "risk-io").start();

    @FunctionalInterface
    interface Computation<T> {
        T computeResult(CutContents rows, List<SourceStatistics> sources, SplitHistory splits);
    }

    private final RuthvenClient client;

    private List<SourceStatistics> previousSources = List.of();
    private @Nullable SplitHistory previousSplits;

    EarlyEvaluation(RuthvenClient client) {
        this.client = client;
    }

    CompletableFuture<SplitHistory> fetchSplits(PendingCut pending) {
        return pending.cut()
                .thenApplyAsync(
                        cut -> SplitSidecar.fetchSplits(client, Awaiter.BLOCKING, cut)
                                .withLaterSplitsListed(),
                        IO_EXECUTOR);
    }

    /** The result holds for the rows, the splits and the {@link CutDates} of the cut, but may have other sources. */
    <T> T evaluateCut(PendingCut pending, CompletableFuture<SplitHistory> fetchedSplits, Computation<T> computation) {
        List<SourceStatistics> assumedSources = previousSources;
        SplitHistory assumedSplits = previousSplits;
        CompletableFuture<BookSnapshot> snapshot = pending.snapshot();
        T result = null;
        if (assumedSplits != null) {
            try {
                CutContents rows =
                        snapshot != null ? snapshot.join() : pending.cut().join();
                result = computation.computeResult(rows, assumedSources, assumedSplits);
                if (snapshot != null) {
                    snapshot.join().getConfirmation().join();
                }
            } catch (RuntimeException e) {
                // The snapshot or an assumption may be the cause. Any other fails the next computation too.
                result = null;
            }
        }
        Cut cut = pending.cut().join();
        List<SourceStatistics> sources = cut.decodeSources();
        SplitHistory splits = fetchedSplits.join();
        previousSources = sources;
        previousSplits = splits;
        return result != null
                        && splits.equals(assumedSplits)
                        && CutDates.of(cut.getHeader(), sources).equals(CutDates.of(cut.getHeader(), assumedSources))
                ? result
                : computation.computeResult(cut, sources, splits);
    }
}
