package io.ruthven.protocol;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Converts the timestamps of commands, history records and cuts, which are microseconds since 1970 UTC. */
public final class EpochMicros {
    private EpochMicros() {}

    public static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }

    /** Truncates nanoseconds, and saturates beyond the range of a {@code long}. */
    /** Throws {@link IllegalArgumentException} unless {@code text} is ISO 8601 with an offset and a four-digit year. */
    public static OffsetDateTime parseTime(String text) {
        try {
            if (!text.startsWith("+") && !text.startsWith("-")) {
                return OffsetDateTime.parse(text);
            }
        } catch (DateTimeParseException e) {
            // Reported below, with an example.
        }
        throw new IllegalArgumentException(
                "'" + text + "' is not an ISO 8601 time with an offset, such as 2026-03-02T16:00:00-05:00");
    }

    public static long fromInstant(Instant time) {
        return TimeUnit.MICROSECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
    }
}
