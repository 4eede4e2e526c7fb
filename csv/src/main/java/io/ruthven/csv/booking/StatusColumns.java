package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The ignored columns that state a row's status. Each value must be known to mean that the row is in effect. */
final class StatusColumns {
    private static final Pattern STATUS_HEADER =
            Pattern.compile("(trade|fill|exec|execution|order|transaction|deal|record|booking)?(status|state)");
    private static final Pattern TAG_SUFFIX = Pattern.compile("^tag(?=\\d)|(?<=[a-z])\\d+$");
    private static final Set<String> EFFECTIVE_WORDS = Set.of(("accepted active affirmed allocated approved booked"
                    + " cleared closed complete completed confirmed done executed execution f fill filled final full"
                    + " fully live matched new normal ok open part partial partially posted processed settled success"
                    + " successful trade traded unsettled valid verified")
            .split(" ", -1));
    private static final Set<String> FILL_CODES = Set.of("1", "2", "f");
    private static final Set<String> NEW_CODES = Set.of("0");

    /** FIX fields, by name and by tag. */
    private static final Map<String, Set<String>> EFFECTIVE_CODES_BY_HEADER = Map.of(
            "exectype", FILL_CODES,
            "150", FILL_CODES,
            "ordstatus", FILL_CODES,
            "39", FILL_CODES,
            "exectranstype", NEW_CODES,
            "20", NEW_CODES,
            "tradereporttranstype", NEW_CODES,
            "487", NEW_CODES);

    private final List<Optional<Set<String>>> effectiveCodesByColumn;

    StatusColumns(CsvInput input) {
        effectiveCodesByColumn = input.getColumnNames().stream()
                .map(name -> findEffectiveCodes(
                        TAG_SUFFIX.matcher(CsvColumn.normalizeName(name)).replaceFirst("")))
                .toList();
    }

    /** Requires a {@code field} that is not empty. */
    boolean hasUnknownStatus(CsvField field) {
        Set<String> codes = effectiveCodesByColumn.get(field.getIndex()).orElse(null);
        if (codes == null) {
            return false;
        }
        List<String> words = field.getWords();
        return words.isEmpty()
                ? !codes.contains(field.getText().toLowerCase(Locale.ROOT))
                : !EFFECTIVE_WORDS.containsAll(words);
    }

    private static Optional<Set<String>> findEffectiveCodes(String header) {
        return STATUS_HEADER.matcher(header).matches()
                ? Optional.of(Set.of())
                : Optional.ofNullable(EFFECTIVE_CODES_BY_HEADER.get(header));
    }
}
