package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Refuses a fill that an unread column marks as the summary of other rows, or as quoted in something other than a price. */
final class ReportTypeCheck {
    private static final Predicate<String> IS_EXECUTION =
            Pattern.compile("(?i)executions?").asMatchPredicate();

    // The numbers are the codes of the FIX fields MultiLegReportingType (442) and PriceType (423).
    private static final Predicate<String> IS_LEG =
            Pattern.compile("(?i)2|individual.?leg.*").asMatchPredicate();
    private static final Pattern MULTILEG_SUMMARY = Pattern.compile("(?i)3|multi.?leg.?security");
    private static final Pattern NON_PRICE_TYPE = Pattern.compile("(?i)[46789]|discount|spread|yield");

    private final BitSet detailHeaders;
    private final BitSet multilegHeaders;
    private final BitSet priceTypeHeaders;

    ReportTypeCheck(CsvInput input) {
        detailHeaders = ColumnChecks.findHeaders(input, "levelofdetail"::equals);
        multilegHeaders =
                ColumnChecks.findHeaders(input, name -> name.matches("multilegreportingtype(442)?|(tag)?442"));
        priceTypeHeaders = ColumnChecks.findHeaders(input, name -> name.matches("pricetype(423)?|(tag)?423"));
    }

    /** {@code field} must not be empty. */
    void checkField(CsvField field) {
        if (isSummary(field)) {
            throw field.createError(
                    "the row seems to summarize executions that the file also lists, which would be booked twice; remove either form, or pass --ignore-column "
                            + field.getQuotedHeader());
        }
        if (priceTypeHeaders.get(field.getIndex())
                && NON_PRICE_TYPE.matcher(field.getText()).matches()) {
            throw field.createError(
                    "the row's price seems to be a yield, spread or discount; once the price column holds prices, pass --ignore-column "
                            + field.getQuotedHeader());
        }
    }

    private boolean isSummary(CsvField field) {
        if (detailHeaders.get(field.getIndex())) {
            return !IS_EXECUTION.test(field.getText())
                    && !field.isMissingValueMarker()
                    && field.hasColumnValue(IS_EXECUTION);
        }
        return multilegHeaders.get(field.getIndex())
                && MULTILEG_SUMMARY.matcher(field.getText()).matches()
                && field.hasColumnValue(IS_LEG);
    }
}
