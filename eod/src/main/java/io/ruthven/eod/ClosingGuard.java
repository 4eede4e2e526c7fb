package io.ruthven.eod;

import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceActivity;
import io.ruthven.protocol.wire.IntakeStatus;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Decides which of the dates before an end of day may close. Closing refuses a source's backlog, and silence does not
 * tell a gateway that is down from one without trades. So a source has finished a date only if it or the operator says so or, unless it is
 * defined, if the last booking that it sent has a later date.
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
    private DefinedSources definedSources = new DefinedSources(List.of());
    private long minHeapBytes = Long.MAX_VALUE;

    ClosingGuard(JobContext context, EndOfDayRequest request) {
        this.context = context;
        this.request = request;
        this.tradeDate = request.tradeDate();
    }

    /**
     * Waits until the earlier dates have received neither a booking nor a duplicate for {@link UnfinishedSource#IDLE_INTERVAL}, because a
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
            if (activeSources.isEmpty() || (request.hasOption(Option.CONFIRM) && intervalCount == MAX_INTERVAL_COUNT)) {
                unfinishedSources = findUnfinishedSources(summary, statuses);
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
            context.sleeper().accept(UnfinishedSource.IDLE_INTERVAL);
        }
    }

    /**
     * Returns the latest date that may become the first open one, given the {@code summary} of {@link #waitUntilIdle}.
     * The cluster requires that it has an end of day.
     */
    Optional<LocalDate> selectFirstOpenDate(LedgerSummary summary) {
        if (unfinishedSources.isEmpty() || request.hasOption(Option.CONFIRM)) {
            return Optional.of(tradeDate);
        }
        return unfinishedSources.stream()
                .map(UnfinishedSource::tradeDate)
                .min(LocalDate::compareTo)
                .map(listEndedDates(summary)::floor);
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
        if (unfinishedSources.isEmpty()) {
            return;
        }
        String cause = "nothing rules out a backlog of " + UnfinishedSource.describeSources(unfinishedSources);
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
                            + UnfinishedSource.describeSources(unfinishedSources) + ". " + describeRemedy());
        }
    }

    private String describeRemedy() {
        if (unfinishedSources.stream().allMatch(unfinished -> definedSources.isDefined(unfinished.source()))) {
            return "If these sources have no backlog, run 'source finish' for each, and then eod again";
        }
        return "If these sources have no backlog, run eod again, and for as long as they are silent, with --finished-sources "
                + unfinishedSources.stream()
                        .map(unfinished -> Integer.toString(unfinished.source()))
                        .distinct()
                        .collect(Collectors.joining(","));
    }

    /** The back office books interactively, so it has no backlog. */
    private List<UnfinishedSource> findUnfinishedSources(LedgerSummary summary, List<IntakeStatus> statuses) {
        Set<Integer> knownSources = new HashSet<>(request.finishedSources());
        statuses.forEach(status -> knownSources.addAll(status.knownSources()));
        summary.sources().forEach(totals -> knownSources.add(totals.source()));
        // A credential often has spare sources, so only a gateway that has used none of them counts, under its first.
        knownSources.addAll(statuses.stream()
                .flatMap(status -> status.gatewaySources().stream())
                .filter(sources -> sources.stream()
                        .noneMatch(source -> knownSources.contains(source) || definedSources.isDefined(source)))
                .map(sources -> sources.nextSetBit(0))
                .toList());
        Set<LocalDate> activeDates = new HashSet<>(listEndedDates(summary));
        summary.sources().forEach(totals -> activeDates.add(totals.tradeDate()));
        return definedSources
                .listUnfinished(
                        summary, UnfinishedSource.listSources(summary, observedActivities, knownSources), activeDates)
                .stream()
                .filter(unfinished -> unfinished.tradeDate().isBefore(tradeDate)
                        && unfinished.source() != FillId.BACK_OFFICE_SOURCE
                        && !request.finishedSources().contains(unfinished.source()))
                .toList();
    }

    private static NavigableSet<LocalDate> listEndedDates(LedgerSummary summary) {
        return summary.endOfDayCuts().stream()
                .map(cut -> Objects.requireNonNull(cut.endOfDay()).tradeDate())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
