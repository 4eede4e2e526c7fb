package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvOptions;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of {@link MarketData}.
 *
 * @param prices columns {@code date} and one per symbol
 * @param model columns {@code symbol}, {@code price_change} and {@code proxy}
 * @param scenarioProfits like {@code prices}, with the profit of one unit of quantity in the scenario of that date
 * @param window the number of scenarios
 * @param adjustedThrough the last ex-date for which the vendor has adjusted earlier prices, or null if it is not stated
 */
public record MarketDataFiles(
        Path prices,
        @Nullable Path model,
        @Nullable Path scenarioProfits,
        int window,
        CsvOptions options,
        @Nullable LocalDate adjustedThrough) {
    /** As {@code adjustedThrough}: every price is in the units of its own date. */
    public static final LocalDate UNADJUSTED = LocalDate.MIN;
    /** As {@code adjustedThrough}: the date of the last row of {@code prices}. */
    public static final LocalDate LAST_ROW = LocalDate.MAX;

    public static final int DEFAULT_WINDOW = 250;
    private static final int MAX_WINDOW = 100_000;

    public MarketDataFiles {
        if (window < 1 || window > MAX_WINDOW) {
            throw new IllegalArgumentException("window must be from 1 to " + MAX_WINDOW + ", not " + window);
        }
    }

    public MarketDataFiles(
            Path prices, @Nullable Path model, @Nullable Path scenarioProfits, int window, CsvOptions options) {
        this(prices, model, scenarioProfits, window, options, null);
    }

    public static MarketDataFiles ofPrices(Path prices) {
        return new MarketDataFiles(prices, null, null, DEFAULT_WINDOW, CsvOptions.DEFAULT);
    }

    /** Returns the files that are present, by the name of their role. */
    public Map<String, Path> listFiles() {
        Map<String, Path> files = new LinkedHashMap<>();
        files.put("prices", prices);
        if (model != null) {
            files.put("model", model);
        }
        if (scenarioProfits != null) {
            files.put("scenario_profits", scenarioProfits);
        }
        return files;
    }
}
