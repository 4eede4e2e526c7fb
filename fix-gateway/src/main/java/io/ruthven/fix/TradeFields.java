package io.ruthven.fix;

import java.time.LocalDate;

/**
 * The fields of one trade.
 *
 * @param terms the instrument, quantity and price: {@code body} itself, or one of its legs
 * @param legNumber from 1, or 0 for the report itself
 */
record TradeFields(FieldList body, FieldList terms, int legNumber, LocalDate tradeDate) {
    boolean isLeg() {
        return legNumber > 0;
    }
}
