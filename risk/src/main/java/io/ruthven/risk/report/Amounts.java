package io.ruthven.risk.report;

import io.ruthven.risk.valuation.RowSums;
import java.math.BigDecimal;

/** Exact amounts in the report's currency. Exposure sums quantity x mark x multiplier; gross ignores each row's sign. */
public record Amounts(BigDecimal profit, BigDecimal grossExposure, BigDecimal netExposure) {
    static final Amounts ZERO = new Amounts(BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ZERO);

    static Amounts ofSums(RowSums sums) {
        return new Amounts(sums.computeProfit(), sums.computeGrossExposure(), sums.computeNetExposure());
    }

    Amounts add(Amounts other) {
        return new Amounts(
                profit.add(other.profit), grossExposure.add(other.grossExposure), netExposure.add(other.netExposure));
    }
}
