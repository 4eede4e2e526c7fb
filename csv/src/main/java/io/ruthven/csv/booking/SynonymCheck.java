package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a row in which a second column, under another name of the same input, contradicts the one that is read. */
public final class SynonymCheck {
    private static final List<CsvColumn> AMOUNTS = List.of(Columns.QUANTITY, Columns.PRICE, Columns.MULTIPLIER);

    /** An empty value of these has a meaning. Their synonyms may hold other IDs or names for the same thing. */
    private static final List<CsvColumn> OPTIONAL_TEXTS = List.of(
            CsvColumn.ofText("original_fill_id"),
            Columns.ORIGINAL_TRADE_DATE,
            Columns.CURRENCY,
            CsvColumn.ofText("desk"));

    private SynonymCheck() {}

    /** Adds the checks to {@code input}, whose reader must have requested its columns. */
    public static void checkSynonyms(CsvInput input) {
        findFields(input, AMOUNTS.stream()).forEach(field -> input.addRowCheck(() -> checkAmount(field)));
        findFields(input, Stream.concat(AMOUNTS.stream(), OPTIONAL_TEXTS.stream()))
                .forEach(field -> input.addRowCheck(() -> checkStated(field)));
    }

    /** Beside "fill price" and "filled quantity", "price" and "quantity" are those of the order. */
    static void checkAmount(InputField field) {
        for (InputField synonym = field.getSynonym(); synonym != null; synonym = synonym.getSynonym()) {
            if (!synonym.isEmpty() && !field.isEmpty() && synonym.getDecimal().compareTo(field.getDecimal()) != 0) {
                throw synonym.createError("this contradicts " + field.getNormalizedName() + " " + field.getText()
                        + "; select one of the two with --column");
            }
        }
    }

    private static void checkStated(CsvField field) {
        for (CsvField synonym = field.getSynonym(); synonym != null; synonym = synonym.getSynonym()) {
            if (!synonym.isEmpty() && field.isEmpty()) {
                throw synonym.createError("the column " + field.getQuotedHeader()
                        + " is read instead of this one, and is empty; select one of the two with --column");
            }
        }
    }

    private static Stream<CsvField> findFields(CsvInput input, Stream<CsvColumn> columns) {
        return columns.flatMap(column -> input.findRequestedField(column).stream())
                .filter(field -> field.getSynonym() != null);
    }
}
