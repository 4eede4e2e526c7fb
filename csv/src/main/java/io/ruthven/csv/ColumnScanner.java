package io.ruthven.csv;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Answers questions about whole columns with a separate pass over the file. All segments share one. Thread-safe. */
final class ColumnScanner {

    private record Question(int columnIndex, Predicate<String> predicate) {}

    private final SourceFile file;
    private final Header header;
    private final RowFilter filter;
    private final Map<Question, Double> shares = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> trailingSeparatorsByFieldCount = new ConcurrentHashMap<>();
    private final Map<List<Integer>, Boolean> equalityByColumnPair = new ConcurrentHashMap<>();
    private final Map<Predicate<List<String>>, Boolean> matchesByPredicate = new ConcurrentHashMap<>();
    private volatile long truncatedLineNumber = -1;
    private final Map<Integer, Boolean> singleShortRowsByFieldCount = new ConcurrentHashMap<>();

    ColumnScanner(SourceFile file, Header header, RowFilter filter) {
        this.filter = filter;
        this.file = file;
        this.header = header;
    }

    /** Returns the format that the columns' unambiguous values imply, if there is exactly one. */
    <T> Optional<T> inferFormat(int[] columnIndexes, Function<String, Optional<T>> findImpliedFormat) {
        Set<T> formats = new HashSet<>();
        try (RowReader scan = openRows()) {
            while (formats.size() < 2 && nextRow(scan)) {
                for (int index : columnIndexes) {
                    findImpliedFormat.apply(scan.getRow().getString(index)).ifPresent(formats::add);
                }
            }
        }
        return formats.size() == 1 ? formats.stream().findFirst() : Optional.empty();
    }

    double computeShare(int columnIndex, Predicate<String> predicate) {
        return shares.computeIfAbsent(new Question(columnIndex, predicate), question -> {
            long valueCount = 0;
            long matchCount = 0;
            try (RowReader scan = openRows()) {
                while (nextRow(scan)) {
                    String value = scan.getRow().getString(columnIndex);
                    if (!value.isEmpty()) {
                        valueCount++;
                        matchCount += predicate.test(value) ? 1 : 0;
                    }
                }
            }
            return (double) matchCount / Math.max(1, valueCount);
        });
    }

    boolean hasRow(List<CsvField> fields, Predicate<List<String>> predicate) {
        Boolean known = matchesByPredicate.get(predicate);
        return known != null
                ? known
                : matchesByPredicate.computeIfAbsent(predicate, unused -> {
                    try (RowReader scan = openRows()) {
                        while (nextRow(scan)) {
                            if (!RowStructure.startsWithTotalLabel(scan.getRow())
                                    && predicate.test(fields.stream()
                                            .map(field -> field.getTranslatedText(scan.getRow()))
                                            .toList())) {
                                return true;
                            }
                        }
                    }
                    return false;
                });
    }

    /** Returns whether every row has at least {@code fieldCount} fields, and one of them has no split number. */
    boolean hasTrailingSeparators(int fieldCount, Predicate<RowBuffer> mayHaveSplitNumber) {
        return trailingSeparatorsByFieldCount.computeIfAbsent(fieldCount, key -> {
            boolean hasUnambiguousRow = false;
            try (RowReader scan = openRows()) {
                while (nextRow(scan)) {
                    if (scan.getRow().getWrittenWidth() < fieldCount) {
                        return false;
                    }
                    hasUnambiguousRow = hasUnambiguousRow || !mayHaveSplitNumber.test(scan.getRow());
                }
            }
            return hasUnambiguousRow;
        });
    }

    /** Returns the line of the last row if it has no line end and fewer fields than every other row, else 0. */
    long findTruncatedLine() {
        if (truncatedLineNumber < 0) {
            truncatedLineNumber = file.hasFinalLineEnd() ? 0 : findNarrowestLastLine();
        }
        return truncatedLineNumber;
    }

    /** Returns whether exactly one row has fewer than {@code fieldCount} fields, apart from totals. */
    boolean hasOneShortRow(int fieldCount) {
        return singleShortRowsByFieldCount.computeIfAbsent(fieldCount, key -> {
            int shortRowCount = 0;
            boolean hasFullRow = fieldCount == header.names().size();
            try (RowReader scan = openRows()) {
                while (shortRowCount < 2 && nextRow(scan)) {
                    if (scan.getRow().getWrittenWidth() >= fieldCount) {
                        hasFullRow = true;
                    } else if (!RowStructure.startsWithTotalLabel(scan.getRow())) {
                        shortRowCount++;
                    }
                }
            }
            return shortRowCount == 1 && hasFullRow;
        });
    }

    /** Returns whether two columns have the same value in every row, as {@code normalizer} spells it. */
    boolean hasEqualValues(int firstIndex, int secondIndex, UnaryOperator<String> normalizer) {
        return equalityByColumnPair.computeIfAbsent(List.of(firstIndex, secondIndex), key -> {
            try (RowReader scan = openRows()) {
                while (nextRow(scan)) {
                    RowBuffer row = scan.getRow();
                    if (!normalizer
                            .apply(row.getString(firstIndex))
                            .equals(normalizer.apply(row.getString(secondIndex)))) {
                        return false;
                    }
                }
            }
            return true;
        });
    }

    private long findNarrowestLastLine() {
        int minWidth = Integer.MAX_VALUE;
        long lineNumber = 0;
        try (RowReader scan = openRows()) {
            while (scan.nextRow()) {
                RowBuffer row = scan.getRow();
                lineNumber = row.getWrittenWidth() < minWidth ? row.getLineNumber() : 0;
                minWidth = Math.min(minWidth, row.getWrittenWidth());
            }
        }
        return lineNumber;
    }

    private RowReader openRows() {
        return header.openDataRows(file, FileSegment.WHOLE_FILE);
    }

    private boolean nextRow(RowReader scan) {
        while (scan.nextRow()) {
            if (!filter.isSkipped(scan.getRow()) && filter.isSelected(scan.getRow())) {
                return true;
            }
        }
        return false;
    }
}
