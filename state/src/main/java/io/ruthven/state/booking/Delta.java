package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.math.BigInteger;

/** A {@link RowChange} in the integer units of its instrument. Both amounts can be negated without overflow. */
record Delta(int accountId, int instrumentId, int epochDay, long quantity, Int128 cash) {
    /** Converts a change made by {@code booking}, or throws {@link RejectionException} if it is not representable. */
    static Delta of(RowChange change, Instrument instrument, Booking booking) {
        long quantity = convertToUnits(change.quantity(), instrument.quantityScale(), Long.SIZE)
                .longValue();
        Int128 cash = Int128.valueOf(convertToUnits(change.cash(), instrument.getCashScale(), 2 * Long.SIZE));
        // An opening position is the balance of the day before, which makes the row refuse a second one.
        int epochDay = booking.id().getEpochDay() - (booking instanceof OpeningPosition ? 1 : 0);
        return new Delta(change.accountId(), change.instrumentId(), epochDay, quantity, cash);
    }

    private static BigInteger convertToUnits(BigDecimal normalized, int scale, int bitCount) {
        rejectIf(normalized.scale() > scale, Reason.EXCESS_DECIMALS);
        BigInteger units = normalized.setScale(scale).unscaledValue();
        rejectIf(units.abs().bitLength() >= bitCount, Reason.OVERFLOW);
        return units;
    }
}
