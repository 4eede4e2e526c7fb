package io.ruthven.eod;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceActivity;
import io.ruthven.protocol.command.SummaryAppendix;
import io.ruthven.protocol.wire.Query;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The operator's statement of which sources exist, and of what shows that each has finished a date. */
public record DefinedSources(List<DefinedSource> sources) {
    private static final Set<DayOfWeek> WEEKEND = Set.of(DayOfWeek.SATURDAY, DayOfWeek.SUNDAY);

    public static CompletableFuture<DefinedSources> fetchSources(RuthvenClient client) {
        return client.query(Query.Table.SUMMARY)
                .thenApply(answer -> new DefinedSources(
                        SummaryAppendix.decodeAnswer(answer.value()).definedSources()));
    }

    /**
     * Returns the first unfinished date of each source.
     *
     * @param activeDates the dates with a booking or an end of day. Any other day of a weekend need not be finished
     */
    List<UnfinishedSource> listUnfinished(
            LedgerSummary summary, Collection<SourceActivity> activities, Set<LocalDate> activeDates) {
        Map<Integer, LocalDate> currentDates = SourceProgress.findCurrentDates(summary, activities);
        return sources.stream()
                .flatMap(source -> findUnfinished(source, summary, currentDates, activeDates).stream())
                .toList();
    }

    boolean isDefined(int source) {
        return sources.stream().anyMatch(defined -> defined.definition().source() == source);
    }

    private static Optional<UnfinishedSource> findUnfinished(
            DefinedSource source,
            LedgerSummary summary,
            Map<Integer, LocalDate> currentDates,
            Set<LocalDate> activeDates) {
        DefineSource definition = source.definition();
        // A booking outside the definition's dates extends them.
        NavigableSet<LocalDate> dates = new TreeSet<>(Set.of(definition.firstDate()));
        summary.sources().stream()
                .filter(totals -> totals.source() == definition.source())
                .forEach(totals -> dates.add(totals.tradeDate()));
        LocalDate date = Collections.max(List.of(
                dates.first(),
                summary.firstOpenDate(),
                source.finishedDate() == null
                        ? LocalDate.MIN
                        : source.finishedDate().plusDays(1),
                definition.isInDateOrder()
                        ? currentDates.getOrDefault(definition.source(), LocalDate.MIN)
                        : LocalDate.MIN));
        while (WEEKEND.contains(date.getDayOfWeek()) && !activeDates.contains(date)) {
            date = date.plusDays(1);
        }
        return definition.lastDate() != null && date.isAfter(definition.lastDate()) && date.isAfter(dates.last())
                ? Optional.empty()
                : Optional.of(new UnfinishedSource(definition.source(), date));
    }
}
