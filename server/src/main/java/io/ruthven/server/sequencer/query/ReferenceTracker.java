package io.ruthven.server.sequencer.query;

import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.Collection;
import java.util.List;

/**
 * Identifies the current instruments and accounts by the position at which this replica first observed them. State is a
 * function of the position, so equal answers of any two replicas imply equal tables.
 */
final class ReferenceTracker {
    private Collection<?> instruments = List.of();
    private Object accountsVersion = List.of();
    private long firstPosition;

    /** Compares references, because the catalog returns the same immutable view until a table changes. */
    @SuppressWarnings("ReferenceEquality")
    long observeCatalog(ReferenceCatalog catalog, long appliedPosition) {
        if (instruments != catalog.getInstruments() || accountsVersion != catalog.getAccountsVersion()) {
            instruments = catalog.getInstruments();
            accountsVersion = catalog.getAccountsVersion();
            firstPosition = appliedPosition;
        }
        return firstPosition;
    }
}
