package io.ruthven.csv;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The options {@code --column}, {@code --value} and {@code --ignore-column}. A key is any name of a {@link CsvColumn}.
 *
 * @param headers the file's header for a column
 * @param values the constant for a column that the file lacks
 * @param ignoredHeaders columns of the file that are neither read nor checked
 */
public record ColumnOverrides(Map<String, String> headers, Map<String, String> values, List<String> ignoredHeaders) {
    public static final ColumnOverrides NONE = new ColumnOverrides(Map.of(), Map.of(), List.of());

    Optional<Map.Entry<String, String>> findHeader(CsvColumn column) {
        return findEntry("--column", headers, column);
    }

    Optional<Map.Entry<String, String>> findValue(CsvColumn column) {
        return findEntry("--value", values, column);
    }

    boolean isIgnored(String header) {
        return containsName(ignoredHeaders, header);
    }

    /** Returns whether the user has said what {@code header} means, so that its usual meaning does not apply. */
    boolean isOverridden(String header) {
        return isIgnored(header) || containsName(headers.values(), header);
    }

    private static Optional<Map.Entry<String, String>> findEntry(
            String option, Map<String, String> entries, CsvColumn column) {
        return entries.entrySet().stream()
                .filter(entry -> containsName(column.names(), entry.getKey()))
                .reduce((first, second) -> {
                    throw new CsvException(
                            option + " " + first + " and " + option + " " + second + " name the same column");
                });
    }

    private static boolean containsName(Collection<String> names, String name) {
        return !names.isEmpty()
                && names.stream().map(CsvColumn::normalizeName).anyMatch(CsvColumn.normalizeName(name)::equals);
    }
}
