package io.ruthven.monitor;

import io.ruthven.csv.CsvOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@link Monitor}.
 *
 * @param limitsFile null for no limits
 * @param currency null to choose it from the book, as a risk report does
 * @param maxLag beyond it the monitor is lagging, or disconnected if no replica has answered
 * @param maxMarksAge beyond it the live marks are stale
 */
public record MonitorSettings(
        @Nullable Path limitsFile,
        CsvOptions csvOptions,
        boolean allowsUnknownKeys,
        @Nullable String currency,
        Duration maxLag,
        Duration maxMarksAge) {}
