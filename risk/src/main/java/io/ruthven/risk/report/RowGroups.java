package io.ruthven.risk.report;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.Dimension;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.cut.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rows of a portfolio, partitioned by the values of some dimensions. Values that differ only in letter case are one,
 * with the spelling of the lowest ID.
 *
 * @param keys the values of each group that has a row, by name
 * @param rows has one "account" for each key
 */
record RowGroups(List<Map<String, String>> keys, Portfolio rows) {
    /** Each group takes about 200 bytes, and a line of the report. */
    private static final int MAX_GROUP_COUNT = 1_000_000;

    static final Comparator<Map<String, String>> KEY_ORDER = Comparator.comparing(
            key -> key.values().toArray(String[]::new),
            (first, second) -> Arrays.compare(first, second, String.CASE_INSENSITIVE_ORDER));

    /** {@code portfolio} has the rows of {@code cut} that {@code selection} includes. */
    static RowGroups groupRows(Cut cut, RowSelection selection, Portfolio portfolio, List<String> names) {
        List<Dimension> dimensions = names.stream()
                .map(name -> unifySpellings(Dimension.decode(cut, name), selection))
                .toList();
        int[] accountClasses = classifyOwners(dimensions, AttributeOwner.ACCOUNT, portfolio.accounts.size());
        int[] instrumentClasses = classifyOwners(dimensions, AttributeOwner.INSTRUMENT, portfolio.instruments.size());
        List<Map<String, String>> keys = new ArrayList<>();
        Map<Long, Integer> groupsByClasses = new HashMap<>();
        int[] rowGroups = new int[portfolio.quantities.length];
        for (int account = 0; account < accountClasses.length; account++) {
            for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
                int instrument = portfolio.instrumentIndexes[row];
                // A product, because the hash of a long would cancel out equal halves.
                long classes =
                        (long) accountClasses[account] * instrumentClasses.length + instrumentClasses[instrument];
                Integer group = groupsByClasses.get(classes);
                if (group == null) {
                    if (keys.size() == MAX_GROUP_COUNT) {
                        throw new InvalidSelectionException("grouping by " + String.join(", ", names)
                                + " exceeds the limit of " + MAX_GROUP_COUNT + " groups");
                    }
                    group = keys.size();
                    groupsByClasses.put(classes, group);
                    keys.add(createKey(dimensions, account, instrument));
                }
                rowGroups[row] = group;
            }
        }
        return new RowGroups(keys, portfolio.regroupRows(List.of(), keys.size(), rowGroups));
    }

    /** Also omits the accounts that are not selected, so that the indexes are those of the portfolio. */
    private static Dimension unifySpellings(Dimension dimension, RowSelection selection) {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        List<String> values = IntStream.range(0, dimension.values().size())
                .filter(index -> dimension.owner() != AttributeOwner.ACCOUNT || selection.includesAccount(index))
                .mapToObj(index -> spellings.computeIfAbsent(dimension.values().get(index), value -> value))
                .toList();
        return new Dimension(dimension.name(), dimension.owner(), values);
    }

    /** Returns, for each account or instrument, the index of the first that has the same values. */
    private static int[] classifyOwners(List<Dimension> dimensions, AttributeOwner owner, int ownerCount) {
        Map<List<String>, Integer> firstIndexes = new HashMap<>();
        int[] classes = new int[ownerCount];
        Arrays.setAll(classes, index -> {
            List<String> values = dimensions.stream()
                    .filter(dimension -> dimension.owner() == owner)
                    .map(dimension -> dimension.values().get(index))
                    .toList();
            return Objects.requireNonNullElse(firstIndexes.putIfAbsent(values, index), index);
        });
        return classes;
    }

    private static Map<String, String> createKey(List<Dimension> dimensions, int account, int instrument) {
        Map<String, String> key = new LinkedHashMap<>();
        for (Dimension dimension : dimensions) {
            key.put(
                    dimension.name(),
                    dimension.values().get(dimension.owner() == AttributeOwner.ACCOUNT ? account : instrument));
        }
        return key;
    }
}
