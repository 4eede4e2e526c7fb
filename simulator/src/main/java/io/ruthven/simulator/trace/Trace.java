package io.ruthven.simulator.trace;

import io.ruthven.simulator.platform.Scheduler;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The record of one simulation. {@code -Dsimulator.trace=true} prints its events and the product's log. */
public final class Trace {
    static final boolean IS_PRINTED = Boolean.getBoolean("simulator.trace");

    /** The trace to which the product's static loggers write. Set only while traces are printed. */
    static final ThreadLocal<Trace> CURRENT = new ThreadLocal<>();

    private final Scheduler scheduler;
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private long fingerprint;

    public Trace(Scheduler scheduler) {
        this.scheduler = scheduler;
        if (IS_PRINTED) {
            CURRENT.set(this);
        }
    }

    /** Counts one occurrence of a {@link Counter} or a fault. */
    public void countEvent(Enum<?> event) {
        counts.merge(event.name(), 1L, Long::sum);
        fingerprint = (fingerprint * 31 + event.name().hashCode()) * 31 + scheduler.getNowNs();
    }

    public SortedMap<String, Long> getCounts() {
        return counts;
    }

    /** Returns a hash of the order and time of all counted events, which differs if two runs diverge. */
    public long getFingerprint() {
        return fingerprint;
    }

    public void printEvent(Supplier<String> description) {
        if (IS_PRINTED) {
            System.out.printf(
                    Locale.ROOT,
                    "%10.3f ms %-10s %s%n",
                    scheduler.getNowNs() / 1e6,
                    scheduler.getCurrentHost(),
                    description.get());
        }
    }
}
