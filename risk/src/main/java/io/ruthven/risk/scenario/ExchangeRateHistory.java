package io.ruthven.risk.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Daily returns of exchange rates, from price columns such as EURUSD, their inverses, or two of them against USD. */
final class ExchangeRateHistory {
    private static final String CROSS_CURRENCY = "USD";
    private static final List<String> PAIR_FORMATS =
            List.of("%s%s", "%s/%s", "%s.%s", "%s-%s", "%s_%s", "%s%s=X", "%s%s Curncy");
    private static final Map<String, String> MAJOR_UNITS =
            Map.of("GBX", "GBP", "ZAC", "ZAR", "ILA", "ILS", "USX", "USD");

    private ExchangeRateHistory() {}

    /** A minor unit, such as GBp or GBX, moves exactly as its major unit does. */
    static String toMajorUnit(String currency) {
        String code = currency.toUpperCase(Locale.ROOT);
        return MAJOR_UNITS.getOrDefault(code, code);
    }

    /** Returns the relative change of the value of {@code from} in {@code to}, or throws {@link MissingDataException}. */
    static double[] computeReturns(DateTable prices, ScenarioDates dates, String from, String to) {
        double[] direct = findReturns(prices, dates, from, to);
        if (direct != null) {
            return direct;
        }
        double[] first = findReturns(prices, dates, from, CROSS_CURRENCY);
        double[] second = findReturns(prices, dates, CROSS_CURRENCY, to);
        if (first == null || second == null) {
            throw prices.createError("no column " + from + to + " or " + to + from + " for the exchange rate of " + from
                    + "; add one, or pass --constant-rate " + from);
        }
        for (int s = 0; s < first.length; s++) {
            first[s] += second[s] + first[s] * second[s];
        }
        return first;
    }

    private static double @Nullable [] findReturns(DateTable prices, ScenarioDates dates, String from, String to) {
        for (String format : PAIR_FORMATS) {
            OptionalInt column = prices.findColumn(format.formatted(from, to), Set.of());
            if (column.isPresent()) {
                return readReturns(prices, column.getAsInt(), dates);
            }
            OptionalInt inverse = prices.findColumn(format.formatted(to, from), Set.of());
            if (inverse.isPresent()) {
                return Arrays.stream(readReturns(prices, inverse.getAsInt(), dates))
                        .map(change -> -change / (1 + change))
                        .toArray();
            }
        }
        return null;
    }

    private static double[] readReturns(DateTable prices, int columnIndex, ScenarioDates dates) {
        return prices.computeReturns(
                dates,
                prices.getValues(columnIndex, dates.startDates()),
                prices.getValues(columnIndex, dates.endDates()));
    }
}
