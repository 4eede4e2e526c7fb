package io.ruthven.monitor;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the baseline of the day's profit as a risk report does. One thread at a time calls it. */
public interface BaselineSource {
    /**
     * The profits at the last end of day.
     *
     * @param profitFinder gives an account's profit at the last end of day, or null if that is unknown. It is thread-safe
     *     until the next {@link #fetchBaseline}. Null if there is no baseline
     * @param unavailableReason why some or all profits are unknown
     */
    record Baseline(
            @Nullable Function<Account, @Nullable BigDecimal> profitFinder,
            @Nullable String unavailableReason) {}

    /** Returns the baseline of all slices at the position of {@code cut}, of which it reads no row. Blocks. */
    Baseline fetchBaseline(Cut cut, String currency);
}
