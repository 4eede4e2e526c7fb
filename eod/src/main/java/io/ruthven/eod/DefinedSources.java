package io.ruthven.eod;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SummaryAppendix;
import io.ruthven.protocol.wire.Query;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The sources that state when they have finished a date, so that nothing is inferred from their bookings. */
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
     * @param inferred the same by the rule for undefined sources, which also applies outside a definition's dates
     * @param activeDates the dates with a booking or an end of day. Any other day of a weekend need not be finished
     */
    List<UnfinishedSource> listUnfinished(
            LedgerSummary summary, List<UnfinishedSource> inferred, Set<LocalDate> activeDates) {
        return Stream.concat(
                        inferred.stream()
                                .filter(unfinished ->
                                        sources.stream().noneMatch(source -> overrides(source, unfinished, summary))),
                        sources.stream()
                                .flatMap(source ->
                                        findUnfinished(source, summary.firstOpenDate(), activeDates).stream()))
                .sorted(Comparator.comparingInt(UnfinishedSource::source))
                .toList();
    }

    boolean isDefined(int source) {
        return sources.stream().anyMatch(defined -> defined.definition().source() == source);
    }

    private static boolean overrides(DefinedSource source, UnfinishedSource inferred, LedgerSummary summary) {
        DefineSource definition = source.definition();
        LocalDate lastDate = definition.lastDate();
        return definition.source() == inferred.source()
                && (source.hasFinished(inferred.tradeDate())
                        || !inferred.tradeDate().isBefore(definition.firstDate()))
                && summary.sources().stream()
                        .noneMatch(totals -> totals.source() == definition.source()
                                && lastDate != null
                                && totals.tradeDate().isAfter(lastDate)
                                && !source.hasFinished(totals.tradeDate()));
    }

    private static Optional<UnfinishedSource> findUnfinished(
            DefinedSource source, LocalDate firstOpenDate, Set<LocalDate> activeDates) {
        DefineSource definition = source.definition();
        LocalDate date = Collections.max(List.of(
                definition.firstDate(),
                firstOpenDate,
                source.finishedDate() == null
                        ? firstOpenDate
                        : source.finishedDate().plusDays(1)));
        while (WEEKEND.contains(date.getDayOfWeek()) && !activeDates.contains(date)) {
            date = date.plusDays(1);
        }
        return definition.lastDate() != null && date.isAfter(definition.lastDate())
                ? Optional.empty()
                : Optional.of(new UnfinishedSource(definition.source(), date));
    }
}
