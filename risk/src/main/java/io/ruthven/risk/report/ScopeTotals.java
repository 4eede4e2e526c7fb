package io.ruthven.risk.report;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The totals of one desk or group in each slice that has rows of it, in slice order.
 *
 * @param key a desk's name, or a group's value of each dimension
 */
public record ScopeTotals(List<Label> key, List<Totals> sliceTotals) {
    /** Keys that differ only in letter case are equal. */
    public static final Comparator<List<Label>> KEY_ORDER = Comparator.comparing(
            key -> key.stream().map(Label::value).toArray(String[]::new),
            (first, second) -> Arrays.compare(first, second, String.CASE_INSENSITIVE_ORDER));

    /** A value as the account or instrument {@code ownerId} spells it, which is the lowest ID that has it. */
    public record Label(String value, int ownerId) {}
}
