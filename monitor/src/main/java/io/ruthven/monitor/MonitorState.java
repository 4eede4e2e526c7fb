package io.ruthven.monitor;

import java.util.Locale;

/** Whether figures are current. The first state that applies is the monitor's. */
public enum MonitorState {
    /** No replica with a majority has answered within the maximum lag. */
    DISCONNECTED,
    /** The book is being loaded from a cut, and there are no figures. */
    LOADING,
    LAGGING,
    /** The live marks are older than their maximum age, or there are none. */
    STALE_MARKS,
    /** A row lacks a mark or an exchange rate, so its groups have no figures. */
    MISSING_MARKS,
    LIVE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
