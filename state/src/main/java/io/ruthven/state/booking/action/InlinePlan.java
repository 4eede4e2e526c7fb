package io.ruthven.state.booking.action;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.state.booking.action.CorporateActionPlan.Row;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.RejectionException;
import io.ruthven.state.catalog.Catalogs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Computes all changes of an action or a reversal in one pass, from immutable inputs and on any thread. A staged plan
 * must have the same outcome. Throws {@link RejectionException}.
 */
final class InlinePlan {
    private final long position;
    private final Catalogs catalogs;
    private final OpenHistory history;

    /** {@code catalogs} and {@code history} show the state directly before {@code position}. */
    InlinePlan(long position, Catalogs catalogs, OpenHistory history) {
        this.position = position;
        this.catalogs = catalogs;
        this.history = history;
    }

    /** Each element of {@code rowsByShard} is in key order. */
    BulkChanges planAction(CorporateAction action, List<DatedRows> rowsByShard) {
        CorporateActionPlan plan = new CorporateActionPlan(action, position, catalogs);
        BulkChanges changes = new BulkChanges(action, plan.getUnitsEpochDay());
        LaterQuantities later = history.findLaterQuantities(action, findLastEpochDay(rowsByShard));
        List<Integer> inexactAccountIds = new ArrayList<>();
        boolean[] hasOverflow = {false};
        mergeRows(rowsByShard, row -> {
            try {
                plan.planRow(row, later, changes);
            } catch (RejectionException e) {
                if (action instanceof Retirement) {
                    throw e;
                } else if (e.getResult().reason() == Reason.OVERFLOW) {
                    hasOverflow[0] = true;
                } else if (inexactAccountIds.size() < HistoryEntry.MAX_CHANGE_COUNT) {
                    inexactAccountIds.add(row.accountId());
                }
            }
        });
        // Excess decimals in any row take precedence over an overflow in an earlier one.
        if (!inexactAccountIds.isEmpty()) {
            rejectIf(!catalogs.getLog().hasFeature(Feature.DATED_ACTIONS), Reason.EXCESS_DECIMALS);
            throw CorporateActionPlan.createRejection(action, plan.getInexactReason(), position, inexactAccountIds);
        }
        rejectIf(hasOverflow[0], Reason.OVERFLOW);
        rejectIf(changes.isEmpty() && plan.requiresChange(), Reason.NOT_RETIRABLE);
        changes.setGeneratedInstrument(plan.findGeneratedInstrument());
        return changes;
    }

    BulkChanges planReversal(Reversal reversal, BookedAction<?> reversed) {
        if (!catalogs.getLog().hasFeature(Feature.ORDER_INDEPENDENT_ACTIONS)) {
            BulkChanges changes = new BulkChanges(reversal, reversal.id().getEpochDay());
            history.readChanges(
                    reversed,
                    change -> changes.addChange(
                            change.negate(), CorporateActionPlan.requireInstrument(catalogs, change.instrumentId())));
            return changes;
        }
        BulkChanges changes = new BulkChanges(reversal, reversed.getEpochDay());
        ReversalPlan plan = new ReversalPlan(reversal, reversed, position, catalogs);
        if (!catalogs.getLog().hasFeature(Feature.STAGED_PLANS)) {
            history.readDatedChanges(reversed, dated -> plan.negateChange(dated, changes));
            return changes;
        }
        List<DatedChange> recorded = new ArrayList<>();
        history.readDatedChanges(reversed, recorded::add);
        // A staged plan is in account order.
        recorded.sort(Comparator.comparingInt(dated -> dated.change().accountId()));
        recorded.forEach(dated -> plan.negateChange(dated, changes));
        return changes;
    }

    /** Passes the rows of all shards to {@code consumer} in key order. */
    private static void mergeRows(List<DatedRows> rowsByShard, Consumer<Row> consumer) {
        int[] nextRows = new int[rowsByShard.size()];
        for (int remaining =
                        rowsByShard.stream().mapToInt(DatedRows::getRowCount).sum();
                remaining > 0;
                remaining--) {
            int shard = findShardOfLowestKey(rowsByShard, nextRows);
            DatedRows datedRows = rowsByShard.get(shard);
            RowBatch rows = datedRows.getRows();
            int row = nextRows[shard]++;
            consumer.accept(new Row(
                    rows.getAccountId(row),
                    rows.getQuantity(row),
                    new Int128(rows.getCashHigh(row), rows.getCashLow(row)),
                    datedRows.getFirstTradeDate(row),
                    datedRows.getLastTradeDate(row)));
        }
    }

    private static int findShardOfLowestKey(List<DatedRows> rowsByShard, int[] nextRows) {
        int lowestShard = 0;
        long lowestKey = Long.MAX_VALUE;
        for (int shard = 0; shard < nextRows.length; shard++) {
            RowBatch rows = rowsByShard.get(shard).getRows();
            if (nextRows[shard] < rows.getRowCount() && rows.getKey(nextRows[shard]) < lowestKey) {
                lowestShard = shard;
                lowestKey = rows.getKey(nextRows[shard]);
            }
        }
        return lowestShard;
    }

    private static int findLastEpochDay(List<DatedRows> rowsByShard) {
        return rowsByShard.stream()
                .flatMapToInt(rows -> IntStream.range(0, rows.getRowCount()).map(rows::getLastTradeDate))
                .max()
                .orElse(-1);
    }
}
