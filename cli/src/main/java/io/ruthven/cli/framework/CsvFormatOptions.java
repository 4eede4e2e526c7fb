package io.ruthven.cli.framework;

import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.CsvOptions.DateOrder;
import io.ruthven.csv.CsvOptions.DecimalSeparator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that reads CSV; a picocli mixin. Errors about ambiguous values name them. */
public final class CsvFormatOptions {
    @Option(
            names = "--decimal-separator",
            paramLabel = "point|comma",
            description = "Needed only if every number is ambiguous, as 1,234 is.")
    private @Nullable DecimalSeparator decimalSeparator;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description = "Needed only if every date is ambiguous, as 01/02/2024 is.")
    private @Nullable DateOrder dateOrder;

    public CsvOptions toCsvOptions() {
        return new CsvOptions(decimalSeparator, dateOrder);
    }
}
