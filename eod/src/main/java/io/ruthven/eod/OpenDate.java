package io.ruthven.eod;

import io.ruthven.protocol.command.SourceStatistics;
import java.time.LocalDate;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A trade date and the control totals of its sources, of which there is at least one. */
record OpenDate(LocalDate tradeDate, List<SourceStatistics> sources) {
    /** Returns the dates that {@code dateFilter} accepts, in ascending order. */
    static List<OpenDate> groupSources(List<SourceStatistics> sources, Predicate<LocalDate> dateFilter) {
        return sources.stream()
                .filter(source -> dateFilter.test(source.tradeDate()))
                .collect(Collectors.groupingBy(SourceStatistics::tradeDate, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> new OpenDate(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the first position of a booking of {@code dates}. Without dates, the range to the last is empty. */
    static long findFirstPosition(List<OpenDate> dates) {
        return dates.stream().mapToLong(OpenDate::getFirstPosition).min().orElse(1);
    }

    static long findLastPosition(List<OpenDate> dates) {
        return dates.stream().mapToLong(OpenDate::getLastPosition).max().orElse(0);
    }

    long getFillCount() {
        return sources.stream().mapToLong(SourceStatistics::fillCount).sum();
    }

    long getFirstPosition() {
        return sources.stream().mapToLong(SourceStatistics::firstPosition).min().orElseThrow();
    }

    long getLastPosition() {
        return sources.stream().mapToLong(SourceStatistics::lastPosition).max().orElseThrow();
    }
}
