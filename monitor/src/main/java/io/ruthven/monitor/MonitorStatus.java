package io.ruthven.monitor;

import org.jspecify.annotations.Nullable;

/**
 * How current the monitor is, and its figures of the firm.
 *
 * @param detail the cause of a state other than {@link MonitorState#LIVE}
 * @param lagMs an upper bound on the age of {@code book}
 * @param limitsError why the current limits file was refused, while the earlier limits stay in force
 * @param book null while there are no figures
 */
public record MonitorStatus(
        MonitorState state,
        @Nullable String detail,
        long lagMs,
        @Nullable String limitsError,
        @Nullable BookSummary book) {}
