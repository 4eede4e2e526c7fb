package io.ruthven.risk.report;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a report.
 *
 * @param currency null selects the book's only currency, else the only target of its exchange rates, else USD
 * @param constantRateCurrencies the currencies whose exchange rate no scenario moves
 * @param contributorCount how many of the largest contributors to list for each desk and the firm
 * @param conditions those of a {@link io.ruthven.protocol.cut.RowSelection}; the report covers only its rows
 * @param groupNames the {@link io.ruthven.protocol.cut.Dimension}s whose values form the groups; none for no groups
 */
public record RiskSettings(
        BigDecimal confidence,
        BigDecimal shortfallConfidence,
        @Nullable String currency,
        Set<String> constantRateCurrencies,
        int contributorCount,
        List<String> conditions,
        List<String> groupNames) {
    public static final RiskSettings DEFAULT =
            new RiskSettings(new BigDecimal("0.99"), new BigDecimal("0.975"), null, Set.of(), 10);

    private static final int MAX_CONFIDENCE_DECIMALS = 18;
    private static final int MAX_CONTRIBUTOR_COUNT = 1000;

    public RiskSettings {
        checkConfidence("confidence", confidence);
        checkConfidence("es-confidence", shortfallConfidence);
        if (contributorCount < 1 || contributorCount > MAX_CONTRIBUTOR_COUNT) {
            throw new IllegalArgumentException(
                    "contributors must be from 1 to " + MAX_CONTRIBUTOR_COUNT + ", not " + contributorCount);
        }
    }

    /** Creates the settings of a report on all rows, without groups. */
    public RiskSettings(
            BigDecimal confidence,
            BigDecimal shortfallConfidence,
            @Nullable String currency,
            Set<String> constantRateCurrencies,
            int contributorCount) {
        this(confidence, shortfallConfidence, currency, constantRateCurrencies, contributorCount, List.of(), List.of());
    }

    public RiskSettings withSelection(List<String> newConditions, List<String> newGroupNames) {
        return new RiskSettings(
                confidence,
                shortfallConfidence,
                currency,
                constantRateCurrencies,
                contributorCount,
                List.copyOf(newConditions),
                List.copyOf(newGroupNames));
    }

    private static void checkConfidence(String name, BigDecimal value) {
        if (value.signum() <= 0 || value.compareTo(BigDecimal.ONE) >= 0 || value.scale() > MAX_CONFIDENCE_DECIMALS) {
            throw new IllegalArgumentException(name + " must be above 0 and below 1, with at most "
                    + MAX_CONFIDENCE_DECIMALS + " decimals, not " + value);
        }
    }
}
