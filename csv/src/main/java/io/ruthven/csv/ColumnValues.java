package io.ruthven.csv;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The first distinct values under one header, apart from those that the mapping lists. Letter case is no distinction. */
public final class ColumnValues {
    /** More values than this are no set of codes that a user would review. */
    private static final int MAX_VALUE_COUNT = 30;

    private static final int MAX_DESCRIBED_COUNT = 5;

    private record Occurrence(String value, long lineNumber) {}

    private final String header;
    private final List<String> listedValues;
    private final Map<String, Occurrence> occurrences = new LinkedHashMap<>();

    ColumnValues(String header, Collection<String> listedValues) {
        this.header = header;
        this.listedValues = listedValues.stream()
                .map(value -> value.toLowerCase(Locale.ROOT))
                .toList();
    }

    public String getHeader() {
        return header;
    }

    /** Includes the empty value, if a row has it. */
    public List<String> getValues() {
        return occurrences.values().stream().map(Occurrence::value).toList();
    }

    /** Returns whether the column may have values that {@link #getValues} omits. */
    public boolean isTruncated() {
        return occurrences.size() > MAX_VALUE_COUNT;
    }

    /** Returns whether the mapping limits the column to some values. */
    public boolean isRestricted() {
        return !listedValues.isEmpty();
    }

    /** Returns whether a row has a value whose meaning the user has not stated. */
    boolean hasUndeclaredValue() {
        return occurrences.size() > (!isRestricted() && occurrences.containsKey("") ? 1 : 0);
    }

    void addValue(RowBuffer row, int index) {
        if (!isTruncated()) {
            String value = row.getString(index);
            String key = value.toLowerCase(Locale.ROOT);
            if (!listedValues.contains(key)) {
                occurrences.putIfAbsent(key, new Occurrence(value, row.getLineNumber()));
            }
        }
    }

    public String describeValues() {
        return CsvField.quoteValue(header)
                + (isRestricted() ? ", not in the mapping: " : ": ")
                + occurrences.values().stream()
                        .limit(MAX_DESCRIBED_COUNT)
                        .map(first -> CsvField.quoteValue(first.value()) + " (line " + first.lineNumber() + ")")
                        .collect(Collectors.joining(", "))
                + (occurrences.size() > MAX_DESCRIBED_COUNT ? ", ..." : "");
    }
}
