package io.ruthven.csv.booking;

import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.ColumnValues;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.MappingRule;
import io.ruthven.csv.MappingRule.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Proposes rules for what a file's mapping does not cover. A user reviews them, so no booking depends on a guess made here. */
public final class MappingDraft {
    /** An amount, a time or an ID, which the next file will not repeat. */
    private static final Predicate<String> IS_VARIABLE =
            Pattern.compile("\\S*\\d\\S*|[^\\p{L}]*\\d[^\\p{L}]*(\\p{L}{1,3})?").asMatchPredicate();

    private static final Predicate<String> IS_SHORT_CODE =
            Pattern.compile("[-+]?\\d{1,2}").asMatchPredicate();
    private static final Predicate<String> MENTIONS_SIDE =
            Pattern.compile("(?i)\\b(buy|bought|sell|sold)\\b").asPredicate();

    private final CsvInput input;
    private final List<MappingRule> rules;
    private boolean lacksSide;

    private MappingDraft(CsvInput input, ColumnMapping mapping) {
        this.input = input;
        rules = new ArrayList<>(mapping.rules());
        rules.removeIf(rule -> rule.kind() == Kind.READ && rule.header().isEmpty());
        lacksSide = input.isRequested(SignedQuantity.SIDE)
                && input.findRequestedField(SignedQuantity.SIDE).isEmpty();
    }

    /** Returns {@code mapping} and the proposed rules. The reader of {@code input} must have requested its columns. */
    public static ColumnMapping draftMapping(CsvInput input, ColumnMapping mapping) {
        MappingDraft draft = new MappingDraft(input, mapping);
        input.getMissingColumns()
                .forEach(column -> draft.rules.add(
                        new MappingRule("", Kind.READ, "", column.names().get(0))));
        draft.addUnknownWords(SignedQuantity.SIDE, Kind.SIDE, SignedQuantity.SIGNS);
        draft.addUnknownWords(FillParser.ACTION, Kind.ACTION, FillParser.ACTIONS);
        input.surveyUndeclaredColumns().forEach(draft::addColumn);
        return new ColumnMapping(draft.rules);
    }

    private void addUnknownWords(CsvColumn column, Kind kind, Map<String, ?> choices) {
        input.findRequestedField(column)
                .filter(field -> field.getIndex() >= 0)
                .ifPresent(field -> input.surveyField(field).getValues().stream()
                        .filter(word -> !word.isEmpty() && !isChoice(word, choices))
                        .forEach(word -> rules.add(new MappingRule(field.getHeader(), kind, word, ""))));
    }

    private void addColumn(ColumnValues column) {
        String header = column.getHeader();
        List<String> values =
                column.getValues().stream().filter(value -> !value.isEmpty()).toList();
        if (lacksSide && !column.isRestricted() && !column.isTruncated() && holdsSides(values)) {
            lacksSide = false;
            for (String word : values) {
                int sign = SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(CsvColumn.normalizeName(word), 0);
                rules.add(new MappingRule(header, Kind.SIDE, word, sign == 0 ? "" : sign > 0 ? "buy" : "sell"));
            }
        } else if (!column.isRestricted()
                && (column.isTruncated()
                        || (values.stream().allMatch(IS_VARIABLE)
                                && !values.stream().allMatch(IS_SHORT_CODE)))) {
            rules.add(new MappingRule(header, Kind.IGNORE, "", ""));
        } else {
            column.getValues().forEach(value -> rules.add(new MappingRule(header, Kind.ALLOW, value, "")));
        }
    }

    private static boolean holdsSides(List<String> values) {
        return !values.isEmpty()
                && (values.stream().anyMatch(MENTIONS_SIDE)
                        || values.stream().allMatch(word -> isChoice(word, SignedQuantity.SIGNS_BY_KEYWORD)));
    }

    /** The sign of -1 is no punctuation. */
    private static boolean isChoice(String word, Map<String, ?> choices) {
        return choices.containsKey(IS_SHORT_CODE.test(word) ? word : CsvColumn.normalizeName(word));
    }
}
