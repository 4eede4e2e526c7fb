package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.Balance;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The unscaled quantity and cash that a row would have, which may be out of range. */
public record RowTotal(BigInteger quantity, BigInteger cash) {
    public RowTotal(long quantity, Int128 cash) {
        this(BigInteger.valueOf(quantity), cash.toBigInteger());
    }

    /** Returns the amounts of {@code row}, which are 0 if it is null. */
    public static RowTotal of(@Nullable Balance row) {
        return row == null
                ? new RowTotal(0, Int128.ZERO)
                : new RowTotal(row.quantity(), new Int128(row.cashHigh(), row.cashLow()));
    }

    public RowTotal addDelta(Delta delta) {
        return new RowTotal(
                quantity.add(BigInteger.valueOf(delta.quantity())),
                cash.add(delta.cash().toBigInteger()));
    }

    public void rejectIfOutOfRange() {
        RejectionException.rejectIf(quantity.bitLength() >= Long.SIZE || !Int128.canRepresent(cash), Reason.OVERFLOW);
    }
}
