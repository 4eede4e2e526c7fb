package io.ruthven.cli.risk;

import io.ruthven.protocol.cut.Cut;
import java.util.concurrent.CompletableFuture;

/** Where {@link RiskWatcher} gets each run's cut. */
@FunctionalInterface
public interface CutSupplier {
    /** Blocks until it has a verified cut of the current positions, which the caller closes. */
    Cut takeCut();

    /** Does the same, but may return sooner, with a snapshot. */
    default PendingCut requestCut() {
        return new PendingCut(null, CompletableFuture.completedFuture(takeCut()));
    }
}
