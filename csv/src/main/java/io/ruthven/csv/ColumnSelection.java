package io.ruthven.csv;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns a file's columns to the columns that a reader asks for, and records which remain. */
final class ColumnSelection {
    /**
     * Where a column's values come from.
     *
     * @param name the column's name that was matched, which decides whether it holds IDs or names
     * @param constant the value of every row, if {@code index} is absent and the user stated one
     */
    record Source(int index, String name, @Nullable String constant, List<Integer> synonymIndexes) {
        Source(int index, String name) {
            this(index, name, null, List.of());
        }
    }

    /** Three digits after the separator may be thousands, so their zeros are significant. */
    private static final Pattern TRAILING_ZEROS = Pattern.compile("(?![.,]\\d{3}$)(?:[.,]0+|([.,]\\d{0,30}[1-9])0+)$");

    private final SourceFile file;
    private final ColumnScanner scanner;
    private final Header header;
    private final ColumnOverrides overrides;
    private final BitSet readIndexes = new BitSet();
    private final BitSet numericIndexes = new BitSet();
    private final BitSet genericIndexes = new BitSet();
    private final Set<String> usedOverrides = new HashSet<>();

    ColumnSelection(SourceFile file, Header header, ColumnScanner scanner) {
        this.scanner = scanner;
        this.file = file;
        this.header = header;
        this.overrides = header.overrides();
    }

    Source selectColumn(CsvColumn column) {
        Source source = overrides
                .findHeader(column)
                .map(entry -> findMappedSource(column, entry.getKey()))
                .orElseGet(() -> findSource(column));
        Map.Entry<String, String> constant = overrides.findValue(column).orElse(null);
        if (constant != null) {
            if (source.index() != Header.ABSENT) {
                throw createError("--value " + constant + " conflicts with the column " + quoteName(source.index())
                        + "; to replace that column, add --ignore-column " + quoteName(source.index()));
            }
            usedOverrides.add(constant.getKey());
            return new Source(Header.ABSENT, constant.getKey(), constant.getValue(), List.of());
        }
        if (source.index() != Header.ABSENT) {
            selectIndex(source.index(), column.type());
        }
        return source;
    }

    void selectIndex(int index, CsvColumn.Type type) {
        readIndexes.set(index);
        if (type != CsvColumn.Type.TEXT) {
            numericIndexes.set(index);
        }
    }

    int[] getNumericIndexes() {
        return numericIndexes.stream().toArray();
    }

    /** Returns the columns that are not read, except those that the user has asked to ignore. */
    IntStream getIgnoredIndexes() {
        return IntStream.range(0, header.names().size())
                .filter(index -> !readIndexes.get(index)
                        && !overrides.isIgnored(header.names().get(index)));
    }

    /** Returns the names in {@code --column} and {@code --value} that belong to no selected column. */
    List<String> listUnusedOverrides() {
        return Stream.concat(overrides.headers().keySet().stream(), overrides.values().keySet().stream())
                .filter(name -> !usedOverrides.contains(name))
                .toList();
    }

    CsvException createError(String problem) {
        return new CsvException(file + ", line " + header.lineNumber() + ": " + problem);
    }

    private Source findMappedSource(CsvColumn column, String name) {
        int index = header.findIndex(column);
        if (index == Header.ABSENT) {
            throw header.createMissingColumnsError(file, List.of(column));
        }
        checkUnique(index, header.names(), column.type());
        usedOverrides.add(name);
        return new Source(index, name);
    }

    private Source findSource(CsvColumn column) {
        int[] indexes = header.findIndexes(column.names())
                .filter(index -> !genericIndexes.get(index))
                .toArray();
        if (indexes.length == 0) {
            indexes = header.findIndexes(column.genericNames())
                    .filter(index -> column.keywords().contains(readFirstValue(index)))
                    .limit(1)
                    .toArray();
            if (indexes.length == 0) {
                return new Source(Header.ABSENT, column.names().get(0));
            }
            genericIndexes.set(indexes[0]);
        }
        checkUnique(indexes[0], header.normalizedNames(), column.type());
        return new Source(
                indexes[0],
                header.names().get(indexes[0]),
                null,
                IntStream.of(indexes).skip(1).boxed().toList());
    }

    private String readFirstValue(int index) {
        try (RowReader rows = header.openDataRows(file, FileSegment.WHOLE_FILE)) {
            return rows.nextRow() ? CsvColumn.normalizeName(rows.getRow().getString(index)) : "";
        }
    }

    /** Headers that differ in punctuation, such as _price and Price, are accepted if their values agree. */
    private void checkUnique(int index, List<String> names, CsvColumn.Type type) {
        UnaryOperator<String> normalizer = value -> type == CsvColumn.Type.TEXT
                ? value
                : TRAILING_ZEROS.matcher(value).replaceFirst("$1");
        for (int other = index + 1; other < names.size(); other++) {
            if (names.get(other).equals(names.get(index))
                    && (header.names()
                                    .get(other)
                                    .equalsIgnoreCase(header.names().get(index))
                            || !scanner.hasEqualValues(index, other, normalizer))) {
                throw createError(
                        "columns " + (index + 1) + " and " + (other + 1) + " are both named " + quoteName(index));
            }
        }
    }

    private String quoteName(int index) {
        return CsvField.quoteValue(header.names().get(index));
    }
}
