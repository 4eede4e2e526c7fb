package io.ruthven.faults.check;

import io.ruthven.faults.check.Operation.Amendment;
import io.ruthven.faults.check.Operation.Fill;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The rules of docs/bookings.md in their plainest form. */
final class PortfolioModel {
    private final Script script;
    private final Map<Integer, Map<Integer, Row>> rowsByAccount = new HashMap<>();
    private final Map<Integer, List<Integer>> amendmentIdsByOriginal = new HashMap<>();
    private final Map<Integer, BigDecimal> splitFactors = new HashMap<>();
    private final BitSet appliedIds = new BitSet();
    private long changeFingerprint;

    PortfolioModel(Script script) {
        this.script = script;
    }

    /** Returns the sum of {@link Row#computeFingerprint} over the operation's changes. */
    long applyOperation(int id) {
        changeFingerprint = 0;
        Operation operation = script.getOperation(id);
        appliedIds.set(id);
        if (operation instanceof Fill fill) {
            findChange(id, fill).ifPresent(this::addChange);
        } else if (operation instanceof Amendment amendment) {
            applyAmendment(id, amendment);
        } else if (operation instanceof Operation.Group group) {
            group.legs().forEach(leg -> addChange(computeChange(leg)));
        } else if (operation instanceof Operation.Transfer transfer) {
            Fill receipt = transfer.receipt();
            addChange(computeChange(receipt));
            addChange(computeChange(new Fill(
                    transfer.fromAccountId(),
                    receipt.instrumentId(),
                    receipt.quantity().negate(),
                    receipt.price())));
        } else if (operation instanceof Operation.Split split) {
            tradeAllRows(split.instrumentId(), split.instrumentId(), split.factor() - 1, BigDecimal.ZERO);
            splitFactors.put(split.instrumentId(), BigDecimal.valueOf(split.factor()));
        } else if (operation instanceof Operation.Expiry expiry) {
            tradeAllRows(
                    expiry.instrumentId(), Script.DELIVERED_INSTRUMENT_ID, expiry.deliveredQuantity(), BigDecimal.ONE);
            tradeAllRows(expiry.instrumentId(), expiry.instrumentId(), -1, expiry.settlementPrice());
        } else if (operation instanceof Operation.AdjustmentGroup group) {
            group.changes().forEach(this::addChange);
        } else if (operation instanceof Operation.Reversal reversal) {
            addChange(((Operation.Adjustment) script.getOperation(reversal.originalId()))
                    .change()
                    .negateAmounts());
        } else {
            addChange(((Operation.Adjustment) operation).change());
        }
        return changeFingerprint;
    }

    void addChange(Row change) {
        BigDecimal quantity =
                change.quantity().multiply(splitFactors.getOrDefault(change.instrumentId(), BigDecimal.ONE));
        Row converted = new Row(change.accountId(), change.instrumentId(), quantity, change.cash());
        changeFingerprint += converted.computeFingerprint();
        rowsByAccount
                .computeIfAbsent(change.accountId(), accountId -> new HashMap<>())
                .merge(change.instrumentId(), converted, Row::addAmounts);
    }

    Row getRow(int accountId, int instrumentId) {
        Row row = rowsByAccount.getOrDefault(accountId, Map.of()).get(instrumentId);
        return row != null ? row : new Row(accountId, instrumentId, BigDecimal.ZERO, BigDecimal.ZERO);
    }

    String formatAccount(int accountId) {
        return Row.formatRows(rowsByAccount.getOrDefault(accountId, Map.of()).values().stream()
                .sorted(Comparator.comparingInt(Row::instrumentId)));
    }

    long countNonZeroRows() {
        return rowsByAccount.values().parallelStream()
                .flatMap(rows -> rows.values().stream())
                .filter(row -> !row.isZero())
                .count();
    }

    /** Makes every account buy {@code quantityFactor} of {@code boughtId} for each unit of {@code instrumentId}. */
    private void tradeAllRows(int instrumentId, int boughtId, int quantityFactor, BigDecimal price) {
        List<Row> rows = rowsByAccount.values().parallelStream()
                .map(accountRows -> accountRows.get(instrumentId))
                .filter(Objects::nonNull)
                .toList();
        for (Row row : rows) {
            BigDecimal quantity = row.quantity().multiply(BigDecimal.valueOf(quantityFactor));
            addChange(computeChange(new Fill(row.accountId(), boughtId, quantity, price)));
        }
    }

    private void applyAmendment(int id, Amendment amendment) {
        findChangeOfChain(id).map(Row::negateAmounts).ifPresent(this::addChange);
        amendmentIdsByOriginal
                .computeIfAbsent(amendment.originalId(), key -> new ArrayList<>())
                .add(id);
        findChangeOfChain(id).ifPresent(this::addChange);
    }

    /** Returns the current effect of the fill that {@code id} leads to, or nothing while a link is missing. */
    private Optional<Row> findChangeOfChain(int id) {
        if (!appliedIds.get(id)) {
            return Optional.empty();
        }
        Operation operation = script.getOperation(id);
        return operation instanceof Amendment amendment
                ? findChangeOfChain(amendment.originalId())
                : findChange(id, (Fill) operation);
    }

    /** Returns the effect of a fill after its amendments, or nothing if it is cancelled. */
    private Optional<Row> findChange(int fillId, Fill original) {
        Fill contents = original;
        List<Integer> level = getAmendmentIds(fillId);
        while (!level.isEmpty()) {
            if (level.stream().anyMatch(id -> script.getOperation(id) instanceof Operation.Cancel)) {
                return Optional.empty();
            }
            // Execution times increase with the operation ID.
            int winnerId = Collections.max(level);
            contents = ((Operation.Correction) script.getOperation(winnerId)).replacement();
            level = level.stream().flatMap(id -> getAmendmentIds(id).stream()).toList();
        }
        return Optional.of(computeChange(contents));
    }

    private List<Integer> getAmendmentIds(int originalId) {
        return amendmentIdsByOriginal.getOrDefault(originalId, List.of());
    }

    private static Row computeChange(Fill fill) {
        BigDecimal cost = fill.quantity().multiply(fill.price()).multiply(Script.getMultiplier(fill.instrumentId()));
        return new Row(fill.accountId(), fill.instrumentId(), fill.quantity(), cost.negate());
    }
}
