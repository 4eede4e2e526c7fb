package io.ruthven.cli.risk;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;

/**
 * A list of fills and a market, valued by full revaluation without any code of the product. It counts in the units
 * before all splits, in which a split changes nothing. Days and instruments are indexes from 0.
 */
final class NaiveBook {
    static final int DAY_COUNT = 18;
    static final int WINDOW = 10;
    static final List<String> CURRENCIES = List.of("USD", "EUR", "JPY", "EUR");
    static final List<Integer> MULTIPLIERS = List.of(1, 10, 100, 1);

    /** {@code quantity} and {@code price} are in the units of {@code day}. */
    record Fill(int day, int accountId, int instrument, int quantity, BigDecimal price) {}

    record Split(int exDay, int instrument, int numerator, int denominator) {}

    final List<Fill> fills = new ArrayList<>();
    final List<Split> splits = new ArrayList<>();
    final BigDecimal[][] basePrices = new BigDecimal[DAY_COUNT][CURRENCIES.size()];
    private final List<Map<String, BigDecimal>> ratesByDay = new ArrayList<>();

    NaiveBook(Random random) {
        for (int day = 0; day < DAY_COUNT; day++) {
            drawPrices(day, random);
            ratesByDay.add(Map.of(
                    "USD",
                    BigDecimal.ONE,
                    "EUR",
                    BigDecimal.valueOf(random.nextInt(10_500, 11_000), 4),
                    "JPY",
                    BigDecimal.valueOf(random.nextInt(6400, 6800), 6)));
        }
    }

    void drawPrices(int day, Random random) {
        Arrays.setAll(basePrices[day], instrument -> BigDecimal.valueOf(random.nextInt(9700, 10_300), 2));
    }

    BigDecimal getRate(int day, String currency) {
        return ratesByDay.get(day).get(currency);
    }

    /** Returns the price of {@code day} in the units of {@code unitsDay}. */
    BigDecimal getPrice(int day, int instrument, int unitsDay) {
        return basePrices[day][instrument].divide(countUnits(instrument, unitsDay));
    }

    /** Values the selected fills in USD at the prices and rates of {@code day}. */
    BigDecimal computeProfit(Predicate<Fill> filter, int day) {
        BigDecimal profit = BigDecimal.ZERO;
        for (Fill fill : fills.stream().filter(filter).toList()) {
            profit = profit.add(computeValue(fill, day)
                    .subtract(computeCost(fill))
                    .multiply(getRate(day, CURRENCIES.get(fill.instrument))));
        }
        return profit;
    }

    /** Returns the profits of the scenarios that end with {@code day}, worst first. */
    double[] computeScenarios(Predicate<Fill> filter, int day) {
        double[] profits = new double[WINDOW];
        for (int scenario = 0; scenario < WINDOW; scenario++) {
            int end = day - scenario;
            profits[scenario] = -computeProfit(filter, day).doubleValue();
            for (Fill fill : fills.stream().filter(filter).toList()) {
                String currency = CURRENCIES.get(fill.instrument);
                double growth = basePrices[end][fill.instrument].doubleValue()
                        / basePrices[end - 1][fill.instrument].doubleValue();
                double rate = getRate(day, currency).doubleValue()
                        * getRate(end, currency).doubleValue()
                        / getRate(end - 1, currency).doubleValue();
                profits[scenario] += (computeValue(fill, day).doubleValue() * growth
                                - computeCost(fill).doubleValue())
                        * rate;
            }
        }
        Arrays.sort(profits);
        return profits;
    }

    private BigDecimal computeValue(Fill fill, int day) {
        return getPrice(day, fill.instrument, fill.day).multiply(getSize(fill));
    }

    private static BigDecimal computeCost(Fill fill) {
        return fill.price.multiply(getSize(fill));
    }

    private static BigDecimal getSize(Fill fill) {
        return BigDecimal.valueOf((long) fill.quantity * MULTIPLIERS.get(fill.instrument));
    }

    private BigDecimal countUnits(int instrument, int day) {
        return splits.stream()
                .filter(split -> split.instrument == instrument && split.exDay <= day)
                .map(split -> BigDecimal.valueOf(split.numerator).divide(BigDecimal.valueOf(split.denominator)))
                .reduce(BigDecimal.ONE, BigDecimal::multiply);
    }
}
