package io.ruthven.cli.risk;

import io.ruthven.protocol.cut.Cut;

/** Where {@link RiskWatcher} gets each run's cut. */
@FunctionalInterface
public interface CutSupplier {
    /** Blocks until it has a verified cut of the current positions, which the caller closes. */
    Cut takeCut();
}
