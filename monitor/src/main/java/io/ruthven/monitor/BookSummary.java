package io.ruthven.monitor;

import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.limit.LimitStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The firm at one log position.
 *
 * @param marksTime null if the marks have none
 * @param missingInputs some of the marks and rates that were missing at the last check, which is at most a few seconds old
 */
public record BookSummary(
        long position,
        String marksVersion,
        @Nullable Instant marksTime,
        String currency,
        Figures firm,
        @Nullable String profitSinceEodUnavailable,
        List<String> missingInputs,
        Map<LimitStatus, Integer> limitCounts,
        List<String> accountFields,
        List<String> instrumentFields) {}
