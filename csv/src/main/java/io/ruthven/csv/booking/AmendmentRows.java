package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Relates the current row of a file of fills to that file's cancels and corrections. */
final class AmendmentRows {
    private static final Function<List<String>, Optional<Object>> ORIGINAL_IDENTITY =
            AmendmentRows::findOriginalIdentity;

    private final CsvInput input;
    private final CsvField action;
    private final StatusColumns statusColumns;
    private final List<CsvField> identityFields;
    private final List<CsvField> originalFields;

    AmendmentRows(CsvInput input) {
        this.input = input;
        statusColumns = new StatusColumns(input);
        action = input.getField(FillParser.ACTION);
        identityFields = Stream.of(FillParser.SOURCE, Columns.TRADE_DATE, FillParser.FILL_ID)
                .map(input::getField)
                .toList();
        originalFields = Stream.of(
                        FillParser.SOURCE, Columns.TRADE_DATE, FillParser.ORIGINAL_FILL_ID, Columns.ORIGINAL_TRADE_DATE)
                .map(input::getField)
                .toList();
        refuseExportedPendingCancels();
    }

    static boolean isAmendment(String action) {
        return !action.isEmpty() && !action.equalsIgnoreCase("new");
    }

    /** Returns whether the file's amendments account for {@code field}, which marks the row as amended. */
    boolean explainsMark(CsvField field) {
        return (isAmendment(action.getRawText()) && !contradictsAction(field)) || isAmended();
    }

    /** An export or archive of the history omits checks that may have kept a pending cancel from taking effect. */
    private void refuseExportedPendingCancels() {
        BitSet reasonHeaders = ColumnChecks.findHeaders(input, "statusreason"::equals);
        if (reasonHeaders.isEmpty()
                || ColumnChecks.findHeaders(input, "continuation"::equals).isEmpty()) {
            return;
        }
        input.addIgnoredFieldCheck(field -> {
            if (reasonHeaders.get(field.getIndex())
                    && field.hasText("pending")
                    && action.getRawText().equals("cancel")) {
                throw field.createError(
                        "the history does not list every field that this cancel must match; load the source's own file");
            }
        });
    }

    /** A cancel has the ExecType H and the transaction type 1, and a correction has G and 2. */
    private boolean contradictsAction(CsvField field) {
        boolean isCorrection = action.getKeyword().startsWith("correct");
        String oppositeCode =
                statusColumns.isTransactionType(field) ? (isCorrection ? "1" : "2") : (isCorrection ? "H" : "G");
        return field.getText().equalsIgnoreCase(oppositeCode)
                || (isCorrection
                        ? CancelMarkers.isVoid(field)
                        : statusColumns.isFixField(field) && CancelMarkers.isReplacement(field));
    }

    /** Returns whether an amendment in the file names the row as its original. */
    private boolean isAmended() {
        return action.isPresent()
                && input.collectKeys(originalFields, ORIGINAL_IDENTITY)
                        .contains(identityFields.stream()
                                .map(CsvField::getRawText)
                                .toList());
    }

    /** {@code texts} holds a source, a trade date, an original fill ID and an original trade date. */
    private static Optional<Object> findOriginalIdentity(List<String> texts) {
        return texts.get(2).isEmpty()
                ? Optional.empty()
                : Optional.of(List.of(texts.get(0), texts.get(texts.get(3).isEmpty() ? 1 : 3), texts.get(2)));
    }
}
