package io.ruthven.eod;

import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.wire.IntakeStatus;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The last booking, or the last duplicate, that a source has sent for a trade date.
 *
 * @param sequenceNumber 0 for an applied booking; orders the duplicates that follow {@code position}
 */
record SourceActivity(int source, LocalDate tradeDate, long position, long sequenceNumber) {
    /** One command may change several dates, of which the latest counts. */
    static final Comparator<SourceActivity> ARRIVAL_ORDER = Comparator.comparingLong(SourceActivity::position)
            .thenComparingLong(SourceActivity::sequenceNumber)
            .thenComparing(SourceActivity::tradeDate);

    /** Leaves out frozen dates, which accept no booking. */
    static List<SourceActivity> listActivities(LedgerSummary summary, List<IntakeStatus> statuses) {
        return Stream.concat(
                        summary.sources().stream()
                                .map(totals -> new SourceActivity(
                                        totals.source(), totals.tradeDate(), totals.lastPosition(), 0)),
                        statuses.stream()
                                .flatMap(status -> status.resends().stream())
                                .map(resend -> new SourceActivity(
                                        resend.source(),
                                        resend.tradeDate(),
                                        resend.position(),
                                        resend.sequenceNumber())))
                .filter(activity -> !activity.tradeDate.isBefore(summary.firstOpenDate()))
                .toList();
    }

    static String describeSources(Collection<SourceActivity> activities) {
        return activities.stream()
                .map(activity -> "source " + activity.source + " for " + activity.tradeDate)
                .distinct()
                .collect(Collectors.joining(", "));
    }
}
