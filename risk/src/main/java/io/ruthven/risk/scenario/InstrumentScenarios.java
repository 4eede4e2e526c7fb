package io.ruthven.risk.scenario;

import java.util.Arrays;

/**
 * The profit of one unit of quantity in scenario s, in the instrument's currency, is {@code factor * changes[s]}. The
 * array does not depend on the mark, so reports share it and must not modify it.
 *
 * @param proxy the symbol whose history was used instead of the instrument's own, or an empty string
 */
public record InstrumentScenarios(Method method, String proxy, double factor, Series changes) {
    public record Series(double[] values, double largestMagnitude) {
        Series(double[] values) {
            this(values, Arrays.stream(values).map(Math::abs).max().orElse(0));
        }
    }

    public enum Method {
        RELATIVE,
        ABSOLUTE,
        /** Profits from the desk's own pricer. */
        SUPPLIED
    }

    public boolean isDefault() {
        return method == Method.RELATIVE && proxy.isEmpty();
    }
}
