package io.ruthven.monitor.book;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The exact figures of some rows, as a risk report defines them. The amounts are null if a row lacks a mark or an exchange rate.
 *
 * @param profitSinceEod also null without a baseline, and for rows that are selected by instrument
 */
public record Figures(
        long rowCount,
        long unvaluedRowCount,
        @Nullable BigDecimal profit,
        @Nullable BigDecimal profitSinceEod,
        @Nullable BigDecimal grossExposure,
        @Nullable BigDecimal netExposure) {}
