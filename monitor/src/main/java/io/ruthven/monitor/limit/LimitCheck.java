package io.ruthven.monitor.limit;

import io.ruthven.risk.valuation.RowSums;
import java.math.BigDecimal;
import java.util.Objects;

/** One limit and its status. A floating-point estimate decides unless it is too close to a level, so the status is exact. */
final class LimitCheck {
    /** Far above the relative error of the estimates. */
    private static final double TOLERANCE = 0x1p-40;

    final Limit limit;
    LimitStatus status = LimitStatus.OK;
    long sincePosition;

    private final Cell cell;
    private final Measure measure;
    private final double limitEstimate;
    private final double warningEstimate;

    LimitCheck(Limit limit, Cell cell) {
        this.limit = limit;
        this.cell = cell;
        measure = limit.measure();
        limitEstimate = limit.limit().doubleValue();
        warningEstimate = getWarningLevel().doubleValue();
    }

    LimitStatus computeStatus() {
        if (!isValueKnown()) {
            return LimitStatus.UNKNOWN;
        }
        double estimate = estimateValue();
        double error = TOLERANCE * estimateMagnitude();
        // Every comparison with NaN is false.
        if (estimate + error < warningEstimate) {
            return LimitStatus.OK;
        }
        if (estimate - error > limitEstimate) {
            return LimitStatus.BREACH;
        }
        if (estimate - error > warningEstimate && estimate + error < limitEstimate) {
            return LimitStatus.WARNING;
        }
        BigDecimal value = computeValue();
        if (value.compareTo(limit.limit()) > 0) {
            return LimitStatus.BREACH;
        }
        return value.compareTo(getWarningLevel()) > 0 ? LimitStatus.WARNING : LimitStatus.OK;
    }

    LimitReading takeReading() {
        return new LimitReading(limit, status, isValueKnown() ? computeValue() : null, sincePosition);
    }

    /** Returns about the value as a fraction of the limit, for sorting. */
    double estimateUtilization() {
        if (!isValueKnown()) {
            return 0;
        }
        double estimate = estimateValue();
        return (Double.isNaN(estimate) ? computeValue().doubleValue() : estimate)
                / Math.max(Double.MIN_NORMAL, limitEstimate);
    }

    private BigDecimal getWarningLevel() {
        return Objects.requireNonNullElse(limit.warning(), limit.limit());
    }

    private boolean isValueKnown() {
        return measure == Measure.QUANTITY
                || (cell.getTotals().isValued()
                        && (measure != Measure.DAILY_LOSS || cell.baseline.findTotal() != null));
    }

    private BigDecimal computeValue() {
        RowSums sums = cell.getTotals().getSums();
        return switch (measure) {
            case QUANTITY -> cell.getTotals().computeQuantity().abs();
            case GROSS_EXPOSURE -> sums.computeGrossExposure();
            case NET_EXPOSURE -> sums.computeNetExposure().abs();
            case DAILY_LOSS -> Objects.requireNonNull(cell.baseline.findTotal()).subtract(sums.computeProfit());
        };
    }

    private double estimateValue() {
        RowSums sums = cell.getTotals().getSums();
        double positive = sums.estimatePositiveExposure();
        double negative = sums.estimateNegativeExposure();
        return switch (measure) {
            case QUANTITY -> Double.NaN;
            case GROSS_EXPOSURE -> positive - negative;
            case NET_EXPOSURE -> Math.abs(positive + negative);
            case DAILY_LOSS -> cell.baseline.estimateTotal() - (positive + negative + sums.estimateCash());
        };
    }

    /** Returns a bound on the terms of {@link #estimateValue}, and so on a level that is close to it. */
    private double estimateMagnitude() {
        RowSums sums = cell.getTotals().getSums();
        double gross = sums.estimatePositiveExposure() - sums.estimateNegativeExposure();
        return measure == Measure.DAILY_LOSS
                ? gross + Math.abs(sums.estimateCash()) + Math.abs(cell.baseline.estimateTotal())
                : gross;
    }
}
