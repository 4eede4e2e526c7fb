package io.ruthven.cli.framework;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Reports a growing count at most once a second, so work that takes under a second prints nothing. Thread-safe. */
public final class Progress {
    private static final long REPORT_INTERVAL_NS = 1_000_000_000L;

    private final String unit;
    private final Consumer<String> printer;
    private final LongSupplier nanoClock;
    private final long startNs;
    private long lastReportNs;

    Progress(String unit, Consumer<String> printer, LongSupplier nanoClock) {
        this.unit = unit;
        this.printer = printer;
        this.nanoClock = nanoClock;
        this.startNs = nanoClock.getAsLong();
        this.lastReportNs = startNs;
    }

    /** Reports the total so far. Reads the clock, so call it per batch rather than per row. */
    public synchronized void reportCount(long count) {
        long nowNs = nanoClock.getAsLong();
        if (nowNs - lastReportNs >= REPORT_INTERVAL_NS) {
            lastReportNs = nowNs;
            printer.accept(
                    String.format(Locale.ROOT, "%,d %s (%,.0f/s)", count, unit, count * 1e9 / (nowNs - startNs)));
        }
    }
}
