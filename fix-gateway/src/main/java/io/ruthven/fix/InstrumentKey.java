package io.ruthven.fix;

import java.util.List;
import java.util.Map;

/**
 * The tags that identify an instrument. Symbol (55) alone is often an option's underlying or a future's product, so the
 * key also has each qualifier that the report states, as in {@code ACME|167=OPT|200=202603|201=0|202=180}.
 */
record InstrumentKey(int symbolTag, List<Integer> qualifierTags) {
    /** SymbolSfx, SecurityType, MaturityMonthYear, PutOrCall, StrikePrice, MaturityDay, OptAttribute, CouponRate, CFICode, MaturityDate. */
    static final List<Integer> DEFAULT_QUALIFIER_TAGS = List.of(65, 167, 200, 201, 202, 205, 206, 223, 461, 541);

    /** A leg has the same key as a report of that instrument, and states it in these tags. */
    private static final Map<Integer, Integer> LEG_TAGS =
            Map.of(65, 601, 167, 609, 200, 610, 201, 1358, 202, 612, 206, 613, 223, 615, 461, 608, 541, 611);

    String formatKey(FieldList fields, boolean isLeg) {
        String key = fields.getText(symbolTag);
        for (int tag : qualifierTags) {
            int sourceTag = isLeg ? LEG_TAGS.getOrDefault(tag, tag) : tag;
            if (fields.hasTag(sourceTag)) {
                String value = tag == Tags.STRIKE_PRICE || tag == Tags.COUPON_RATE
                        ? fields.getDecimal(sourceTag).stripTrailingZeros().toPlainString()
                        : fields.getText(sourceTag);
                key = describesCommonStock(tag, value) ? key : key + "|" + tag + "=" + value;
            }
        }
        return key;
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
