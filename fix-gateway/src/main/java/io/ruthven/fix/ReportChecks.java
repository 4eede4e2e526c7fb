package io.ruthven.fix;

import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares what the mapper reads from a report with the other tags that state the same fact. Every method throws {@link
 * UnbookableReportException} for a contradiction.
 *
 * @param ignoredTags tags that the venue uses in another sense
 */
record ReportChecks(Set<Integer> ignoredTags) {
    /** The tags that {@code RuthvenIgnoredTags} may list. */
    static final List<Integer> OPTIONAL_TAGS =
            List.of(11, 14, 19, 32, 37, 39, 48, 63, 64, 207, 231, 381, 614, 762, 854);

    /** What venues send for an ID that they do not state. */
    private static final Set<String> ABSENT_IDS = Set.of("0", "NONE");

    /** The OrdStatus values of FIX 4.2 and 4.4, except New, Pending New and Rejected. */
    private static final Set<String> EXECUTED_STATUSES =
            Set.of("1", "2", "3", "4", "5", "6", "7", "9", "B", "C", "D", "E");

    /** Done for day, stopped, calculated, restated and order status may repeat or guarantee a quantity. */
    private static final Set<String> TYPES_WITH_QUANTITY = Set.of("3", "7", "B", "D", "I");

    private static final String STATUS_TRANSACTION = "3";
    private static final String PERCENTAGE_PRICE = "1";
    private static final String UNITS = "0";
    private static final String CONTRACTS = "1";

    /** Allows for rounding and fees, but not for other units. */
    private static final BigDecimal AMOUNT_TOLERANCE = new BigDecimal("0.05");

    /** Returns whether the report has {@code tag}, and the venue uses it in its standard sense. */
    boolean isStated(FieldList fields, int tag) {
        return fields.hasTag(tag) && !ignoredTags.contains(tag);
    }

    /** Returns an empty string if the report states no ID in {@code tag}. */
    static String findId(FieldList fields, int tag) {
        String id = fields.findText(tag);
        return ABSENT_IDS.contains(id) ? "" : id;
    }

    /** Like {@link #findId}, but an ignored tag states none. */
    String findStatedId(FieldList fields, int tag) {
        return ignoredTags.contains(tag) ? "" : findId(fields, tag);
    }

    /** Venues send 0 for a number that they do not state. */
    boolean isNonZero(FieldList fields, int tag) {
        return isStated(fields, tag) && fields.getDecimal(tag).signum() != 0;
    }

    void checkOrderEvent(FieldList body) {
        if (!body.findText(Tags.EXEC_TRANS_TYPE).equals(STATUS_TRANSACTION)
                && !TYPES_WITH_QUANTITY.contains(body.findText(Tags.EXEC_TYPE))
                && isNonZero(body, Tags.LAST_QTY)) {
            throw createError(body, Tags.LAST_QTY, "is an execution, but ExecType is " + body.findText(Tags.EXEC_TYPE));
        }
    }

    /** A spread's reports are exempt, because they refer to each other and count the order in other units. */
    void checkFill(FieldList body, boolean isSpread) {
        if (isStated(body, Tags.ORD_STATUS) && !EXECUTED_STATUSES.contains(body.getText(Tags.ORD_STATUS))) {
            throw createError(body, Tags.ORD_STATUS, "is not the status of an order with a fill");
        }
        if (isSpread) {
            return;
        }
        if (isStated(body, Tags.EXEC_REF_ID)
                && !ABSENT_IDS.contains(body.getText(Tags.EXEC_REF_ID))
                && !body.getText(Tags.EXEC_ID).equals(body.getText(Tags.EXEC_REF_ID))) {
            throw createError(body, Tags.EXEC_REF_ID, "amends another execution, but the report is a new fill");
        }
        if (isNonZero(body, Tags.CUM_QTY)
                && body.getDecimal(Tags.CUM_QTY).compareTo(body.getDecimal(Tags.LAST_QTY)) < 0) {
            throw createError(body, Tags.CUM_QTY, "is less than LastQty " + body.getText(Tags.LAST_QTY));
        }
    }

    /** Refuses a report that values its quantity otherwise than {@code instrument} and {@code priceFactor} do. */
    void checkUnits(FieldList terms, boolean isLeg, Instrument instrument, BigDecimal priceFactor) {
        BigDecimal multiplier = instrument.multiplier();
        String description = "the instrument's multiplier " + multiplier.toPlainString();
        // The venue may express its amounts in the units of its own prices, or in those of the instrument.
        List<BigDecimal> multipliers = List.of(multiplier, multiplier.multiply(priceFactor));
        int multiplierTag = isLeg ? Tags.LEG_CONTRACT_MULTIPLIER : Tags.CONTRACT_MULTIPLIER;
        if (isNonZero(terms, multiplierTag)) {
            BigDecimal stated = terms.getDecimal(multiplierTag);
            boolean mayBePercentage = terms.findText(Tags.PRICE_TYPE).equals(PERCENTAGE_PRICE)
                    || terms.hasTag(Tags.COUPON_RATE)
                    || multiplier.compareTo(BigDecimal.ONE) < 0;
            if (multipliers.stream()
                    .noneMatch(value -> value.compareTo(stated) == 0
                            || (mayBePercentage && value.compareTo(stated.movePointLeft(2)) == 0))) {
                throw createError(terms, multiplierTag, "differs from " + description);
            }
        }
        if (isLeg) {
            return;
        }
        if (isStated(terms, Tags.QTY_TYPE)) {
            String type = terms.getText(Tags.QTY_TYPE);
            if (!type.equals(CONTRACTS) && !(type.equals(UNITS) && multiplier.compareTo(BigDecimal.ONE) <= 0)) {
                throw createError(terms, Tags.QTY_TYPE, "does not count contracts with " + description);
            }
        }
        if (isNonZero(terms, Tags.GROSS_TRADE_AMT) && !matchesAmount(terms, multipliers)) {
            throw createError(terms, Tags.GROSS_TRADE_AMT, "is not quantity times price times " + description);
        }
    }

    /** FIX defines GrossTradeAmt for the whole order, and many venues state it for the fill. */
    private static boolean matchesAmount(FieldList body, List<BigDecimal> multipliers) {
        BigDecimal amount = body.getDecimal(Tags.GROSS_TRADE_AMT).abs();
        List<BigDecimal> products = new ArrayList<>();
        products.add(body.getDecimal(Tags.LAST_QTY).multiply(body.getDecimal(Tags.LAST_PX)));
        if (Stream.of(Tags.CUM_QTY, Tags.AVG_PX).allMatch(body::hasTag)) {
            products.add(body.getDecimal(Tags.CUM_QTY).multiply(body.getDecimal(Tags.AVG_PX)));
        }
        BigDecimal tolerance = amount.multiply(AMOUNT_TOLERANCE).max(amount.ulp());
        return products.stream()
                .flatMap(product -> multipliers.stream().map(product.abs()::multiply))
                .anyMatch(expected -> expected.subtract(amount).abs().compareTo(tolerance) <= 0);
    }

    static UnbookableReportException createError(FieldList fields, int tag, String problem) {
        return fields.createError(tag, problem + "; see RuthvenIgnoredTags");
    }
}
