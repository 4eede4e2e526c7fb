package io.ruthven.monitor;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** Divides the time of the thread that owns the book. The monitor falls behind once that thread no longer waits. */
public final class PhaseTimer {
    public enum Phase {
        LOADING,
        WAITING,
        BOOKINGS,
        FETCHING_MARKS,
        PRICING,
        REVALUING,
        READS;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<Phase, Long> totalNsByPhase = new EnumMap<>(Phase.class);
    private Phase phase = Phase.LOADING;
    private long startNs = System.nanoTime();

    /** Returns the previous phase. */
    synchronized Phase enterPhase(Phase next) {
        Phase previous = phase;
        long nowNs = System.nanoTime();
        totalNsByPhase.merge(previous, nowNs - startNs, Long::sum);
        phase = next;
        startNs = nowNs;
        return previous;
    }

    /** Thread-safe. */
    public synchronized double getSeconds(Phase selected) {
        return (totalNsByPhase.getOrDefault(selected, 0L) + (selected == phase ? System.nanoTime() - startNs : 0))
                / 1e9;
    }
}
