package io.ruthven.protocol;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Converts the timestamps of commands, history records and cuts, which are microseconds since 1970 UTC. */
public final class EpochMicros {
    private EpochMicros() {}

    public static Instant toInstant(long epochMicros) {
        return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
    }

    /** Truncates nanoseconds, and saturates beyond the range of a {@code long}. */
    public static long fromInstant(Instant time) {
        return TimeUnit.MICROSECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano()));
    }
}
