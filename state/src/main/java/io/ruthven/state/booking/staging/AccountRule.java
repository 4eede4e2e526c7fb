package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.Balance;
import io.ruthven.state.booking.action.CorporateActionPlan;
import io.ruthven.state.booking.action.CorporateActionPlan.Row;
import io.ruthven.state.booking.action.DatedChangeReader;
import io.ruthven.state.booking.action.LaterQuantities;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.action.ReversalPlan;
import io.ruthven.state.booking.staging.PlanFailures.Check;

/** Derives the changes of one account from its rows and from what a scan of the history has found. */
sealed interface AccountRule {
    /** Scans {@code history} up to its last position, and returns the reader to which all later records must be passed. */
    DatedChangeReader scanHistory(OpenHistory history, int lastEpochDay);

    /** Throws {@link RejectionException}. */
    void planAccount(int accountId, PlanRows rows, AccountPlan changes);

    /** Returns the check that a rejection by {@link #planAccount} counts as. */
    Check classifyRejection(Result result);

    int getUnitsEpochDay();

    /** The rule of a split, an expiry or a retirement. */
    record OfAction(CorporateAction action, CorporateActionPlan plan, LaterQuantities later) implements AccountRule {
        @Override
        public DatedChangeReader scanHistory(OpenHistory history, int lastEpochDay) {
            return history.readLaterQuantities(action, lastEpochDay, later);
        }

        @Override
        public void planAccount(int accountId, PlanRows rows, AccountPlan changes) {
            Balance row = rows.findBalance(accountId, action.instrumentId());
            if (row != null) {
                Int128 cash = new Int128(row.cashHigh(), row.cashLow());
                plan.planRow(
                        new Row(accountId, row.quantity(), cash, row.firstTradeDate(), row.lastTradeDate()),
                        later,
                        changes);
            }
        }

        @Override
        public Check classifyRejection(Result result) {
            return action instanceof Retirement || result.reason() == Reason.OVERFLOW ? Check.ROW : Check.DECIMALS;
        }

        @Override
        public int getUnitsEpochDay() {
            return plan.getUnitsEpochDay();
        }
    }

    /** The rule of a reversal. {@code negations} has the negated changes that the history has shown so far. */
    record OfReversal(PlanSubject subject, PlanTerms terms, ReversalPlan plan, ChangeStore negations)
            implements AccountRule {
        @Override
        public DatedChangeReader scanHistory(OpenHistory history, int lastEpochDay) {
            return history.readDatedChanges(
                    history.findBookedAction(subject.action(), subject.reversedPosition()), dated -> {
                        AccountPlan negation = new AccountPlan(subject, terms);
                        plan.negateChange(dated, negation);
                        negations.appendChanges(dated.change().accountId(), negation.getChanges());
                    });
        }

        @Override
        public void planAccount(int accountId, PlanRows rows, AccountPlan changes) {
            negations.listChanges(accountId).forEach(changes::addStagedChange);
        }

        @Override
        public Check classifyRejection(Result result) {
            return Check.ROW;
        }

        @Override
        public int getUnitsEpochDay() {
            return subject.action().id().getEpochDay();
        }
    }
}
