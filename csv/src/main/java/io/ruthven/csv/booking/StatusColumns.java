package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The ignored columns that state a row's status. Each value must be known to mean that the row is in effect. */
final class StatusColumns {
    private static final Pattern STATUS_HEADER =
            Pattern.compile("(trade|fill|exec|execution|transaction|deal|record|booking)?(status|state)");
    private static final Pattern TAG_SUFFIX = Pattern.compile("^tag(?=\\d)|(?<=[a-z])\\d+$");
    private static final String EXECUTED_WORDS =
            "complete completed done executed execution f fill filled full fully part partial partially trade traded";

    /** A new, open or accepted order has no execution yet. */
    private static final Set<String> ORDER_VALUES = splitWords(EXECUTED_WORDS + " closed 1 2");

    private static final Set<String> TRADE_VALUES = splitWords(EXECUTED_WORDS
            + " accepted active affirmed allocated approved booked cleared closed confirmed final live matched new"
            + " normal ok open posted processed settled success successful unsettled valid verified");
    private static final Set<String> TRANSACTION_VALUES = Set.of("0", "new");

    /** FIX fields, by name and by tag. */
    private static final Map<String, Set<String>> EFFECTIVE_VALUES_BY_HEADER = Map.of(
            "exectype", ORDER_VALUES,
            "150", ORDER_VALUES,
            "ordstatus", ORDER_VALUES,
            "orderstatus", ORDER_VALUES,
            "orderstate", ORDER_VALUES,
            "39", ORDER_VALUES,
            "exectranstype", TRANSACTION_VALUES,
            "20", TRANSACTION_VALUES,
            "tradereporttranstype", TRANSACTION_VALUES,
            "487", TRANSACTION_VALUES);

    /** Empty for a column that holds no status. */
    private final List<Set<String>> effectiveValuesByColumn;

    StatusColumns(CsvInput input) {
        effectiveValuesByColumn = input.getColumnNames().stream()
                .map(name -> TAG_SUFFIX.matcher(CsvColumn.normalizeName(name)).replaceFirst(""))
                .map(header -> STATUS_HEADER.matcher(header).matches()
                        ? TRADE_VALUES
                        : EFFECTIVE_VALUES_BY_HEADER.getOrDefault(header, Set.of()))
                .toList();
    }

    /** Requires a {@code field} that is not empty. */
    boolean hasUnknownStatus(CsvField field, Set<String> additionalValues) {
        Set<String> values = effectiveValuesByColumn.get(field.getIndex());
        return !values.isEmpty() && hasUnknownWord(field, values, additionalValues);
    }

    boolean isFixField(CsvField field) {
        return EFFECTIVE_VALUES_BY_HEADER.containsValue(effectiveValuesByColumn.get(field.getIndex()));
    }

    /** Returns whether {@code field} is an ExecTransType or a TradeReportTransType. */
    boolean isTransactionType(CsvField field) {
        return effectiveValuesByColumn.get(field.getIndex()).equals(TRANSACTION_VALUES);
    }

    /** Reads {@code field} as the status of a trade, whatever its header. */
    static boolean hasUnknownTradeStatus(CsvField field, Set<String> additionalValues) {
        return hasUnknownWord(field, TRADE_VALUES, additionalValues);
    }

    private static boolean hasUnknownWord(CsvField field, Set<String> values, Set<String> additionalValues) {
        List<String> words = field.getWords();
        for (String word : words.isEmpty() ? List.of(field.getText()) : words) {
            if (!values.contains(word) && !additionalValues.contains(word)) {
                return true;
            }
        }
        return false;
    }

    private static Set<String> splitWords(String words) {
        return Set.of(words.split(" ", -1));
    }
}
