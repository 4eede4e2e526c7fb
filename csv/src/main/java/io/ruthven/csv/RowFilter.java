package io.ruthven.csv;

import io.ruthven.csv.MappingRule.Kind;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies the rules {@code skip}, {@code select} and {@code allow} to rows, without allocation. Immutable. */
final class RowFilter {
    /** The values that rules of one kind list for the column at {@code index}. */
    private record ValueList(int index, List<String> values) {
        boolean matches(RowBuffer row) {
            for (int i = 0; i < values.size(); i++) {
                if (row.hasTextIgnoringCase(index, values.get(i))) {
                    return true;
                }
            }
            return false;
        }
    }

    private final ValueList[] skipped;
    private final ValueList[] selected;
    private final ValueList[] allowed;

    RowFilter(Header header) {
        skipped = listValues(header, Kind.SKIP);
        selected = listValues(header, Kind.SELECT);
        allowed = listValues(header, Kind.ALLOW);
    }

    boolean isSkipped(RowBuffer row) {
        for (ValueList list : skipped) {
            if (list.matches(row)) {
                return true;
            }
        }
        return false;
    }

    boolean isSelected(RowBuffer row) {
        return matchesAll(selected, row);
    }

    /** Returns whether {@code row} has only listed values in the restricted columns. */
    boolean isAllowed(RowBuffer row) {
        return matchesAll(allowed, row);
    }

    /** Returns the listed values of each restricted column, by index. */
    Map<Integer, List<String>> getAllowedValues() {
        return Stream.of(allowed).collect(Collectors.toMap(ValueList::index, ValueList::values));
    }

    private static boolean matchesAll(ValueList[] lists, RowBuffer row) {
        for (ValueList list : lists) {
            if (!list.matches(row)) {
                return false;
            }
        }
        return true;
    }

    private static ValueList[] listValues(Header header, Kind kind) {
        List<MappingRule> rules = header.mapping().listRules(kind);
        return IntStream.range(0, rules.isEmpty() ? 0 : header.names().size())
                .mapToObj(index -> new ValueList(
                        index,
                        rules.stream()
                                .filter(rule ->
                                        rule.matchesHeader(header.names().get(index)))
                                .map(MappingRule::value)
                                .toList()))
                .filter(list -> !list.values().isEmpty())
                .toArray(ValueList[]::new);
    }
}
