package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.position.Balance;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/** Computes the row changes of back-office bookings. Changes nothing. */
final class BackOfficeRules {
    private final BookingContext context;

    BackOfficeRules(BookingContext context) {
        this.context = context;
    }

    List<RowChange> computeChanges(BackOfficeBooking booking) {
        Instrument instrument = context.requireInstrument(booking.instrumentId());
        if (booking instanceof OpeningPosition opening) {
            context.requireAccount(opening.accountId());
            Balance balance = context.book().findBalance(opening.accountId(), instrument.id());
            rejectIf(balance != null && balance.firstTradeDate() < opening.id().getEpochDay(), Reason.ROW_HAS_BALANCE);
            return List.of(new RowChange(opening.accountId(), instrument.id(), opening.quantity(), opening.cash()));
        }
        if (booking instanceof Adjustment adjustment) {
            context.requireAccount(adjustment.accountId());
            return List.of(
                    new RowChange(adjustment.accountId(), instrument.id(), adjustment.quantity(), adjustment.cash()));
        }
        if (booking instanceof Transfer transfer) {
            return List.of(
                    evaluatePurchase(transfer, transfer.fromAccountId()).negate(),
                    evaluatePurchase(transfer, transfer.toAccountId()));
        }
        if (booking instanceof Expiry expiry) {
            BigDecimal price = expiry.settlementPrice();
            rejectIf(price.scale() > instrument.priceScale(), Reason.EXCESS_DECIMALS);
            return mapOpenRows(
                    instrument,
                    (accountId, units) -> RowChange.ofPurchase(
                            accountId,
                            instrument.id(),
                            new BigDecimal(units.negate(), instrument.quantityScale()),
                            price,
                            instrument.multiplier()));
        }
        return mapOpenRows(instrument, (accountId, units) -> splitRow((Split) booking, instrument, accountId, units));
    }

    private RowChange evaluatePurchase(Transfer transfer, int accountId) {
        return context.evaluateExecution(
                new Execution(accountId, transfer.instrumentId(), transfer.quantity(), transfer.price(), 0));
    }

    private static RowChange splitRow(Split split, Instrument instrument, int accountId, BigInteger units) {
        BigInteger[] quotientAndRemainder = units.multiply(BigInteger.valueOf(split.numerator()))
                .divideAndRemainder(BigInteger.valueOf(split.denominator()));
        rejectIf(quotientAndRemainder[1].signum() != 0, Reason.EXCESS_DECIMALS);
        BigDecimal quantity = new BigDecimal(quotientAndRemainder[0].subtract(units), instrument.quantityScale());
        return new RowChange(accountId, instrument.id(), quantity, BigDecimal.ZERO);
    }

    /** Maps the account ID and unscaled quantity of each row that is not flat, in account order. */
    private List<RowChange> mapOpenRows(Instrument instrument, BiFunction<Integer, BigInteger, RowChange> mapper) {
        List<RowChange> changes = new ArrayList<>();
        for (int accountId : context.book().findAccounts(instrument.id())) {
            Balance balance = Objects.requireNonNull(context.book().findBalance(accountId, instrument.id()));
            if (balance.quantity() != 0) {
                changes.add(mapper.apply(accountId, BigInteger.valueOf(balance.quantity())));
            }
        }
        return changes;
    }
}
