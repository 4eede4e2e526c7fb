package io.ruthven.shard;

import io.ruthven.runtime.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.StringJoiner;

/** When one cut passed each phase on this server, counted from the arrival of its marker. */
final class CutPhases {
    private final Clock clock;
    private final long markerNs;
    private final long markerEpochMicros;
    private final StringJoiner text = new StringJoiner(" ");

    CutPhases(Clock clock) {
        this.clock = clock;
        markerNs = clock.getMonotonicNs();
        markerEpochMicros = clock.getEpochMicros();
    }

    void recordPhase(String name) {
        text.add(String.format(Locale.ROOT, "%s_ms=%.1f", name, (clock.getMonotonicNs() - markerNs) / 1e6));
    }

    void recordCount(String name, long count) {
        text.add(name + "=" + count);
    }

    @Override
    public String toString() {
        return "marker_received=" + Instant.EPOCH.plus(markerEpochMicros, ChronoUnit.MICROS) + " " + text;
    }
}
