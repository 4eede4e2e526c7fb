package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/** Refuses a row whose quantity or price is the order's, while an ignored column has another for the execution. */
public final class ExecutedAmountCheck {
    private static final Pattern QUANTITY_HEADER = Pattern.compile("^(filled|executed)$"
            + "|(?<!un)(fill|exec|last).*(qty|quantity|shares|size)\\d*$"
            + "|^(qty|quantity|shares|size)(filled|executed)$");

    /** An order's executed total, or an amount that may be money, is at least the quantity of one fill. */
    private static final Pattern TOTAL_QUANTITY_HEADER = Pattern.compile(
            "(?<!un)(cum|fill|exec|done|traded).*(qty|quantity|shares|size|amount|amt|volume|lots|units)\\d*$");

    private static final Pattern PRICE_HEADER =
            Pattern.compile("(fill|exec).*(price|px)\\d*$|^lastpx\\d*$|^price(filled|executed)$");

    private ExecutedAmountCheck() {}

    public static void checkExecutedAmounts(CsvInput input) {
        CsvField price = input.getField(Columns.PRICE);
        BiPredicate<BigDecimal, BigDecimal> isDifferent = (executed, read) -> executed.compareTo(read) != 0;
        checkColumns(input, Columns.QUANTITY, QUANTITY_HEADER, isDifferent);
        checkColumns(input, Columns.PRICE, PRICE_HEADER, isDifferent);
        checkColumns(
                input,
                Columns.QUANTITY,
                TOTAL_QUANTITY_HEADER,
                (executed, quantity) -> executed.compareTo(quantity) < 0 && !isCashAmount(executed, quantity, price));
    }

    /** Allows for rounding to whole currency units. */
    private static boolean isCashAmount(BigDecimal amount, BigDecimal quantity, CsvField price) {
        return !price.isEmpty()
                && quantity.multiply(price.getDecimal().abs())
                                .subtract(amount)
                                .abs()
                                .compareTo(BigDecimal.ONE)
                        < 0;
    }

    /** {@code contradiction} gets the absolute values of the ignored field and of {@code column}. */
    private static void checkColumns(
            CsvInput input, CsvColumn column, Pattern header, BiPredicate<BigDecimal, BigDecimal> contradiction) {
        CsvField amount = input.getField(column);
        BitSet headers = ColumnChecks.findHeaders(input, header.asPredicate());
        // Beside the execution's own amount, such a column holds the order's total or average.
        if (headers.isEmpty() || (amount.getIndex() >= 0 && headers.get(amount.getIndex()))) {
            return;
        }
        input.addIgnoredFieldCheck(field -> {
            if (headers.get(field.getIndex())
                    && !amount.isEmpty()
                    && (field.isNumber() || field.hasCurrencySign())
                    && contradiction.test(
                            field.getDecimal().abs(), amount.getDecimal().abs())) {
                String name = column.names().get(0);
                throw ColumnChecks.createRefusal(
                        field, "the executed " + name + ", which differs from " + amount.getText(), name);
            }
        });
    }
}
