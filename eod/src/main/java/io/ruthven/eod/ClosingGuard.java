package io.ruthven.eod;

import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceActivity;
import io.ruthven.protocol.wire.IntakeStatus;
import java.time.LocalDate;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which of the dates before an end of day may close. Closing refuses a source's backlog, and silence does not
 * tell a gateway that is down from one without trades, nor from none at all. So a date closes only on statements: the operator has named the
 * sources, and each has finished the date in the way that its definition states.
 */
final class ClosingGuard {

    private static final int MAX_INTERVAL_COUNT = 20;

    /** More than the trade dates of a month. */
    private static final int MAX_DEFERRED_DATE_COUNT = 25;

    /** Limits the identities of the deferred dates, of up to 7 bytes each, to a tenth of the heap. */
    private static final int HEAP_BYTES_PER_DEFERRED_ID = 70;

    private final JobContext context;
    private final EndOfDayRequest request;
    private final LocalDate tradeDate;

    /** Accumulates, because a replica that stops takes its duplicates with it. */
    private final Set<SourceActivity> observedActivities = new HashSet<>();

    private List<UnfinishedSource> unfinishedSources = List.of();

    /** The sources that neither a definition nor the request names. */
    private List<Integer> undefinedSources = List.of();

    private LocalDate firstActiveDate;
    private DefinedSources definedSources = new DefinedSources(List.of());
    private long minHeapBytes = Long.MAX_VALUE;

    ClosingGuard(JobContext context, EndOfDayRequest request) {
        this.context = context;
        this.request = request;
        this.tradeDate = request.tradeDate();
        this.firstActiveDate = tradeDate;
    }

    /**
     * Waits until the earlier dates have received neither a booking nor a duplicate for {@link SourceProgress#IDLE_INTERVAL}, because a
     * source may send new fills beside its backlog. Returns the summary at that time; at the timeout, only with {@link
     * Option#CONFIRM}.
     */
    Optional<LedgerSummary> waitUntilIdle() {
        for (int intervalCount = 0; ; intervalCount++) {
            // Before the summary, which then has every booking that precedes a source's statement.
            definedSources = context.awaiter().await(DefinedSources.fetchSources(context.client()));
            LedgerSummary summary = context.readSummary();
            List<IntakeStatus> statuses =
                    context.awaiter().await(context.client().listIntakeStatuses());
            minHeapBytes =
                    statuses.stream().mapToLong(IntakeStatus::maxHeapBytes).reduce(minHeapBytes, Math::min);
            List<SourceActivity> activities = SourceActivity.listActivities(
                    summary,
                    statuses.stream()
                            .flatMap(status -> status.resends().stream())
                            .toList());
            List<SourceActivity> activeSources = activities.stream()
                    .filter(activity ->
                            activity.tradeDate().isBefore(tradeDate) && !observedActivities.contains(activity))
                    .toList();
            observedActivities.addAll(activities);
            undefinedSources = listUndefinedSources(summary, statuses);
            firstActiveDate = listActiveDates(summary).stream()
                    .filter(date -> !date.isBefore(summary.firstOpenDate()))
                    .findFirst()
                    .orElse(tradeDate);
            if (activeSources.isEmpty() || (request.hasOption(Option.CONFIRM) && intervalCount == MAX_INTERVAL_COUNT)) {
                unfinishedSources = findUnfinishedSources(summary);
                return Optional.of(summary);
            }
            if (intervalCount == MAX_INTERVAL_COUNT) {
                unfinishedSources = activeSources.stream()
                        .map(activity -> new UnfinishedSource(activity.source(), activity.tradeDate()))
                        .distinct()
                        .toList();
                context.onWarning()
                        .accept(
                                "the dates before " + tradeDate + " stay open, because bookings still arrive from "
                                        + UnfinishedSource.describeSources(unfinishedSources)
                                        + "; run eod again when they have ended, with --restate to include them in the cut, or pass --confirm to refuse the rest");
                return Optional.empty();
            }
            context.sleeper().accept(SourceProgress.IDLE_INTERVAL);
        }
    }

    /**
     * Returns the latest date that may become the first open one, given the {@code summary} of {@link #waitUntilIdle}.
     * The cluster requires that it has an end of day.
     */
    Optional<LocalDate> selectFirstOpenDate(LedgerSummary summary) {
        if (request.hasOption(Option.CONFIRM)) {
            return Optional.of(tradeDate);
        }
        Optional<LocalDate> firstUnfinishedDate = lacksDefinitions()
                ? Optional.of(summary.firstOpenDate()).filter(tradeDate::isAfter)
                : unfinishedSources.stream().map(UnfinishedSource::tradeDate).min(LocalDate::compareTo);
        return firstUnfinishedDate.isEmpty()
                ? Optional.of(tradeDate)
                : firstUnfinishedDate.map(listEndedDates(summary)::floor);
    }

    /** Returns whether at most one open date before the trade date was not already left open by an earlier end of day. */
    boolean followsPreviousEndOfDay() {
        LedgerSummary summary = context.readSummary();
        LocalDate previousDate = listEndedDates(summary).lower(tradeDate);
        return previousDate != null
                && OpenDate.groupSources(
                                        summary.sources(),
                                        date -> !date.isBefore(previousDate) && date.isBefore(tradeDate))
                                .size()
                        <= 1;
    }

