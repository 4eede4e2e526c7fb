package io.ruthven.cli.framework;

import io.ruthven.csv.ColumnOverrides;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.CsvOptions.DateOrder;
import io.ruthven.csv.CsvOptions.DecimalSeparator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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

    @Option(
            names = "--column",
            paramLabel = "NAME=HEADER",
            description = "Read the column NAME from the file's column HEADER.")
    private List<String> headers = new ArrayList<>();

    @Option(names = "--value", paramLabel = "NAME=VALUE", description = "A constant for a column that the file lacks.")
    private List<String> values = new ArrayList<>();

    @Option(names = "--ignore-column", paramLabel = "HEADER", description = "Neither read nor check this column.")
    private List<String> ignoredHeaders = new ArrayList<>();

    @Option(names = "--exact-ids", description = "ID columns hold IDs, even 7.0 or a number that is also a symbol.")
    private boolean exactIds;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public CsvOptions toCsvOptions() {
        ColumnOverrides overrides =
                new ColumnOverrides(parsePairs("--column", headers), parsePairs("--value", values), ignoredHeaders);
        return new CsvOptions(
                decimalSeparator,
                dateOrder,
                overrides,
                exactIds,
                command.commandLine().getErr()::println);
    }

    private static Map<String, String> parsePairs(String optionName, List<String> pairs) {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        for (String pair : pairs) {
            String[] nameAndValue = pair.split("=", 2);
            if (nameAndValue.length != 2) {
                throw new UsageException(optionName + " '" + pair + "' lacks '=' after the column's name");
            }
            if (valuesByName.put(nameAndValue[0], nameAndValue[1]) != null) {
                throw new UsageException(optionName + " names the column " + nameAndValue[0] + " twice");
            }
        }
        return valuesByName;
    }
}
