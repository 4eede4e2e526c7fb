package io.ruthven.eod;

import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceActivity;
import io.ruthven.protocol.command.SourceStatistics;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Finds the trade date that a source has reached, given that it sends its dates in order. */
final class SourceProgress {
    /** Longer than a failover or a gateway's reconnection. */
    static final Duration IDLE_INTERVAL = Duration.ofSeconds(3);

    private SourceProgress() {}

    /** Returns the date that each source with a fill in an open date is sending. */
    static Map<Integer, LocalDate> findCurrentDates(LedgerSummary summary, Collection<SourceActivity> activities) {
        Map<Integer, List<SourceStatistics>> totalsBySource =
                summary.sources().stream().collect(Collectors.groupingBy(SourceStatistics::source));
        Map<Integer, List<SourceActivity>> activitiesBySource = activities.stream()
                .filter(activity -> !activity.tradeDate().isBefore(summary.firstOpenDate()))
                .sorted(SourceActivity.ARRIVAL_ORDER.reversed())
                .collect(Collectors.groupingBy(SourceActivity::source));
        Map<Integer, LocalDate> dates = new HashMap<>();
        totalsBySource.forEach(
                (source, totals) -> findCurrentDate(totals, activitiesBySource.getOrDefault(source, List.of()))
                        .ifPresent(date -> dates.put(source, date)));
        return dates;
    }

    /**
     * Returns the date of the last activity, or an earlier date that the source was sending beside it. A duplicate of the later date
     * shows instead that a resend has passed the earlier one. {@code totals} ascend by date.
     */
    private static Optional<LocalDate> findCurrentDate(
            List<SourceStatistics> totals, List<SourceActivity> newestFirst) {
        // An administrator may book a cancel or correction for a source that is down, so only a fill starts a date.
        LocalDate lastStartedDate = totals.stream()
                .filter(total -> total.quantityTotal().signum() > 0)
                .map(SourceStatistics::tradeDate)
                .reduce(LocalDate.MIN, (earlier, later) -> later);
        List<SourceActivity> activities = newestFirst.stream()
                .filter(activity -> !activity.tradeDate().isAfter(lastStartedDate))
                .toList();
        return activities.stream()
                .findFirst()
                .map(last -> activities.stream()
                        .filter(activity -> last.timestampMicros() - activity.timestampMicros()
                                < TimeUnit.MICROSECONDS.convert(IDLE_INTERVAL))
                        .filter(activity -> wasSentBeside(activity, last, totals)
                                && !precedesLaterDatedDuplicate(activity, activities))
                        .map(SourceActivity::tradeDate)
                        .reduce(last.tradeDate(), BinaryOperator.minBy(LocalDate::compareTo)));
    }

    /** Returns whether the date of {@code last} began before {@code activity}, and has no more log positions after it than before. */
    private static boolean wasSentBeside(SourceActivity activity, SourceActivity last, List<SourceStatistics> totals) {
        long position = activity.isDuplicate() ? activity.position() + 1 : activity.position();
        return totals.stream()
                .filter(total -> total.tradeDate().equals(last.tradeDate()))
                .anyMatch(total -> position - total.firstPosition() >= Math.max(1, last.position() - position));
    }

    private static boolean precedesLaterDatedDuplicate(SourceActivity activity, List<SourceActivity> newestFirst) {
        return newestFirst.stream()
                .takeWhile(other -> !other.equals(activity))
                .anyMatch(other -> other.isDuplicate() && other.tradeDate().isAfter(activity.tradeDate()));
    }
}
