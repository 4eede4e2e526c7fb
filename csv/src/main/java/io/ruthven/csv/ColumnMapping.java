package io.ruthven.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.csv.MappingRule.Kind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the user states about a file's columns and rows. A mapping file is CSV with one {@link MappingRule} per row. */
public record ColumnMapping(List<MappingRule> rules) {
    public static final ColumnMapping NONE = new ColumnMapping(List.of());

    private static final int MAX_RULE_COUNT = 10_000;
    private static final List<CsvColumn> FILE_COLUMNS = Stream.of("header", "rule", "value", "meaning")
            .map(CsvColumn::ofText)
            .toList();
    private static final Map<String, Kind> KINDS_BY_NAME = Stream.of(Kind.values())
            .collect(Collectors.toMap(kind -> CsvColumn.normalizeName(kind.name()), kind -> kind));

    public static ColumnMapping readFile(Path file) {
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, FILE_COLUMNS)) {
            List<CsvField> fields = FILE_COLUMNS.stream().map(input::getField).toList();
            List<MappingRule> rules = new ArrayList<>();
            while (input.nextRow()) {
                if (rules.size() == MAX_RULE_COUNT) {
                    throw input.createError("the mapping exceeds the limit of " + MAX_RULE_COUNT + " rules");
                }
                try {
                    rules.add(new MappingRule(
                            CsvOutput.unescapeFormula(fields.get(0).getRawText()),
                            fields.get(1).getChoice(KINDS_BY_NAME),
                            CsvOutput.unescapeFormula(fields.get(2).getRawText()),
                            fields.get(3).getRawText()));
                } catch (IllegalArgumentException e) {
                    throw fields.get(1).createError(e);
                }
            }
            return new ColumnMapping(rules);
        }
    }

    /** Closes {@code output}. */
    public void writeRules(OutputStream output) throws IOException {
        try (CsvWriter writer = CsvOutput.openWriter(output)) {
            writer.writeRecord(
                    FILE_COLUMNS.stream().map(column -> column.names().get(0)).toList());
            for (MappingRule rule : rules) {
                writer.writeRecord(
                        CsvOutput.escapeFormula(rule.header()),
                        rule.kind().getLabel(),
                        CsvOutput.escapeFormula(rule.value()),
                        rule.meaning());
            }
        }
    }

    /** Returns these rules and {@code overrides}. Each override replaces the rules that it contradicts. */
    public ColumnMapping withOverrides(List<MappingRule> overrides) {
        return new ColumnMapping(Stream.concat(
                        rules.stream().filter(rule -> overrides.stream().noneMatch(other -> replaces(other, rule))),
                        overrides.stream())
                .toList());
    }

    /** Returns the value of the last rule of {@code kind}. */
    public Optional<String> findSetting(Kind kind) {
        return listRules(kind).stream().map(MappingRule::value).reduce((first, last) -> last);
    }

    public List<String> listAttributeNames() {
        return listRules(Kind.ATTRIBUTE).stream().map(MappingRule::meaning).toList();
    }

    List<MappingRule> listRules(Kind kind) {
        return rules.stream().filter(rule -> rule.kind() == kind).toList();
    }

    Optional<MappingRule> findHeader(CsvColumn column) {
        return findSupplier(column, false);
    }

    Optional<MappingRule> findConstant(CsvColumn column) {
        return findSupplier(column, true);
    }

    /** Returns the meanings of the words of {@code column}, by word in lower case. */
    Map<String, String> getTranslations(CsvColumn column) {
        Map<String, String> meanings = new HashMap<>();
        for (MappingRule rule : rules) {
            if (rule.isTranslation() && rule.suppliesColumn(column.names())) {
                String previous = meanings.put(rule.value().toLowerCase(Locale.ROOT), rule.meaning());
                if (previous != null && !previous.equalsIgnoreCase(rule.meaning())) {
                    throw new CsvException("the mapping gives " + CsvField.quoteValue(rule.value()) + " two meanings, '"
                            + previous + "' and '" + rule.meaning() + "'");
                }
            }
        }
        return meanings;
    }

    boolean hasRule(Kind kind, String header) {
        return rules.stream().anyMatch(rule -> rule.kind() == kind && rule.matchesHeader(header));
    }

    /** Returns whether the user has said what {@code header} means, so that its usual meaning does not apply. */
    boolean isOverridden(String header) {
        return !header.isEmpty()
                && Stream.of(Kind.IGNORE, Kind.READ, Kind.SIDE, Kind.ACTION).anyMatch(kind -> hasRule(kind, header));
    }

    private Optional<MappingRule> findSupplier(CsvColumn column, boolean isConstant) {
        return rules.stream()
                .filter(rule -> (rule.kind() == Kind.CONSTANT) == isConstant && rule.suppliesColumn(column.names()))
                .reduce((first, second) -> {
                    if (!first.formatOption().equals(second.formatOption())) {
                        throw new CsvException(
                                first.formatOption() + " and " + second.formatOption() + " name the same column");
                    }
                    return first;
                });
    }

    private static boolean replaces(MappingRule override, MappingRule rule) {
        return switch (override.kind()) {
            case READ, CONSTANT ->
                (!rule.isTranslation() && rule.meaning().equalsIgnoreCase(override.meaning()))
                        || (override.kind() == Kind.READ && isDeclaration(rule, override.header()));
            case IGNORE -> isDeclaration(rule, override.header());
            default -> false;
        };
    }

    private static boolean isDeclaration(MappingRule rule, String header) {
        return (rule.kind() == Kind.ALLOW || rule.kind() == Kind.IGNORE) && rule.matchesHeader(header);
    }
}
