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
import java.util.stream.Stream;

/** The rules of docs/bookings.md in their plainest form. */
final class PortfolioModel {
    private final Script script;
    private final BitSet alteredIds;
    private final Map<Integer, Map<Integer, Row>> rowsByAccount = new HashMap<>();
    private final Map<Integer, List<Integer>> amendmentIdsByOriginal = new HashMap<>();
    private final Map<Integer, BigDecimal> splitFactors = new HashMap<>();
    private final BitSet appliedIds = new BitSet();
    private long changeFingerprint;

    /** The fills in {@code alteredIds} were applied with their altered contents. */
    PortfolioModel(Script script, BitSet alteredIds) {
        this.alteredIds = alteredIds;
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
        } else if (operation instanceof Operation.Split split) {
            tradeAllRows(split.instrumentId(), split.instrumentId(), split.factor() - 1, BigDecimal.ZERO);
            splitFactors.put(split.instrumentId(), BigDecimal.valueOf(split.factor()));
        } else if (operation instanceof Operation.Expiry expiry) {
            tradeAllRows(
                    expiry.instrumentId(), Script.DELIVERED_INSTRUMENT_ID, expiry.deliveredQuantity(), BigDecimal.ONE);
            tradeAllRows(expiry.instrumentId(), expiry.instrumentId(), -1, expiry.settlementPrice());
        } else if (operation instanceof Operation.Retirement retirement) {
            for (Row row : listRows(retirement.instrumentId())) {
                addChange(row.negateAmounts());
                addChange(new Row(row.accountId(), Script.CASH_INSTRUMENT_ID, BigDecimal.ZERO, row.cash()));
            }
        } else {
            streamChanges(operation).forEach(this::addChange);
        }
        return changeFingerprint;
    }

    /** Returns the changes of an operation whose effect does not depend on the state. */
    private Stream<Row> streamChanges(Operation operation) {
        if (operation instanceof Operation.Group group) {
            return group.legs().stream().map(PortfolioModel::computeChange);
        }
        if (operation instanceof Operation.EarlyFill early) {
            return Stream.of(computeChange(early.fill()));
        }
        if (operation instanceof Operation.Transfer transfer) {
            Row receipt = computeChange(transfer.receipt());
            return Stream.of(
                    receipt,
                    new Row(transfer.fromAccountId(), receipt.instrumentId(), receipt.quantity(), receipt.cash())
                            .negateAmounts());
        }
        if (operation instanceof Operation.BackOfficeGroup group) {
            return Stream.concat(streamChanges(group.adjustment()), streamChanges(group.transfer()));
        }
        if (operation instanceof Operation.Reversal reversal) {
            return streamChanges(script.getOperation(reversal.originalId())).map(Row::negateAmounts);
        }
        if (operation instanceof Operation.Opening opening) {
            return Stream.of(opening.balance());
        }
        return operation instanceof Operation.Adjustment adjustment ? Stream.of(adjustment.change()) : Stream.empty();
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

    String digestScan(String desk, int instrumentId) {
        return Row.digestRows(rowsByAccount.entrySet().stream()
                .filter(account ->
                        desk.isEmpty() || Script.getDesk(account.getKey()).equals(desk))
                .flatMap(account -> instrumentId == 0
                        ? account.getValue().values().stream()
                        : Stream.ofNullable(account.getValue().get(instrumentId)))
                .sorted(Comparator.comparingInt(Row::accountId).thenComparingInt(Row::instrumentId)));
    }

    long countNonZeroRows() {
        return rowsByAccount.values().parallelStream()
                .flatMap(rows -> rows.values().stream())
                .filter(row -> !row.isZero())
                .count();
    }

    /** Makes every account buy {@code quantityFactor} of {@code boughtId} for each unit of {@code instrumentId}. */
    private void tradeAllRows(int instrumentId, int boughtId, int quantityFactor, BigDecimal price) {
        for (Row row : listRows(instrumentId)) {
            BigDecimal quantity = row.quantity().multiply(BigDecimal.valueOf(quantityFactor));
            addChange(computeChange(new Fill(row.accountId(), boughtId, quantity, price)));
        }
    }

    private List<Row> listRows(int instrumentId) {
        return rowsByAccount.values().parallelStream()
                .map(accountRows -> accountRows.get(instrumentId))
                .filter(Objects::nonNull)
                .toList();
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
        Fill contents = alteredIds.get(fillId) ? original.negateQuantity() : original;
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
