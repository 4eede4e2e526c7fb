package io.ruthven.state.booking.context;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;

/** A {@link RowChange} in the integer units of its instrument. Both amounts can be negated without overflow. */
public record Delta(int accountId, int instrumentId, int tradeDate, long quantity, Int128 cash) {
    /** Converts a change, or throws {@link RejectionException} if it is not representable. */
    public static Delta of(RowChange change, InstrumentUnits units, int tradeDate) {
        long quantity = convertToUnits(change.quantity(), units.quantityScale(), Long.SIZE)
                .low();
        Int128 cash = convertToUnits(change.cash(), units.getCashScale(), 2 * Long.SIZE);

        return new Delta(change.accountId(), change.instrumentId(), tradeDate, quantity, cash);
    }

    private static Int128 convertToUnits(BigDecimal normalized, int scale, int bitCount) {
        rejectIf(normalized.scale() > scale, Reason.EXCESS_DECIMALS);
        BigDecimal rescaled = normalized.setScale(scale);
        if (rescaled.precision() <= Decimals.MAX_SCALE) {
            return Int128.valueOf(Decimals.getUnscaledLong(rescaled));
        }
        BigInteger units = rescaled.unscaledValue();
        rejectIf(units.abs().bitLength() >= bitCount, Reason.OVERFLOW);
        return Int128.valueOf(units);
    }
}
