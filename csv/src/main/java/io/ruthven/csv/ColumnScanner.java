package io.ruthven.csv;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers questions about whole columns with a separate pass over the file. All segments share one. Thread-safe. */
final class ColumnScanner {
    private static final int MAX_COUNTED_WORDS = 3;

    private record Question(int columnIndex, Predicate<String> predicate) {}

    private final SourceFile file;
    private final Header header;
    private final Map<Question, Double> shares = new ConcurrentHashMap<>();
    private final Map<Question, Boolean> matches = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> trailingSeparatorsByFieldCount = new ConcurrentHashMap<>();
    private final Map<List<Integer>, Boolean> equalityByColumnPair = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> wordCountsByColumn = new ConcurrentHashMap<>();
    private final Map<Function<List<String>, ?>, Set<Object>> keysByFunction = new ConcurrentHashMap<>();
    private volatile long truncatedLineNumber = -1;
    private volatile @Nullable Boolean hasOneShortRow;

    ColumnScanner(SourceFile file, Header header) {
        this.file = file;
        this.header = header;
    }

    /** Returns the format that the columns' unambiguous values imply, if there is exactly one. */
    <T> Optional<T> inferFormat(int[] columnIndexes, Function<String, Optional<T>> findImpliedFormat) {
        Set<T> formats = new HashSet<>();
        try (RowReader scan = openRows()) {
            while (formats.size() < 2 && scan.nextRow()) {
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
                while (scan.nextRow()) {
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

    boolean hasValue(int columnIndex, Predicate<String> predicate) {
        return matches.computeIfAbsent(new Question(columnIndex, predicate), question -> {
            try (RowReader scan = openRows()) {
                while (scan.nextRow()) {
                    String value = scan.getRow().getString(columnIndex);
                    if (!value.isEmpty()
                            && predicate.test(value)
                            && !RowStructure.startsWithTotalLabel(scan.getRow())) {
                        return true;
                    }
                }
            }
            return false;
        });
    }

    Set<Object> collectKeys(List<CsvField> fields, Function<List<String>, Optional<Object>> keyFunction) {
        return keysByFunction.computeIfAbsent(keyFunction, unused -> {
            Set<Object> keys = new HashSet<>();
            try (RowReader scan = openRows()) {
                while (scan.nextRow()) {
                    if (!RowStructure.startsWithTotalLabel(scan.getRow())) {
                        keyFunction
                                .apply(fields.stream()
                                        .map(field -> field.getRawText(scan.getRow()))
                                        .toList())
                                .ifPresent(keys::add);
                    }
                }
            }
            return keys;
        });
    }

    int countDistinctWords(int columnIndex) {
        return wordCountsByColumn.computeIfAbsent(columnIndex, key -> {
            Set<String> words = new HashSet<>();
            try (RowReader scan = openRows()) {
                while (words.size() < MAX_COUNTED_WORDS && scan.nextRow()) {
                    String value = scan.getRow().getString(columnIndex);
                    if (!value.isEmpty() && value.codePoints().allMatch(Character::isLetter)) {
                        words.add(value.toLowerCase(Locale.ROOT));
                    } else if (!RowStructure.startsWithTotalLabel(scan.getRow())) {
                        return 0;
                    }
                }
            }
            return words.size();
        });
    }

    /** Returns whether every row has at least {@code fieldCount} fields, and one of them has no split number. */
    boolean hasTrailingSeparators(int fieldCount, Predicate<RowBuffer> mayHaveSplitNumber) {
        return trailingSeparatorsByFieldCount.computeIfAbsent(fieldCount, key -> {
            boolean hasUnambiguousRow = false;
            try (RowReader scan = openRows()) {
                while (scan.nextRow()) {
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

    /** Returns whether exactly one row has fewer fields than the header, apart from totals. */
    boolean hasOneShortRow() {
        if (hasOneShortRow == null) {
            int shortRowCount = 0;
            try (RowReader scan = openRows()) {
                while (shortRowCount < 2 && scan.nextRow()) {
                    RowBuffer row = scan.getRow();
                    if (row.getWrittenWidth() < header.names().size() && !RowStructure.startsWithTotalLabel(row)) {
                        shortRowCount++;
                    }
                }
            }
            hasOneShortRow = shortRowCount == 1;
        }
        return hasOneShortRow;
    }

    /** Returns whether two columns have the same value in every row, as {@code normalizer} spells it. */
    boolean hasEqualValues(int firstIndex, int secondIndex, UnaryOperator<String> normalizer) {
        return equalityByColumnPair.computeIfAbsent(List.of(firstIndex, secondIndex), key -> {
            try (RowReader scan = openRows()) {
                while (scan.nextRow()) {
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
}
