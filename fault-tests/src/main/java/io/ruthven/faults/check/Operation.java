package io.ruthven.faults.check;

import java.math.BigDecimal;
import java.util.List;

/** The contents of one booking command. Its identity is its index in the {@link Script}. */
public sealed interface Operation {
    record Fill(int accountId, int instrumentId, BigDecimal quantity, BigDecimal price) implements Operation {}

    record Group(List<Fill> legs) implements Operation {}

    /** Books {@code receipt}, and its opposite in {@code fromAccountId}. */
    record Transfer(int fromAccountId, Fill receipt) implements Operation {}

    record Adjustment(Row change) implements Operation {}

    record Split(int instrumentId, int factor) implements Operation {}

    record Expiry(int instrumentId, BigDecimal settlementPrice) implements Operation {}

    sealed interface Amendment extends Operation {
        int originalId();
    }

    record Cancel(int originalId) implements Amendment {}

    record Correction(int originalId, Fill replacement) implements Amendment {}
}
