package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import java.time.LocalDate;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Relates a cut to the rows of a price history, by the UTC date of its log time and its open trade dates. */
public record CutDates(LocalDate utcDate, NavigableSet<LocalDate> openDates) {
    /** A weekend with a holiday on each side. */
    private static final int MAX_DAYS_BETWEEN_TRADE_DATES = 5;

    public static CutDates of(Cut cut) {
        return of(cut.getHeader(), cut.decodeSources());
    }

    public static CutDates of(CutHeader header, List<SourceStatistics> sources) {
        return new CutDates(
                LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(header.timestampMicros())),
                sources.stream().map(SourceStatistics::tradeDate).collect(Collectors.toCollection(TreeSet::new)));
    }

    /**
     * Returns the last date whose prices a report may use, since a later price may follow a split that the cut lacks. The
     * UTC date has no close yet if the latest trade date is the previous one, as in an American evening.
     */
    public LocalDate findLastPriceDate() {
        if (openDates.isEmpty()) {
            return utcDate;
        }
        if (openDates.first().isAfter(utcDate)) {
            return openDates.first();
        }
        boolean precedesTrading = openDates.last().isBefore(utcDate)
                && !openDates.last().isBefore(utcDate.minusDays(MAX_DAYS_BETWEEN_TRADE_DATES));
        return precedesTrading ? utcDate.minusDays(1) : utcDate;
    }

    /** Returns the last date whose row a price file can have had at the time of the cut. */
    LocalDate findCurrentDate() {
        return openDates.isEmpty() || openDates.first().isBefore(utcDate) ? utcDate : openDates.first();
    }
}
