package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.regex.Pattern;

/** Refuses a position whose quantity leaves out the short quantity in an ignored column. */
final class ShortQuantityCheck {
    private static final String QUANTITY =
            "(total|gross|net|open|qty|quantity|shares|pos|positions?|units|size|lots|contracts){0,3}";

    private ShortQuantityCheck() {}

    static void checkShortQuantities(CsvInput input, CsvField quantity) {
        BitSet longHeaders = findHeaders(input, "long");
        BitSet shortHeaders = findHeaders(input, "short");
        boolean hasSide = input.findRequestedField(SignedQuantity.SIDE)
                .filter(CsvField::isPresent)
                .isPresent();
        input.addIgnoredFieldCheck(field -> {
            if (!shortHeaders.get(field.getIndex()) || quantity.isEmpty() || !field.isNumber()) {
                return;
            }
            BigDecimal shortQuantity = field.getDecimal().abs();
            BigDecimal statedQuantity = quantity.getDecimal();
            // A negative quantity includes its shorts, and the column may then be a flag or have other units.
            if (shortQuantity.signum() == 0 || statedQuantity.signum() < 0) {
                return;
            }
            BigDecimal netQuantity = input.getIgnoredFields().stream()
                    .filter(other -> longHeaders.get(other.getIndex()) && !other.isEmpty() && other.isNumber())
                    .findFirst()
                    .map(CsvField::getDecimal)
                    .orElse(BigDecimal.ZERO)
                    .subtract(shortQuantity);
            if (statedQuantity.compareTo(netQuantity) != 0
                    && !(hasSide && statedQuantity.compareTo(netQuantity.abs()) == 0)) {
                throw field.createError(
                        "this column is not read but seems to hold a short quantity that " + quantity.getQuotedHeader()
                                + " leaves out; state long minus short there, or pass --ignore-column "
                                + field.getQuotedHeader());
            }
        });
    }

    private static BitSet findHeaders(CsvInput input, String side) {
        return ColumnChecks.findHeaders(
                input, Pattern.compile(QUANTITY + side + "s?" + QUANTITY).asMatchPredicate());
    }
}
