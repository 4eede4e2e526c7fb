package io.ruthven.fix;

import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.Result;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the cluster that the source has finished a date. One thread at a time uses it. */
final class DateFinisher {
    private static final Logger LOG = LoggerFactory.getLogger(DateFinisher.class);

    /** The time on a trade date after which the venue creates no report of that date. */
    record FinishTime(LocalTime time, ZoneId zone) {
        static FinishTime parse(String text) {
            String[] words = text.split(" +", -1);
            if (words.length != 2) {
                throw new IllegalArgumentException("expected a time and a zone, such as 17:30 America/New_York");
            }
            return new FinishTime(LocalTime.parse(words[0]), ZoneId.of(words[1]));
        }

        LocalDate getLastEndedDate(Instant instant) {
            LocalDateTime local = LocalDateTime.ofInstant(instant, zone);
            return local.toLocalDate().minusDays(local.toLocalTime().isBefore(time) ? 1 : 0);
        }
    }

    private final int source;
    private final FinishTime finishTime;
    private final GatewayStore store;
    private final Cluster cluster;
    private LocalDate finishedDate = LocalDate.EPOCH;
    private String lastWarning = "";

    DateFinisher(int source, FinishTime finishTime, GatewayStore store, Cluster cluster) {
        this.source = source;
        this.finishTime = finishTime;
        this.store = store;
        this.cluster = cluster;
    }

    /** Requires that each report which the venue created before {@code idleTime} is booked, or in the store. */
    void finishDates(Instant idleTime) {
        LocalDate date = finishTime.getLastEndedDate(idleTime);
        if (!date.isAfter(finishedDate)) {
            return;
        }
        String problem = "the store has a backlog, a gap or an unbooked report";
        if (store.isEmpty()) {
            Result result = Futures.awaitResult(cluster.submit(new FinishDate(source, date)));
            if (result.isSuccess()) {
                finishedDate = date;
                return;
            }
            problem = result.reason().getDescription();
        }
        String warning = "trade date " + date + " is not finished: " + problem;
        if (!warning.equals(lastWarning)) {
            LOG.warn("{}", warning);
            lastWarning = warning;
        }
    }
}
