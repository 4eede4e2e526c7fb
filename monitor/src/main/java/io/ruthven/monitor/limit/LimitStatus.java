package io.ruthven.monitor.limit;

import java.util.Locale;

/** The relation of a value to its limit, in ascending order of urgency. */
public enum LimitStatus {
    /** Only in an event: a new limits file lacks the limit. */
    REMOVED,
    OK,
    WARNING,
    /** A mark, an exchange rate or the baseline of the day is missing. */
    UNKNOWN,
    BREACH;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
