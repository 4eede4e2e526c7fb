package io.ruthven.csv;

import io.ruthven.csv.MappingRule.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    record Source(
            int index,
            String name,
            @Nullable String constant,
            List<Integer> synonymIndexes,
            Map<String, String> translations) {
        Source(int index, String name) {
            this(index, name, null, List.of(), Map.of());
        }
    }

    /** A data frame writes its row numbers first, without a header. */
    private static final Set<String> ROW_NUMBER_HEADERS = Set.of("", "Unnamed: 0");

    private static final Predicate<String> IS_ROW_NUMBER =
            Pattern.compile("\\d+").asMatchPredicate();

    /** Three digits after the separator may be thousands, so their zeros are significant. */
    private static final Pattern TRAILING_ZEROS = Pattern.compile("(?![.,]\\d{3}$)(?:[.,]0+|([.,]\\d{0,30}[1-9])0+)$");

    private final SourceFile file;
    private final ColumnScanner scanner;
    private final Header header;
    private final ColumnMapping mapping;
    /** The columns under a further name of one that is read. */
    private final BitSet synonymIndexes = new BitSet();

    private final BitSet readIndexes = new BitSet();
    private final BitSet numericIndexes = new BitSet();
    private final BitSet genericIndexes = new BitSet();
    private final Set<String> usedOverrides = new HashSet<>();

    ColumnSelection(SourceFile file, Header header, ColumnScanner scanner) {
        this.scanner = scanner;
        this.file = file;
        this.header = header;
        this.mapping = header.mapping();
    }

    Source selectColumn(CsvColumn column) {
        Source source = mapping.findHeader(column)
                .map(rule -> findMappedSource(column, rule))
                .orElseGet(() -> findSource(column));
        MappingRule constant = mapping.findConstant(column).orElse(null);
        if (constant != null) {
            if (source.index() != Header.ABSENT) {
                throw createError(constant.formatOption() + " conflicts with the column " + quoteName(source.index())
                        + "; to replace that column, add --ignore-column " + quoteName(source.index()));
            }
            usedOverrides.add(constant.meaning());
            return new Source(Header.ABSENT, constant.meaning(), constant.value(), List.of(), Map.of());
        }
        if (source.index() != Header.ABSENT) {
            selectIndex(source.index(), column.type());
            Set<String> names =
                    column.names().stream().map(CsvColumn::normalizeName).collect(Collectors.toSet());
            IntStream.range(0, header.names().size())
                    .filter(index -> names.contains(header.normalizedNames().get(index)))
                    .forEach(synonymIndexes::set);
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

    /** Returns the columns that are neither read nor named by a rule that says what their values mean. */
    int[] getUndeclaredIndexes() {
        return IntStream.range(0, header.names().size())
                .filter(index -> !readIndexes.get(index) && !synonymIndexes.get(index))
                .filter(index -> Stream.of(Kind.IGNORE, Kind.ALLOW, Kind.SELECT)
                        .noneMatch(kind -> mapping.hasRule(kind, header.names().get(index))))
                .filter(index -> index > 0
                        || !ROW_NUMBER_HEADERS.contains(header.names().get(0))
                        || scanner.computeShare(0, IS_ROW_NUMBER) < 1)
                .toArray();
    }

    /** Makes the synonym at {@code index} an ordinary unread column. */
    void removeSynonym(int index) {
        synonymIndexes.clear(index);
    }

    /** Describes each rule that names a column which the reader does not ask for, or a header which the file lacks. */
    List<String> listUnusedOverrides() {
        List<String> problems = new ArrayList<>();
        for (MappingRule rule : mapping.rules()) {
            if (rule.suppliesColumn(List.of(rule.getColumnName())) && !usedOverrides.contains(rule.getColumnName())) {
                problems.add("this command reads no column for " + rule.formatOption());
            } else if ((rule.kind() == Kind.SKIP || rule.kind() == Kind.SELECT)
                    && header.names().stream().noneMatch(rule::matchesHeader)) {
                problems.add("the header lacks " + CsvField.quoteValue(rule.header())
                        + ", by which rows are to be selected");
            }
        }
        return problems.stream().distinct().toList();
    }

    CsvException createError(String problem) {
        return new CsvException(file + ", line " + header.lineNumber() + ": " + problem);
    }

    private Source findMappedSource(CsvColumn column, MappingRule rule) {
        int index = header.findIndex(column);
        if (index == Header.ABSENT) {
            throw header.createMissingColumnsError(file, List.of(column));
        }
        checkUnique(index, header.names(), column.type());
        usedOverrides.add(rule.getColumnName());
        return new Source(index, rule.getColumnName(), null, List.of(), mapping.getTranslations(column));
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
                IntStream.of(indexes).skip(1).boxed().toList(),
                Map.of());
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
