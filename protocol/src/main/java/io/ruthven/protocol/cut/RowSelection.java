package io.ruthven.protocol.cut;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import java.text.Normalizer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The rows of one cut that meet some conditions. An index is that of an account or instrument in order of ID. Immutable. */
public final class RowSelection {
    public static final RowSelection ALL = new RowSelection();

    private final BitSet excludedAccounts = new BitSet();
    private final BitSet excludedInstruments = new BitSet();

    private final Set<String> unusedConditions = new TreeSet<>();

    private RowSelection() {}

    /**
     * Selects the rows that have, for each {@link Dimension} that {@code conditions} name, one of its stated values in
     * any letter case. A condition is {@code NAME=VALUE}, and an empty value matches where there is none.
     *
     * @throws InvalidSelectionException also for a value that nothing has, since a misspelling would select no row
     */
    public static RowSelection evaluateConditions(CutContents cut, List<String> conditions) {
        Map<String, Set<String>> valuesByName = new LinkedHashMap<>();
        for (String condition : conditions) {
            String[] nameAndValue = condition.split("=", 2);
            if (nameAndValue.length != 2) {
                throw new InvalidSelectionException("the condition '" + condition + "' must be NAME=VALUE");
            }
            valuesByName
                    .computeIfAbsent(Attributes.normalizeName(nameAndValue[0]), name -> createValueSet())
                    .add(Normalizer.normalize(nameAndValue[1].strip(), Normalizer.Form.NFC));
        }
        RowSelection selection = new RowSelection();
        valuesByName.forEach((name, values) -> selection.excludeOtherValues(cut, Dimension.decode(cut, name), values));
        return selection;
    }

    public boolean includesAccount(int accountIndex) {
        return !excludedAccounts.get(accountIndex);
    }

    public boolean includesInstrument(int instrumentIndex) {
        return !excludedInstruments.get(instrumentIndex);
    }

    /** Returns whether each selected account has all of its rows. */
    public boolean includesAllInstruments() {
        return excludedInstruments.isEmpty();
    }

    public boolean includesAllRows() {
        return excludedAccounts.isEmpty() && excludedInstruments.isEmpty();
    }

    /** Returns the conditions that no account of the slices meets. There are none if the cut has all slices. */
    public Set<String> listUnusedConditions() {
        return Set.copyOf(unusedConditions);
    }

    private void excludeOtherValues(CutContents cut, Dimension dimension, Set<String> values) {
        boolean isOfAccounts = dimension.owner() == AttributeOwner.ACCOUNT;
        Set<String> unusedValues = createValueSet();
        unusedValues.addAll(values);
        unusedValues.remove("");
        for (int index = 0; index < dimension.values().size(); index++) {
            String value = dimension.values().get(index);
            if (values.contains(value)) {
                unusedValues.remove(value);
            } else {
                (isOfAccounts ? excludedAccounts : excludedInstruments).set(index);
            }
        }
        // Other slices may have an account with the value.
        if (!unusedValues.isEmpty() && (!isOfAccounts || cut.hasAllSlices())) {
            throw new InvalidSelectionException(
                    "no " + dimension.owner().getLabel() + " of cut " + cut.getPosition() + " has the "
                            + dimension.name() + " '" + unusedValues.iterator().next() + "'");
        }
        unusedValues.forEach(value -> unusedConditions.add("the " + dimension.name() + " '" + value + "'"));
    }

    private static Set<String> createValueSet() {
        return new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    }
}
