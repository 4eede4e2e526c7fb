package io.ruthven.fix;

import io.ruthven.csv.booking.Currencies;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The tags that identify an instrument. Symbol (55) alone is often an option's underlying or a future's product, so the
 * key also has each qualifier that the report states, as in {@code ACME|167=OPT|200=202603|201=0|202=180}.
 *
 * @param conditionalTags tags that most reports state, and that distinguish only some instruments
 */
record InstrumentKey(int symbolTag, List<Integer> qualifierTags, Set<Integer> conditionalTags) {
    /** SymbolSfx, SecurityType, MaturityMonthYear, PutOrCall, StrikePrice, MaturityDay, OptAttribute, CouponRate, CFICode, MaturityDate, SecuritySubType. */
    private static final List<Integer> DEFAULT_QUALIFIER_TAGS =
            List.of(65, 167, 200, 201, 202, 205, 206, 223, 461, 541, 762);

    /** A leg has the same key as a report of that instrument, and states it in these tags. */
    private static final Map<Integer, Integer> LEG_TAGS = Map.ofEntries(
            Map.entry(63, 587),
            Map.entry(64, 588),
            Map.entry(65, 601),
            Map.entry(167, 609),
            Map.entry(200, 610),
            Map.entry(201, 1358),
            Map.entry(202, 612),
            Map.entry(206, 613),
            Map.entry(207, 616),
            Map.entry(223, 615),
            Map.entry(461, 608),
            Map.entry(541, 611),
            Map.entry(762, 764));

    /** Regular, cash, T+1 to T+5 and FX spot next. */
    private static final Set<String> REGULAR_SETTLEMENTS = Set.of("0", "1", "2", "3", "4", "5", "9", "C");

    /** Regular, cash, T+1 and T+2. */
    private static final Set<String> SPOT_SETTLEMENTS = Set.of("0", "1", "2", "3");

    private static final String FUTURE_SETTLEMENT = "6";

    /** A week of holidays can delay a settlement that the report calls regular. */
    private static final int MAX_REGULAR_SETTLEMENT_DAYS = 14;

    private static final int MAX_UNLABELLED_SETTLEMENT_DAYS = 7;

    private static final Pattern CURRENCY_PAIR = Pattern.compile("([A-Z]{3})[-/._]?([A-Z]{3})");

    static InstrumentKey createDefault(int symbolTag, Set<Integer> ignoredTags) {
        return new InstrumentKey(
                symbolTag,
                removeTags(DEFAULT_QUALIFIER_TAGS, ignoredTags),
                Set.copyOf(removeTags(
                        List.of(Tags.SECURITY_ID, Tags.SETTL_TYPE, Tags.SETTL_DATE, Tags.SECURITY_EXCHANGE),
                        ignoredTags)));
    }

    String formatKey(FieldList fields, boolean isLeg, LocalDate tradeDate) {
        String key = fields.getText(symbolTag);
        for (int tag : qualifierTags) {
            int sourceTag = getSourceTag(tag, isLeg);
            if (fields.hasTag(sourceTag)) {
                String value = tag == Tags.STRIKE_PRICE || tag == Tags.COUPON_RATE
                        ? fields.getDecimal(sourceTag).stripTrailingZeros().toPlainString()
                        : fields.getText(sourceTag);
                key = describesCommonStock(tag, value) ? key : key + formatQualifier(tag, value);
            }
        }
        String settlement = formatSettlement(fields, isLeg, tradeDate);
        return settlement.isEmpty() ? key : key + settlement;
    }

    /** Returns the value of one of {@link #conditionalTags}, or an empty string. */
    String findConditionalValue(FieldList fields, int tag, boolean isLeg) {
        int sourceTag = getSourceTag(tag, isLeg);
        return fields.hasTag(sourceTag) && conditionalTags.contains(tag) ? fields.getText(sourceTag) : "";
    }

    static int getSourceTag(int tag, boolean isLeg) {
        return isLeg ? LEG_TAGS.getOrDefault(tag, tag) : tag;
    }

    static String formatQualifier(int tag, String value) {
        return "|" + tag + "=" + value;
    }

    /** A forward without a maturity differs from the spot trade and from other forwards only in its settlement. */
    private String formatSettlement(FieldList fields, boolean isLeg, LocalDate tradeDate) {
        if (fields.hasTag(getSourceTag(Tags.MATURITY_MONTH_YEAR, isLeg))
                || fields.hasTag(getSourceTag(Tags.MATURITY_DATE, isLeg))) {
            return "";
        }
        String type = findConditionalValue(fields, Tags.SETTL_TYPE, isLeg);
        String date = findConditionalValue(fields, Tags.SETTL_DATE, isLeg);
        boolean mayBeCurrencyForward = mayBeCurrencyForward(fields, isLeg);
        boolean isRegular = (mayBeCurrencyForward ? SPOT_SETTLEMENTS : REGULAR_SETTLEMENTS).contains(type);
        boolean hasForwardPoints = !isLeg
                && fields.hasTag(Tags.LAST_FORWARD_POINTS)
                && fields.getDecimal(Tags.LAST_FORWARD_POINTS).signum() != 0;
        if (date.isEmpty()) {
            if (!type.isEmpty() && !isRegular) {
                return formatQualifier(Tags.SETTL_TYPE, type);
            }
            return hasForwardPoints && mayBeCurrencyForward && conditionalTags.contains(Tags.SETTL_TYPE)
                    ? formatQualifier(Tags.SETTL_TYPE, FUTURE_SETTLEMENT)
                    : "";
        }
        // SettlDate overrides SettlType. Without a holiday calendar, a date after T+2 may be that of a forward.
        LocalDate lastSpotDate = mayBeCurrencyForward
                ? addWeekday(addWeekday(tradeDate))
                : tradeDate.plusDays(isRegular ? MAX_REGULAR_SETTLEMENT_DAYS : MAX_UNLABELLED_SETTLEMENT_DAYS);
        return fields.getDate(getSourceTag(Tags.SETTL_DATE, isLeg)).isAfter(lastSpotDate)
                ? formatQualifier(Tags.SETTL_DATE, date)
                : "";
    }

    private boolean mayBeCurrencyForward(FieldList fields, boolean isLeg) {
        String securityType = fields.findText(getSourceTag(Tags.SECURITY_TYPE, isLeg));
        if (securityType.equals("FOR") || securityType.startsWith("FX")) {
            return !securityType.equals("FXSPOT");
        }
        Matcher pair = CURRENCY_PAIR.matcher(fields.getText(symbolTag));
        return pair.lookingAt() && Currencies.isKnownCode(pair.group(1)) && Currencies.isKnownCode(pair.group(2));
    }

    private static LocalDate addWeekday(LocalDate date) {
        return date.plusDays(
                switch (date.getDayOfWeek()) {
                    case FRIDAY -> 3;
                    case SATURDAY -> 2;
                    default -> 1;
                });
    }

    private static List<Integer> removeTags(List<Integer> tags, Set<Integer> ignoredTags) {
        return tags.stream().filter(tag -> !ignoredTags.contains(tag)).toList();
    }

    private static boolean describesCommonStock(int tag, String value) {
        return switch (tag) {
            case Tags.SECURITY_TYPE -> value.equals("CS") || value.equals("NONE");
            case Tags.CFI_CODE -> value.startsWith("ES");
            case Tags.STRIKE_PRICE, Tags.COUPON_RATE -> value.equals("0");
            default -> false;
        };
    }
}
