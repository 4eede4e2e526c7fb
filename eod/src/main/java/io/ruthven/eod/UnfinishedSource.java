package io.ruthven.eod;

import java.time.LocalDate;
import java.util.Collection;
import java.util.stream.Collectors;

/** A source that may have unsent bookings of {@code tradeDate} and later dates. */
record UnfinishedSource(int source, LocalDate tradeDate) {
    static String describeSources(Collection<UnfinishedSource> sources) {
        return sources.stream()
                .map(unfinished -> "source " + unfinished.source + " for " + unfinished.tradeDate)
                .collect(Collectors.joining(", "));
    }
}
