package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes a value of an ignored column that marks its row as cancelled or corrected. */
final class CancelMarkers {
    private static final Set<String> VOID_KEYWORDS = Set.of(
            "cancel canceled cancelled cxl canc bust busted void voided rejected delete deleted reversed".split(" "));
    /** The additional words may describe the purpose of a back-office booking, but not that of a fill. */
    private static final Set<String> AMENDMENT_KEYWORDS = Stream.concat(
                    VOID_KEYWORDS.stream(),
                    Stream.of(
                            "cancellation tradecancel reversal correct corrected correction tradecorrect amend amended"
                                    .split(" ")))
            .collect(Collectors.toSet());

    /** Includes the codes of ExecType, OrdStatus, ExecTransType and TradeReportTransType. */
    private static final Set<String> AMENDED_STATUS_WORDS = Stream.concat(
                    AMENDMENT_KEYWORDS.stream().filter(word -> !word.equals("rejected")),
                    Stream.of(
                            "replace replaced modify modified update updated superseded inactive y yes true c x g h 1 2 4 5"
                                    .split(" ")))
            .collect(Collectors.toSet());

    /** They negate a keyword, or precede "cancel" in a time in force: "Good Till Cancel", "Immediate or Cancel". */
    private static final Set<String> EXEMPTING_WORDS = Set.of("not", "non", "no", "till", "til", "until", "or");

    /** The codes of Interactive Brokers, which mean something else under other headers. */
    private static final Map<String, Set<String>> CODES_BY_HEADER =
            Map.of("code", Set.of("ca", "co"), "notescodes", Set.of("ca", "co"));

    private static final Predicate<String> IS_REPLACEMENT =
            Pattern.compile("^(correct|replace|amend|rebook)").asPredicate();
    private static final Pattern NAME_HEADER =
            Pattern.compile("(security|instrument|company|issuer)name|issuer|company");
    private static final Pattern FALSE_FLAG = Pattern.compile("(?i)n|no|f|false|none|null|nan|nat|n/?a|-+|0+([.,]0+)?");

    private final Set<String> keywords;
    private final BitSet flagHeaders;
    private final BitSet flagStatusHeaders;
    private final BitSet nameHeaders;
    private final StatusColumns statusColumns;
    private final List<Set<String>> codesByColumn;

    private CancelMarkers(CsvInput input, Set<String> keywords) {
        this.keywords = keywords;
        nameHeaders = ColumnChecks.findHeaders(input, NAME_HEADER.asMatchPredicate());
        statusColumns = new StatusColumns(input);
        flagHeaders = ColumnChecks.findHeaders(
                input,
                Pattern.compile("(is|was|trade|fill)?(" + String.join("|", keywords)
                                + ")(flag|ind|indicator|yn|trade|status|state|at|on|by|date|time)?")
                        .asMatchPredicate());
        flagStatusHeaders = ColumnChecks.findHeaders(input, name -> name.endsWith("status") || name.endsWith("state"));
        flagStatusHeaders.and(flagHeaders);
        codesByColumn = input.getColumnNames().stream()
                .map(name -> CODES_BY_HEADER.getOrDefault(CsvColumn.normalizeName(name), Set.of()))
                .toList();
    }

    static CancelMarkers ofFills(CsvInput input) {
        return new CancelMarkers(input, AMENDMENT_KEYWORDS);
    }

    static CancelMarkers ofBackOfficeBookings(CsvInput input) {
        return new CancelMarkers(input, VOID_KEYWORDS);
    }

    /** Requires a {@code field} that is not empty. */
    boolean isMarked(CsvField field) {
        List<String> words = field.getWords();
        if (nameHeaders.get(field.getIndex()) || isNegatedKeyword(words)) {
            return false;
        }
        if (flagHeaders.get(field.getIndex())) {
            return !isUnset(field);
        }
        for (int i = 0; i < words.size(); i++) {
            if (codesByColumn.get(field.getIndex()).contains(words.get(i))
                    || (keywords.contains(words.get(i)) && (i == 0 || !EXEMPTING_WORDS.contains(words.get(i - 1))))) {
                return true;
            }
        }
        return keywords.contains(field.getKeyword()) || statusColumns.hasUnknownStatus(field, Set.of());
    }

    /** Returns false for a status such as "Cancel Rejected", which says more than that a fill is amended. */
    boolean isExplainedByAmendment(CsvField field) {
        return !field.getWords().contains("rejected")
                && !(flagStatusHeaders.get(field.getIndex())
                        ? StatusColumns.hasUnknownTradeStatus(field, AMENDED_STATUS_WORDS)
                        : statusColumns.hasUnknownStatus(field, AMENDED_STATUS_WORDS));
    }

    /** Returns whether the value says that its row has no effect, as "Busted" does and "Cancel/Replace" does not. */
    static boolean isVoid(CsvField field) {
        return field.getWords().stream().anyMatch(VOID_KEYWORDS::contains) && !isReplacement(field);
    }

    static boolean isUnset(CsvField field) {
        return FALSE_FLAG.matcher(field.getText()).matches();
    }

    static boolean isReplacement(CsvField field) {
        return field.getWords().stream().anyMatch(IS_REPLACEMENT);
    }

    private boolean isNegatedKeyword(List<String> words) {
        return words.size() == 2 && words.get(0).equals("not") && keywords.contains(words.get(1));
    }
}
