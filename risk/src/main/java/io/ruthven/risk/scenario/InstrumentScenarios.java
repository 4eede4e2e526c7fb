package io.ruthven.risk.scenario;

import java.util.Arrays;

/**
 * The profit of one unit of quantity in scenario s, in the instrument's currency, is {@code factor * changes[s]}. The
 * array does not depend on the mark, so reports share it and must not modify it.
 *
 * @param proxy the symbol whose history was used instead of the instrument's own, or an empty string
 */
public record InstrumentScenarios(Method method, String proxy, double factor, Series changes) {
    public record Series(double[] values, double magnitudeBound) {
        Series(double[] values) {
            this(values, Arrays.stream(values).map(Math::abs).max().orElse(0));
        }

        /** Returns these changes converted at each scenario's exchange rate, relative to today's rate. */
        public Series applyRateReturns(Series rateReturns) {
            double[] converted = new double[values.length];
            double[] returns = rateReturns.values;
            for (int s = 0; s < converted.length; s++) {
                converted[s] = values[s] * (1 + returns[s]);
            }
            return new Series(converted, magnitudeBound * (1 + rateReturns.magnitudeBound));
        }
    }

    public enum Method {
        RELATIVE,
        ABSOLUTE,
        /** Profits from the desk's own pricer. */
        SUPPLIED
    }
}
