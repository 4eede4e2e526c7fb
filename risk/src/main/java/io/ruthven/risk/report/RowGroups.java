package io.ruthven.risk.report;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.Dimension;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.risk.report.ScopeTotals.Label;
import io.ruthven.risk.valuation.RowSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The retained rows of a pass, partitioned by the values of some dimensions. Values that differ only in letter case are one,
 * with the spelling of the lowest ID.
 */
final class RowGroups {
    /** Each group takes about 200 bytes, and a line of the report. */
    private static final int MAX_GROUP_COUNT = 1_000_000;

    /** The label of each selected account or of each instrument, by index. */
    private record Labels(AttributeOwner owner, Label[] labels) {}

    private final RowPass pass;
    private final List<String> names = new ArrayList<>();
    private final List<List<Label>> keys = new ArrayList<>();

    /** Ordered by group and then as in the pass. The rows of group g start at {@code firstRows[g]}. */
    private final AccountRows rows;

    private final int[] firstRows;
    private final byte[] rowSlices;

    RowGroups(CutContents cut, RowPass pass, List<String> statedNames) {
        this.pass = pass;
        List<Labels> dimensions = new ArrayList<>();
        for (String name : statedNames) {
            Dimension dimension = Dimension.decode(cut, name);
            names.add(dimension.name());
            dimensions.add(unifySpellings(dimension));
        }
        int[] rowGroups = assignGroups(dimensions);
        int[] nextRows = new int[keys.size() + 1];
        Arrays.stream(rowGroups).forEach(group -> nextRows[group + 1]++);
        Arrays.parallelPrefix(nextRows, Integer::sum);
        firstRows = nextRows.clone();
        rows = new AccountRows(rowGroups.length);
        rowSlices = new byte[rowGroups.length];
        visitRows((ordinal, slice, account, source, row) -> {
            int target = nextRows[rowGroups[ordinal]]++;
            rowSlices[target] = (byte) slice;
            rows.setRow(
                    target,
                    source.instrumentIndexes[row],
                    source.quantities[row],
                    source.cashHighs[row],
                    source.cashLows[row]);
        });
    }

    /** Returns the normalized names of the dimensions. */
    List<String> listNames() {
        return names;
    }

    /** Returns the number of pairs of a group and a slice that have a row. */
    long countVectors() {
        return IntStream.range(0, keys.size())
                .mapToLong(group -> IntStream.range(firstRows[group], firstRows[group + 1])
                        .filter(row -> row == firstRows[group] || rowSlices[row] != rowSlices[row - 1])
                        .count())
                .sum();
    }

    /** Converts the totals of each group that has a row, in parallel, and returns the results in key order. */
    <T> List<T> mapGroups(Function<ScopeTotals, T> converter) {
        List<Integer> order = IntStream.range(0, keys.size())
                .boxed()
                .sorted(Comparator.comparing(keys::get, ScopeTotals.KEY_ORDER))
                .toList();
        List<T> results = new ArrayList<>(Collections.nCopies(order.size(), null));
        ParallelLoop.forEachIndex(
                order.size(),
                () -> new RowEvaluator(pass.matrix),
                (evaluator, rank) -> results.set(rank, converter.apply(sumGroup(order.get(rank), evaluator))));
        return results;
    }

    private ScopeTotals sumGroup(int group, RowEvaluator evaluator) {
        List<Totals> sliceTotals = new ArrayList<>();
        int start = firstRows[group];
        for (int end = start + 1; end <= firstRows[group + 1]; end++) {
            if (end == firstRows[group + 1] || rowSlices[end] != rowSlices[start]) {
                RowSums amounts = new RowSums(pass.matrix.unitValues);
                double[] profits = new double[pass.matrix.scenarioCount];
                evaluator.loadRows(rows, start, end);
                evaluator.addAmounts(start, end, amounts);
                evaluator.computeProfits(start, end, profits);
                sliceTotals.add(new Totals(evaluator.lacksInput(start, end) ? null : Amounts.ofSums(amounts), profits));
                start = end;
            }
        }
        return new ScopeTotals(keys.get(group), sliceTotals);
    }

    /** Returns the group of each row, in the order of {@link #visitRows}. */
    private int[] assignGroups(List<Labels> dimensions) {
        int[] accountClasses = classifyOwners(dimensions, AttributeOwner.ACCOUNT, pass.accounts.getCount());
        int[] instrumentClasses =
                classifyOwners(dimensions, AttributeOwner.INSTRUMENT, pass.matrix.instruments.getCount());
        Map<Long, Integer> groupsByClasses = new HashMap<>();
        IntStream.Builder rowGroups = IntStream.builder();
        visitRows((ordinal, slice, account, source, row) -> {
            int instrument = source.instrumentIndexes[row];
            // A product, because the hash of a long would cancel out equal halves.
            long classes = (long) accountClasses[account] * instrumentClasses.length + instrumentClasses[instrument];
            Integer group = groupsByClasses.get(classes);
            if (group == null) {
                if (keys.size() == MAX_GROUP_COUNT) {
                    throw new InvalidSelectionException("grouping by " + String.join(", ", names)
                            + " exceeds the limit of " + MAX_GROUP_COUNT + " groups");
                }
                group = keys.size();
                groupsByClasses.put(classes, group);
                keys.add(dimensions.stream()
                        .map(dimension ->
                                dimension.labels[dimension.owner == AttributeOwner.ACCOUNT ? account : instrument])
                        .toList());
            }
            rowGroups.add(group);
        });
        return rowGroups.build().toArray();
    }

    @FunctionalInterface
    private interface RowVisitor {
        void visitRow(int ordinal, int slice, int account, AccountRows source, int row);
    }

    private void visitRows(RowVisitor visitor) {
        int ordinal = 0;
        for (RowPass.Block block : pass.blocks) {
            AccountRows source = Objects.requireNonNull(block.rows);
            for (int a = block.firstAccount; a < block.endAccount; a++) {
                for (int row = source.firstRows[a]; row < source.firstRows[a + 1]; row++) {
                    visitor.visitRow(ordinal++, block.slice, source.accountIndexes[a], source, row);
                }
            }
        }
    }

    private Labels unifySpellings(Dimension dimension) {
        boolean isOfAccounts = dimension.owner() == AttributeOwner.ACCOUNT;
        Map<String, Label> labelsByValue = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Label[] labels = new Label[dimension.values().size()];
        for (int rank = 0; rank < labels.length; rank++) {
            if (!isOfAccounts || pass.selection.rows.includesAccount(rank)) {
                int index = isOfAccounts ? pass.accounts.getIndexOfRank(rank) : rank;
                int id = isOfAccounts
                        ? pass.accounts.getAccount(index).id()
                        : pass.matrix.instruments.getInstrument(index).id();
                labels[index] =
                        labelsByValue.computeIfAbsent(dimension.values().get(rank), value -> new Label(value, id));
            }
        }
        return new Labels(dimension.owner(), labels);
    }

    /** Returns, for each account or instrument, the index of the first that has the same values. */
    private static int[] classifyOwners(List<Labels> dimensions, AttributeOwner owner, int ownerCount) {
        Map<List<Label>, Integer> firstIndexes = new HashMap<>();
        int[] classes = new int[ownerCount];
        Arrays.setAll(classes, index -> {
            List<Label> labels = dimensions.stream()
                    .filter(dimension -> dimension.owner == owner)
                    .map(dimension -> dimension.labels[index])
                    .toList();
            return Objects.requireNonNullElse(firstIndexes.putIfAbsent(labels, index), index);
        });
        return classes;
    }
}
