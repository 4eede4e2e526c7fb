package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses a row whose original is named in a column that is not read, or by another kind of ID than the file's fills have. */
final class OriginalIdCheck {
    /** The normalized headers of one kind of ID, and of the references to it. */
    private record IdKind(Set<String> idHeaders, Set<String> originalHeaders) {}

    private static final List<IdKind> KINDS = List.of(
            new IdKind(Set.of("execid", "executionid"), Set.of("execrefid")),
            new IdKind(Set.of("tradeid"), Set.of("originaltradeid", "origtradeid")));

    private static final Pattern ORIGINAL_ID_HEADER = Pattern.compile(
            "(orig|original|prev|previous|replaces|replaced)(exec|execution|trade|fill)?(ref)?(id|ref|no|number)|ref(exec|execution|fill)id");
    private static final Pattern ORIGINAL_DATE_HEADER =
            Pattern.compile("(orig|original)(exec|execution|trade|trading|business|fill)?(date|day|dt)(time)?");

    private OriginalIdCheck() {}

    static void checkOriginalIds(CsvInput input) {
        CsvField id = input.getField(FillParser.FILL_ID);
        CsvField original = input.getField(FillParser.ORIGINAL_FILL_ID);
        checkUnreadColumns(input, id, original);
        if (id.getIndex() < 0 || original.getIndex() < 0) {
            return;
        }
        KINDS.stream()
                .flatMap(kind -> findUnreadCounterpart(input, kind, id, original).stream())
                .findFirst()
                .ifPresent(header -> input.addRowCheck(() -> {
                    if (!original.isEmpty()) {
                        throw original.createError("this would be looked up in " + id.getQuotedHeader()
                                + ", which seems to hold another kind of ID, while " + header
                                + " is not read; select fill_id and original_fill_id with --column, or pass --ignore-column "
                                + header);
                    }
                }));
    }

    private static void checkUnreadColumns(CsvInput input, CsvField id, CsvField original) {
        BitSet idHeaders = ColumnChecks.findHeaders(input, ORIGINAL_ID_HEADER.asMatchPredicate());
        BitSet dateHeaders = ColumnChecks.findHeaders(input, ORIGINAL_DATE_HEADER.asMatchPredicate());
        if (idHeaders.isEmpty() && dateHeaders.isEmpty()) {
            return;
        }
        CsvField date = input.getField(Columns.TRADE_DATE);
        CsvField originalDate = input.getField(Columns.ORIGINAL_TRADE_DATE);
        input.addIgnoredFieldCheck(field -> {
            if (idHeaders.get(field.getIndex()) && original.isEmpty() && statesOtherValue(field, id)) {
                throw ColumnChecks.createRefusal(field, "the ID of a fill that this row replaces", "original_fill_id");
            }
            if (dateHeaders.get(field.getIndex())
                    && !original.isEmpty()
                    && originalDate.isEmpty()
                    && statesOtherValue(field, date)) {
                throw ColumnChecks.createRefusal(field, "the trade date of the original", "original_trade_date");
            }
        });
    }

    private static boolean statesOtherValue(CsvField field, CsvField ownValue) {
        return !field.getRawText().equals(ownValue.getRawText())
                && !CancelMarkers.isUnset(field)
                && !field.isMissingValueMarker();
    }

    private static Optional<String> findUnreadCounterpart(CsvInput input, IdKind kind, CsvField id, CsvField original) {
        boolean matchesId = kind.idHeaders.contains(id.getNormalizedName());
        if (matchesId == kind.originalHeaders.contains(original.getNormalizedName())) {
            return Optional.empty();
        }
        return matchesId
                ? input.findDifferingColumn(original, kind.originalHeaders)
                : input.findDifferingColumn(id, kind.idHeaders);
    }
}
