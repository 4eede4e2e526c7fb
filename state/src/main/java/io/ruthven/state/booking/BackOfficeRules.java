package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowBooking;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.position.Balance;
import java.util.List;

/** Computes the row changes of back-office bookings other than corporate actions. Changes nothing. */
final class BackOfficeRules {
    private final BookingContext context;

    BackOfficeRules(BookingContext context) {
        this.context = context;
    }

    List<RowChange> computeChanges(BackOfficeBooking booking) {
        rejectIf(booking instanceof Reversal, Reason.UNSUPPORTED_VERSION);
        if (booking instanceof Transfer transfer) {
            context.requireInstrument(transfer.instrumentId());
            return List.of(
                    evaluatePurchase(transfer, transfer.fromAccountId()).negate(),
                    evaluatePurchase(transfer, transfer.toAccountId()));
        }
        RowBooking row = (RowBooking) booking;
        context.requireInstrument(row.instrumentId());
        context.requireAccount(row.accountId());
        if (row instanceof OpeningPosition) {
            Balance balance = context.book().findBalance(row.accountId(), row.instrumentId());
            rejectIf(balance != null && balance.firstTradeDate() < row.id().getEpochDay(), Reason.ROW_HAS_BALANCE);
        }
        return List.of(new RowChange(row.accountId(), row.instrumentId(), row.quantity(), row.cash()));
    }

    private RowChange evaluatePurchase(Transfer transfer, int accountId) {
        return context.evaluateExecution(
                new Execution(accountId, transfer.instrumentId(), transfer.quantity(), transfer.price(), 0));
    }
}
