package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The rules that relate the columns and rows of a file of fills. */
public final class FillColumns {
    private static final Predicate<String> IS_NEGATIVE =
            Pattern.compile("(?<![eE])[-(\u2212].*[1-9]|[1-9].*-$").asPredicate();
    /** One instance, by which the result of the scan is cached. */
    private static final Predicate<List<String>> IS_NEGATIVE_NEW_FILL = FillColumns::isNegativeNewFill;
    /** The columns of {@code fills export} that a fill does not have. */
    private static final List<String> HISTORY_HEADERS =
            List.of("position", "time", "quantity_change", "cash_change", "reason", "principal", "detail");

    /** The normalized headers of one kind of ID and of a reference to it. */
    private static final List<String> MATCHING_ID_HEADERS = List.of(
            "fillid originalfillid",
            "execid execrefid",
            "executionid execrefid",
            "tradeid originaltradeid",
            "tradeid origtradeid");

    private FillColumns() {}

    /** Adds the checks to {@code input}, whose reader must have requested its columns. */
    public static void checkFills(CsvInput input) {
        CsvField action = input.getField(FillParser.ACTION);
        checkSaleSigns(input, action);
        checkOriginalIds(input);
        if (input.getColumnNames().containsAll(List.of("quantity_change", "cash_change", "continuation"))) {
            checkHistoryExport(input, action);
        }
    }

    /** Refuses a file that writes sales both with and without a minus sign, because one kind may reverse a sale. */
    private static void checkSaleSigns(CsvInput input, CsvField action) {
        CsvField quantity = input.getField(Columns.QUANTITY);
        CsvField side = input.getField(SignedQuantity.SIDE);
        if (side.getIndex() < 0 || quantity.getIndex() < 0) {
            return;
        }
        List<CsvField> scannedFields = List.of(action, quantity);
        input.addRowCheck(() -> {
            // An amendment may state the opposite sign of its original.
            if (!side.isEmpty()
                    && !quantity.isEmpty()
                    && side.getChoice(SignedQuantity.SIGNS) < 0
                    && input.hasRow(scannedFields, IS_NEGATIVE_NEW_FILL)
                    && !isAmendment(action.getTranslatedText())
                    && quantity.getDecimal().signum() > 0) {
                throw quantity.createError(
                        "this sale has no minus sign, but other sales or rows have one; write all sales alike, and a cancel with an action");
            }
        });
    }

    /** A file with two kinds of ID shows only by its headers to which of them an amendment refers. */
    private static void checkOriginalIds(CsvInput input) {
        CsvField original = input.getField(FillParser.ORIGINAL_FILL_ID);
        CsvField id = input.getField(FillParser.FILL_ID);
        if (MATCHING_ID_HEADERS.contains(id.getNormalizedName() + " " + original.getNormalizedName())) {
            return;
        }
        Stream.of(id, original)
                .filter(field -> field.getSynonym() != null)
                .forEach(field -> input.addRowCheck(() -> {
                    CsvField synonym = field.getSynonym();
                    if (synonym != null
                            && !original.isEmpty()
                            && !synonym.getRawText().equals(field.getRawText())) {
                        throw original.createError("the file has two kinds of ID, " + field.getQuotedHeader() + " and "
                                + synonym.getQuotedHeader() + "; select fill_id and original_fill_id with --column");
                    }
                }));
    }

    private static void checkHistoryExport(CsvInput input, CsvField action) {
        HISTORY_HEADERS.forEach(header -> input.getField(CsvColumn.ofText(header)));
        CsvField continuation = input.getField(CsvColumn.ofText("continuation"));
        CsvField status = input.getField(CsvColumn.ofText("status"));
        CsvField statusReason = input.getField(CsvColumn.ofText("status_reason"));
        input.addRowCheck(() -> {
            if (continuation.getRawText().equalsIgnoreCase("true")) {
                throw continuation.createError("the booking changed several rows; load the source's own file");
            }
            if (!status.isEmpty() && !status.hasText("applied")) {
                throw status.createError("the booking was not applied; pass --select-rows status=applied");
            }
            if (statusReason.hasText("pending") && action.hasText("cancel")) {
                throw statusReason.createError(
                        "the history does not list every field that this cancel must match; load the source's own file");
            }
        });
    }

    private static boolean isAmendment(String action) {
        return !action.isEmpty() && !action.equalsIgnoreCase("new");
    }

    /** {@code texts} holds an action and a quantity. */
    private static boolean isNegativeNewFill(List<String> texts) {
        return IS_NEGATIVE.test(texts.get(1)) && !isAmendment(texts.get(0));
    }
}
