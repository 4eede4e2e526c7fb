package io.ruthven.protocol.command;

import java.time.LocalDate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The last booking, or the last duplicate, that a source has sent for a trade date. {@code term} and {@code sequenceNumber}
 * are 0 for an applied booking, and order the duplicates that follow {@code position}.
 */
public record SourceActivity(
        int source, LocalDate tradeDate, long position, long timestampMicros, long term, long sequenceNumber) {
    /** One command may change several dates, of which the latest counts. */
    public static final Comparator<SourceActivity> ARRIVAL_ORDER = Comparator.comparingLong(SourceActivity::position)
            .thenComparingLong(SourceActivity::term)
            .thenComparingLong(SourceActivity::sequenceNumber)
            .thenComparing(SourceActivity::tradeDate);

    public static SourceActivity of(SourceStatistics totals) {
        return new SourceActivity(
                totals.source(), totals.tradeDate(), totals.lastPosition(), totals.lastTimestampMicros(), 0, 0);
    }

    public static SourceActivity of(Resend resend) {
        return new SourceActivity(
                resend.source(),
                resend.tradeDate(),
                resend.position(),
                resend.timestampMicros(),
                resend.term(),
                resend.sequenceNumber());
    }

    /** Leaves out frozen dates, which accept no booking. */
    public static List<SourceActivity> listActivities(LedgerSummary summary, Collection<Resend> resends) {
        return Stream.concat(
                        summary.sources().stream().map(SourceActivity::of),
                        resends.stream().map(SourceActivity::of))
                .filter(activity -> !activity.tradeDate.isBefore(summary.firstOpenDate()))
                .toList();
    }

    public static SortedMap<Integer, SourceActivity> selectLatestBySource(Collection<SourceActivity> activities) {
        SortedMap<Integer, SourceActivity> latestBySource = new TreeMap<>();
        activities.forEach(
                activity -> latestBySource.merge(activity.source, activity, BinaryOperator.maxBy(ARRIVAL_ORDER)));
        return latestBySource;
    }

    public boolean isDuplicate() {
        return sequenceNumber > 0;
    }
}
