package io.ruthven.cli.risk;

import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.scenario.MarketDataFiles;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code risk var} and {@code risk watch} share; a picocli mixin. */
final class RiskOptions {
    @Option(
            names = "--prices",
            required = true,
            paramLabel = "FILE",
            description = "Price history in CSV or Parquet: date, then one column per symbol.")
    private Path pricesFile;

    @Option(
            names = "--window",
            paramLabel = "N",
            description = "The number of daily scenarios (default: ${DEFAULT-VALUE}).")
    private int window = MarketDataFiles.DEFAULT_WINDOW;

    @Option(names = "--confidence", paramLabel = "C", description = "Of value at risk (default: ${DEFAULT-VALUE}).")
    private BigDecimal confidence = RiskSettings.DEFAULT.confidence();

    @Option(
            names = "--es-confidence",
            paramLabel = "C",
            description = "Of expected shortfall (default: ${DEFAULT-VALUE}).")
    private BigDecimal shortfallConfidence = RiskSettings.DEFAULT.shortfallConfidence();

    @Option(
            names = "--model",
            paramLabel = "FILE",
            description =
                    "Columns: symbol or instrument_id; price_change (relative or absolute), proxy (the column to use), split_adjusted (yes or no).")
    private @Nullable Path modelFile;

    @Option(
            names = "--scenario-profits",
            paramLabel = "FILE",
            description =
                    "From your own pricer: date, then per symbol the profit of one contract in that day's scenario.")
    private @Nullable Path scenarioProfitsFile;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description =
                    "Of the report (default: the book's only one, else the only target of the exchange rates, else USD).")
    private @Nullable String currency;

    @Option(
            names = "--constant-rate",
            paramLabel = "CODE",
            split = ",",
            description =
                    "Hold this currency's exchange rate constant, instead of moving it by a column such as EURUSD.")
    private List<String> constantRateCurrencies = new ArrayList<>();

    @Option(
            names = "--contributors",
            paramLabel = "N",
            description = "Largest contributors to list (default: ${DEFAULT-VALUE}).")
    private int contributorCount = RiskSettings.DEFAULT.contributorCount();

    @Option(
            names = "--adjusted-through",
            paramLabel = "none|last-row|DATE",
            description =
                    "The last ex-date for which --prices is adjusted. Needed if a split affects a held instrument's scenarios.")
    private @Nullable String adjustedThrough;

    @Mixin
    private CsvFormatOptions formatOptions;

    MarketDataFiles toMarketDataFiles() {
        try {
            return new MarketDataFiles(
                    pricesFile,
                    modelFile,
                    scenarioProfitsFile,
                    window,
                    formatOptions.toCsvOptions(),
                    parseAdjustedThrough());
        } catch (IllegalArgumentException e) {
            throw new UsageException(e);
        }
    }

    RiskSettings toSettings() {
        try {
            return new RiskSettings(
                    confidence,
                    shortfallConfidence,
                    currency == null ? null : Currencies.normalizeCode(currency),
                    constantRateCurrencies.stream()
                            .map(Currencies::normalizeCode)
                            .collect(Collectors.toSet()),
                    contributorCount);
        } catch (IllegalArgumentException e) {
            throw new UsageException(e);
        }
    }

    private @Nullable LocalDate parseAdjustedThrough() {
        if (adjustedThrough == null) {
            return null;
        }
        try {
            return switch (adjustedThrough.toLowerCase(Locale.ROOT)) {
                case "none" -> MarketDataFiles.UNADJUSTED;
                case "last-row" -> MarketDataFiles.LAST_ROW;
                default -> LocalDate.parse(adjustedThrough);
            };
        } catch (DateTimeParseException e) {
            throw new UsageException(
                    "--adjusted-through '" + adjustedThrough + "' is invalid; expected none, last-row or YYYY-MM-DD");
        }
    }
}
