package io.ruthven.cli.framework;

import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.CsvOptions.DateOrder;
import io.ruthven.csv.CsvOptions.DecimalSeparator;
import io.ruthven.csv.MappingRule;
import io.ruthven.csv.MappingRule.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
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

    @Option(names = "--select-rows", paramLabel = "HEADER=VALUE", description = "Read only the rows with such a value.")
    private List<String> selectedValues = new ArrayList<>();

    @Option(
            names = "--skip-rows",
            paramLabel = "HEADER=VALUE",
            description = "Skip the rows with this value, which may be empty.")
    private List<String> skippedValues = new ArrayList<>();

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "The zone of times without an offset.")
    private @Nullable String timeZone;

    @Option(
            names = "--date-zone",
            paramLabel = "ZONE",
            description = "The zone that gives a time its date (default: --time-zone).")
    private @Nullable String dateZone;

    @Option(names = "--header-line", paramLabel = "N", description = "Needed only if a title looks like data.")
    private @Nullable String headerLine;

    @Option(
            names = "--mapping",
            paramLabel = "FILE",
            description = "The rules for this kind of file; 'load inspect' drafts them.")
    private @Nullable Path mappingFile;

    @Spec(Spec.Target.SELF)
    private CommandSpec ownOptions;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public CsvOptions toCsvOptions() {
        ColumnMapping mapping = (mappingFile == null ? ColumnMapping.NONE : ColumnMapping.readFile(mappingFile))
                .withOverrides(listRules());
        return new CsvOptions(
                mapping.findSetting(Kind.DECIMAL_SEPARATOR)
                        .map(name -> DecimalSeparator.valueOf(name.toUpperCase(Locale.ROOT)))
                        .orElse(null),
                mapping.findSetting(Kind.DATE_ORDER)
                        .map(name -> DateOrder.valueOf(name.toUpperCase(Locale.ROOT)))
                        .orElse(null),
                mapping,
                exactIds,
                command.commandLine().getErr()::println);
    }

    /** Returns the shell command that drafts a mapping for {@code file}, with the current loader and these options. */
    public String formatDraftCommand(Path file) {
        List<String> words =
                new ArrayList<>(List.of("ruthven", "load", "inspect", file.toString(), "--kind", command.name()));
        for (OptionSpec option : ownOptions.options()) {
            if (option.arity().max() > 0) {
                option.originalStringValues().forEach(value -> words.addAll(List.of(option.longestName(), value)));
            }
        }
        words.addAll(List.of("--output", file.getFileName() + ".mapping" + (mappingFile == null ? "" : ".new")));
        return words.stream()
                .map(word -> word.matches("[-\\w./=:+]+") ? word : "'" + word.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" "));
    }

    private List<MappingRule> listRules() {
        List<MappingRule> rules = new ArrayList<>();
        addPairs(rules, "--column", headers, (name, header) -> new MappingRule(header, Kind.READ, "", name));
        addPairs(rules, "--value", values, (name, value) -> new MappingRule("", Kind.CONSTANT, value, name));
        addPairs(
                rules,
                "--select-rows",
                selectedValues,
                (header, value) -> new MappingRule(header, Kind.SELECT, value, ""));
        addPairs(rules, "--skip-rows", skippedValues, (header, value) -> new MappingRule(header, Kind.SKIP, value, ""));
        ignoredHeaders.forEach(header -> rules.add(new MappingRule(header, Kind.IGNORE, "", "")));
        addSetting(rules, Kind.TIME_ZONE, timeZone);
        addSetting(rules, Kind.DATE_ZONE, dateZone);
        addSetting(rules, Kind.HEADER_LINE, headerLine);
        addSetting(
                rules,
                Kind.DATE_ORDER,
                dateOrder == null ? null : dateOrder.name().toLowerCase(Locale.ROOT));
        addSetting(
                rules,
                Kind.DECIMAL_SEPARATOR,
                decimalSeparator == null ? null : decimalSeparator.name().toLowerCase(Locale.ROOT));
        return rules;
    }

    private static void addSetting(List<MappingRule> rules, Kind kind, @Nullable String value) {
        try {
            if (value != null) {
                rules.add(MappingRule.ofSetting(kind, value));
            }
        } catch (IllegalArgumentException e) {
            throw new UsageException("--" + kind.getLabel().replace('_', '-') + ": " + e.getMessage());
        }
    }

    private static void addPairs(
            List<MappingRule> rules,
            String optionName,
            List<String> pairs,
            BiFunction<String, String, MappingRule> factory) {
        for (String pair : pairs) {
            String[] nameAndValue = pair.split("=", 2);
            if (nameAndValue.length != 2 || nameAndValue[0].isEmpty()) {
                throw new UsageException(optionName + " '" + pair + "' lacks a column's name and '='");
            }
            rules.add(factory.apply(nameAndValue[0], nameAndValue[1]));
        }
    }
}