    /** Returns each source that may have more bookings of an earlier date, as of the last wait. */
    List<UnfinishedSource> getUnfinishedSources() {
        return unfinishedSources;
    }

    /** Tells the operator what {@link #selectFirstOpenDate} has decided about the unfinished sources, if there are any. */
    void reportUnfinishedSources() {
        if (unfinishedSources.isEmpty() && (!lacksDefinitions() || request.hasOption(Option.CONFIRM))) {
            return;
        }
        String cause = "nothing rules out a backlog of " + describeSources();
        context.onWarning()
                .accept(
                        request.hasOption(Option.CONFIRM)
                                ? "--confirm closes the dates before " + tradeDate + ", although " + cause
                                        + "; book any backlog with 'load fills --rebook-closed-dates'"
                                : "dates before " + tradeDate + " stay open, because " + cause
                                        + "; a later eod closes them once these have finished. " + describeRemedy());
    }

    /** Throws {@link EndOfDayException} if the earlier dates that are still open in {@code summary} endanger the heap. */
    void checkDeferredDates(LedgerSummary summary) {
        List<OpenDate> dates = OpenDate.groupSources(summary.sources(), tradeDate::isAfter);
        long bookingCount = dates.stream().mapToLong(OpenDate::getFillCount).sum();
        if (dates.size() > MAX_DEFERRED_DATE_COUNT
                || bookingCount > minHeapBytes / HEAP_BYTES_PER_DEFERRED_ID
                || (!dates.isEmpty() && context.isAtResourceLimit())) {
            throw new EndOfDayException(
                    "the extract is complete, but the cluster cannot free the memory and disk space of " + dates.size()
                            + " earlier dates with "
                            + bookingCount + " bookings, which stay open for "
                            + describeSources() + ". " + describeRemedy());
        }
    }

    /** Without any statement, a source that has never booked leaves the same log as one that does not exist. */
    private boolean lacksDefinitions() {
        return !undefinedSources.isEmpty()
                || (definedSources.sources().isEmpty()
                        && request.finishedSources().isEmpty());
    }

    private String describeSources() {
        return unfinishedSources.isEmpty()
                ? "a source that has not booked yet"
                : UnfinishedSource.describeSources(unfinishedSources);
    }

    private String describeRemedy() {
        String sources = joinSources(unfinishedSources.stream().map(UnfinishedSource::source));
        if (!lacksDefinitions()) {
            return "If these sources have no backlog, run 'ruthven source finish --source " + sources + " --trade-date "
                    + tradeDate.minusDays(1) + "' and then eod again, or pass --finished-sources " + sources;
        }
        return "Define each source once, also one that has not booked yet, and run eod again: 'ruthven source define --source "
                + (undefinedSources.isEmpty() ? "S" : joinSources(undefinedSources.stream()))
                + " --from-date " + Collections.min(List.of(firstActiveDate, tradeDate))
                + " --in-date-order'. Omit --in-date-order for a source that can send a date ahead of its backlog, and run 'ruthven source finish' for it daily. "
                + (sources.isEmpty() ? "--confirm" : "--finished-sources " + sources)
                + " states for one run that no backlog exists";
    }

    private static String joinSources(Stream<Integer> sources) {
        return sources.distinct().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** The back office books interactively, so it has no backlog. */
    private List<Integer> listUndefinedSources(LedgerSummary summary, List<IntakeStatus> statuses) {
        Set<Integer> knownSources = new TreeSet<>(request.finishedSources());
        statuses.forEach(status -> knownSources.addAll(status.knownSources()));
        summary.sources().forEach(totals -> knownSources.add(totals.source()));
        // A credential often has spare sources, so only a gateway that has used none of them counts, under its first.
        knownSources.addAll(statuses.stream()
                .flatMap(status -> status.gatewaySources().stream())
                .filter(sources -> sources.stream()
                        .noneMatch(source -> knownSources.contains(source) || definedSources.isDefined(source)))
                .map(sources -> sources.nextSetBit(0))
                .toList());
        return knownSources.stream()
                .filter(source -> source != FillId.BACK_OFFICE_SOURCE
                        && !definedSources.isDefined(source)
                        && !request.finishedSources().contains(source))
                .toList();
    }

    private List<UnfinishedSource> findUnfinishedSources(LedgerSummary summary) {
        return Stream.concat(
                        undefinedSources.stream().map(source -> new UnfinishedSource(source, firstActiveDate)),
                        definedSources.listUnfinished(summary, observedActivities, listActiveDates(summary)).stream())
                .filter(unfinished -> unfinished.tradeDate().isBefore(tradeDate)
                        && !request.finishedSources().contains(unfinished.source()))
                .sorted(Comparator.comparingInt(UnfinishedSource::source))
                .toList();
    }

    /** Returns the dates with a booking or an end of day. */
    private static NavigableSet<LocalDate> listActiveDates(LedgerSummary summary) {
        NavigableSet<LocalDate> dates = listEndedDates(summary);
        summary.sources().forEach(totals -> dates.add(totals.tradeDate()));
        return dates;
    }

    private static NavigableSet<LocalDate> listEndedDates(LedgerSummary summary) {
        return summary.endOfDayCuts().stream()
                .map(cut -> Objects.requireNonNull(cut.endOfDay()).tradeDate())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
