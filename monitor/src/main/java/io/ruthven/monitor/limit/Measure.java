package io.ruthven.monitor.limit;

import java.util.Locale;

/** What a limit bounds. */
public enum Measure {
    /** The absolute value of the net quantity. */
    QUANTITY,
    GROSS_EXPOSURE,
    /** The absolute value of the net exposure. */
    NET_EXPOSURE,
    /** The negation of the profit since the last end of day. */
    DAILY_LOSS;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
