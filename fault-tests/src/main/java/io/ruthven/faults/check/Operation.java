package io.ruthven.faults.check;

import java.math.BigDecimal;
import java.util.List;

/** The contents of one booking command. Its identity is its index in the {@link Script}. */
public sealed interface Operation {
    record Fill(int accountId, int instrumentId, BigDecimal quantity, BigDecimal price) implements Operation {
        /** Returns the contents of an {@linkplain Outcome#isAltered altered} submission. */
        public Fill negateQuantity() {
            return new Fill(accountId, instrumentId, quantity.negate(), price);
        }
    }

    /** A fill of an undefined instrument. It and all its copies must be rejected. */
    record InvalidFill(Fill fill) implements Operation {}

    /** A fill that is sent just before the definition of its account, and is refused until then. */
    record EarlyFill(Fill fill) implements Operation {}

    record Group(List<Fill> legs) implements Operation {}

    /** Books {@code receipt}, and its opposite in {@code fromAccountId}. */
    record Transfer(int fromAccountId, Fill receipt) implements Operation {}

    record Adjustment(Row change) implements Operation {}

    record BackOfficeGroup(Adjustment adjustment, Transfer transfer) implements Operation {}

    record Opening(Row balance) implements Operation {}

    /** Moves the cash of the instrument's rows, which are flat, to {@link Script#CASH_INSTRUMENT_ID}. */
    record Retirement(int instrumentId) implements Operation {}

    /** Negates an adjustment, a transfer or an opening. It is refused until that has been applied. */
    record Reversal(int originalId) implements Operation {}

    /** Its ex-date follows the trade date of all other operations, so it also converts those that arrive later. */
    record Split(int instrumentId, int factor) implements Operation {}

    /** Each unit held delivers {@code deliveredQuantity} of {@link Script#DELIVERED_INSTRUMENT_ID} at a price of 1. */
    record Expiry(int instrumentId, BigDecimal settlementPrice, int deliveredQuantity) implements Operation {}

    sealed interface Amendment extends Operation {
        int originalId();
    }

    record Cancel(int originalId) implements Amendment {}

    record Correction(int originalId, Fill replacement) implements Amendment {}
}
