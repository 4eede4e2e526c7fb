package io.ruthven.state.booking;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.number.Int128;
import java.math.BigInteger;

/** The unscaled quantity and cash that a row would have, which may be out of range. */
record RowTotal(BigInteger quantity, BigInteger cash) {
    RowTotal(long quantity, Int128 cash) {
        this(BigInteger.valueOf(quantity), cash.toBigInteger());
    }

    RowTotal addDelta(Delta delta) {
        return new RowTotal(
                quantity.add(BigInteger.valueOf(delta.quantity())),
                cash.add(delta.cash().toBigInteger()));
    }

    void rejectIfOutOfRange() {
        RejectionException.rejectIf(quantity.bitLength() >= Long.SIZE || !Int128.canRepresent(cash), Reason.OVERFLOW);
    }
}
