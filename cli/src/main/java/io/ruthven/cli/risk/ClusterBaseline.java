package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches the baseline of the day's profit from a cluster, for cuts at ascending positions. Not thread-safe. */
final class ClusterBaseline {
    private final RuthvenClient client;
    private final CutClient cuts;
    private final boolean coversAllSlices;
    private @Nullable BaselineTracker tracker;

    ClusterBaseline(RuthvenClient client, CutClient cuts) {
        this(client, cuts, false);
    }

    /** Unless {@code coversAllSlices}, a baseline has only the accounts of its cut's slices. */
    ClusterBaseline(RuthvenClient client, CutClient cuts, boolean coversAllSlices) {
        this.coversAllSlices = coversAllSlices;
        this.client = client;
        this.cuts = cuts;
    }

    /** Reads no row of {@code cut}. A baseline that is unavailable must not fail a whole day's reports. */
    EndOfDayBaseline fetchBaseline(Cut cut, String currency, SplitHistory splits) {
        long position = cut.getHeader().previousEndOfDayPosition();
        if (position == 0) {
            return EndOfDayBaseline.NONE;
        }
        try {
            BaselineTracker current = tracker;
            if (current == null || !current.matchesCut(cut, currency)) {
                try (Cut endOfDayCut = getEndOfDayCut(cut, position)) {
                    current = BaselineTracker.fetchView(client, endOfDayCut, currency);
                }
                tracker = current;
            }
            current.addOpenings(client, cut, splits);
            return current.getBaseline();
        } catch (MissingDataException | CompletionException e) {
            return EndOfDayBaseline.ofUnavailable(ErrorReporter.describeFailure(e));
        }
    }

    private Cut getEndOfDayCut(Cut cut, long position) {
        if (coversAllSlices || cut.hasAllSlices()) {
            return cuts.getCut(position).join();
        }
        // An end of day before a migration has one slice. Baselines are summed by account, so the others do no harm.
        return cuts.getCut(position, cut.getSlices())
                .exceptionallyCompose(
                        failure -> RequestFailedException.fromCause(failure).getCode() == ErrorCode.NOT_FOUND
                                ? cuts.getCut(position)
                                : CompletableFuture.failedFuture(failure))
                .join();
    }
}
