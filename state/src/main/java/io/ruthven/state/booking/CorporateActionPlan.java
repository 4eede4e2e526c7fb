package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import io.ruthven.state.catalog.LogState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/**
 * The effect of a split or an expiry, as a pure function of the rows of its instrument. These can be millions, so a
 * worker can compute it, it keeps no object per row, and committing it only copies bytes.
 */
final class CorporateActionPlan {
    private final CorporateAction action;
    private final long position;
    private final InstrumentUnits units;
    private final OverflowGuard.DeltaSet deltas = new OverflowGuard.DeltaSet();
    private final EncodedChanges changes = new EncodedChanges();
    private Reason rejection = Reason.NONE;

    /** {@code rowsByShard} are the instrument's rows directly before {@code position}, each batch in key order. */
    CorporateActionPlan(CorporateAction action, long position, InstrumentUnits units, List<RowBatch> rowsByShard) {
        this.action = action;
        this.position = position;
        this.units = units;
        if (action instanceof Expiry expiry && expiry.settlementPrice().scale() > units.priceScale()) {
            rejection = Reason.EXCESS_DECIMALS;
        }
        int[] nextRows = new int[rowsByShard.size()];
        int rowCount = rowsByShard.stream().mapToInt(RowBatch::getRowCount).sum();
        // Excess decimals in any row take precedence over an overflow in an earlier one.
        for (int count = 0; count < rowCount && rejection != Reason.EXCESS_DECIMALS; count++) {
            int shard = findShardOfLowestKey(rowsByShard, nextRows);
            try {
                planRow(rowsByShard.get(shard), nextRows[shard]++);
            } catch (RejectionException e) {
                rejection = e.getReason();
            }
        }
    }

    boolean isFor(CorporateAction otherAction, long otherPosition) {
        return position == otherPosition && action.equals(otherAction);
    }

    /** Applies and records the action, or throws {@link RejectionException}. */
    Result commit(BookingContext context, String principal) {
        rejectIf(rejection != Reason.NONE, rejection);
        LogState log = context.catalogs().getLog();
        Result result = Result.ofApplied(position);
        context.book().addDeltas(action.instrumentId(), action.id().getEpochDay(), deltas);
        context.recorder().recordBooking(action, result, principal, changes);
        context.catalogs().getReference().putVersion1Action(action.instrumentId(), position);
        context.counters().countBooking(action, position, log.getTimestampMicros());
        return result;
    }

    private void planRow(RowBatch rows, int row) {
        if (rows.getQuantity(row) == 0) {
            return;
        }
        RowChange change = computeChange(rows.getAccountId(row), BigInteger.valueOf(rows.getQuantity(row)));
        Delta delta = Delta.of(change, units, action);
        new RowTotal(rows.getQuantity(row), new Int128(rows.getCashHigh(row), rows.getCashLow(row)))
                .addDelta(delta)
                .rejectIfOutOfRange();
        changes.addChange(change);
        deltas.addDelta(delta);
    }

    private RowChange computeChange(int accountId, BigInteger unscaledQuantity) {
        if (action instanceof Expiry expiry) {
            return RowChange.ofPurchase(
                    accountId,
                    action.instrumentId(),
                    new BigDecimal(unscaledQuantity.negate(), units.quantityScale()),
                    expiry.settlementPrice(),
                    units.multiplier());
        }
        Split split = (Split) action;
        BigInteger[] quotientAndRemainder = unscaledQuantity
                .multiply(BigInteger.valueOf(split.numerator()))
                .divideAndRemainder(BigInteger.valueOf(split.denominator()));
        rejectIf(quotientAndRemainder[1].signum() != 0, Reason.EXCESS_DECIMALS);
        BigDecimal quantity = new BigDecimal(quotientAndRemainder[0].subtract(unscaledQuantity), units.quantityScale());
        return new RowChange(accountId, action.instrumentId(), quantity, BigDecimal.ZERO);
    }

    private static int findShardOfLowestKey(List<RowBatch> rowsByShard, int[] nextRows) {
        int lowestShard = 0;
        long lowestKey = Long.MAX_VALUE;
        for (int shard = 0; shard < nextRows.length; shard++) {
            RowBatch rows = rowsByShard.get(shard);
            if (nextRows[shard] < rows.getRowCount() && rows.getKey(nextRows[shard]) < lowestKey) {
                lowestShard = shard;
                lowestKey = rows.getKey(nextRows[shard]);
            }
        }
        return lowestShard;
    }
}
