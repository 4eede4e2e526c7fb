package io.ruthven.state.booking.context;

import static io.ruthven.state.booking.context.OverflowGuard.getMagnitude;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.state.catalog.OpeningDates;
import io.ruthven.state.catalog.RowEdit;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceAllowances;
import io.ruthven.state.catalog.Watch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a sharded cluster as its rules see them: the resident ones, and the allowances that bound the others.
 *
 * <p>A single row that is missing reads as absent, and {@link #requireReadRows} then abandons the command before its
 * commit or its rejection. So one deferral names all the rows of a group, instead of one deferral each.
 */
public final class RemoteRows implements RowReader {
    private final ShardCatalog shards;
    private final SliceAllowances allowances;
    private final ResidentRows resident;
    private final Set<WatchTarget> missingRows = new LinkedHashSet<>();

    RemoteRows(ShardCatalog shards) {
        this.shards = shards;
        allowances = shards.getRows().getAllowances();
        resident = new ResidentRows(shards.getRows());
    }

    public ResidentRows getResidentRows() {
        return resident;
    }

    boolean hasRows(int instrumentId) {
        return shards.hasRows(instrumentId);
    }

    void markHasRows(int instrumentId) {
        shards.markHasRows(instrumentId);
    }

    boolean mayHaveRow(int accountId, int instrumentId) {
        return shards.getHighestKeys().mayHaveRow(accountId, instrumentId);
    }

    OpeningDates getOpeningDates() {
        return shards.getRows().getOpeningDates();
    }

    @Override
    public @Nullable Balance findBalance(int accountId, int instrumentId) {
        Watch watch = resident.findCoveringWatch(accountId, instrumentId);
        if (watch == null) {
            missingRows.add(WatchTarget.ofRow(accountId, instrumentId));
            return null;
        }
        RowValue row = watch.findRow(RowKey.pack(accountId, instrumentId));
        return row == null
                ? null
                : new Balance(row.quantity(), row.cashHigh(), row.cashLow(), row.firstTradeDate(), row.lastTradeDate());
    }

    @Override
    public int findFirstTradeDate(int accountId, int instrumentId) {
        Balance balance = findBalance(accountId, instrumentId);
        return balance == null ? Integer.MAX_VALUE : balance.firstTradeDate();
    }

    @Override
    public List<DatedRows> findInstrumentRows(int instrumentId) {
        List<DatedRows> rows = findResidentRows(instrumentId);
        if (rows != null) {
            return rows;
        }
        throw new MissingRowException(List.of(WatchTarget.ofInstrument(instrumentId)));
    }

    @Override
    public @Nullable CompletableFuture<List<DatedRows>> readInstrumentRows(int instrumentId) {
        List<DatedRows> rows = findResidentRows(instrumentId);
        return rows == null ? null : CompletableFuture.completedFuture(rows);
    }

    @Override
    public void requireReadRows() {
        if (!missingRows.isEmpty()) {
            MissingRowException exception = new MissingRowException(missingRows);
            missingRows.clear();
            throw exception;
        }
    }

    /** Requires that the account is defined. */
    Account readAccount(int accountId) {
        WatchTarget target = WatchTarget.ofAccount(accountId);
        Watch watch = resident.findWatch(target, Progress.LOADED);
        Account account = watch == null ? null : watch.findAccount(accountId);
        if (account == null) {
            throw new MissingRowException(List.of(target));
        }
        return account;
    }

    /** Returns whether {@code deltas} together need no read to exclude overflow. Changes nothing. */
    public boolean areWithinAllowances(List<Delta> deltas) {
        int chargedCount = 0;
        while (chargedCount < deltas.size() && tryCharge(deltas.get(chargedCount))) {
            chargedCount++;
        }
        for (Delta delta : deltas.subList(0, chargedCount)) {
            refundCharge(delta.accountId(), delta.quantity(), delta.cash().high());
        }
        return chargedCount == deltas.size();
    }

    boolean tryCharge(int accountId, int instrumentId, long quantity, long cashHigh) {
        return allowances.tryCharge(accountId, instrumentId, getMagnitude(quantity), getMagnitude(cashHigh));
    }

    void refundCharge(int accountId, long quantity, long cashHigh) {
        allowances.refundCharge(accountId, getMagnitude(quantity), getMagnitude(cashHigh));
    }

    /** Adds a change that {@link #tryCharge} has accepted. Allocates nothing unless the row is watched. */
    void addChargedDelta(int accountId, int instrumentId, int tradeDate, long quantity, long cashHigh, long cashLow) {
        shards.getHighestKeys().includeKey(accountId, instrumentId);
        long key = RowKey.pack(accountId, instrumentId);
        if (resident.mayBeWatched(key)) {
            resident.applyEdit(RowEdit.ofDelta(key, tradeDate, quantity, cashHigh, cashLow));
        }
    }

    /** Adds a checked change. Unless that can be charged, its row becomes large or is known not to be. */
    void addDelta(Delta delta) {
        if (!missingRows.isEmpty()) {
            throw new IllegalStateException(delta + " was committed without the rows " + missingRows);
        }
        Int128 cash = delta.cash();
        addChargedDelta(
                delta.accountId(), delta.instrumentId(), delta.tradeDate(), delta.quantity(), cash.high(), cash.low());
        if (!tryCharge(delta)) {
            long key = RowKey.pack(delta.accountId(), delta.instrumentId());
            Watch watch = resident.findCoveringWatch(delta.accountId(), delta.instrumentId());
            allowances.setLarge(
                    key,
                    watch == null || Objects.requireNonNull(watch.findRow(key)).isLarge());
        }
    }

    /** Makes every change of a row read it, until one finds that it is not large. */
    public void markLarge(long key) {
        allowances.setLarge(key, true);
    }

    /** Charges no allowance, because each resulting row is either small or marked as large. */
    void addStagedChanges(PlanSummary summary) {
        for (PlanSummary.BucketChange change : summary.buckets()) {

            if (change.highestKey() != 0) {
                shards.getHighestKeys()
                        .includeKey(
                                RowKey.getAccountId(change.highestKey()), RowKey.getInstrumentId(change.highestKey()));
            }
        }

        resident.releaseWatches(summary.listInstrumentIds());
    }

    void removeRow(long key) {
        resident.applyEdit(RowEdit.ofRemoval(key));
        allowances.setLarge(key, false);
    }

    void clearOpening(long key, int epochDay) {
        resident.applyEdit(RowEdit.ofClearedOpening(key, epochDay));
    }

    private boolean tryCharge(Delta delta) {
        return tryCharge(
                delta.accountId(),
                delta.instrumentId(),
                delta.quantity(),
                delta.cash().high());
    }

    private @Nullable List<DatedRows> findResidentRows(int instrumentId) {
        if (!shards.hasRows(instrumentId)) {
            return List.of();
        }
        Watch watch = resident.findWatch(WatchTarget.ofInstrument(instrumentId), Progress.LOADED);
        return watch == null
                ? null
                : List.of(DatedRows.of(watch.getRows().stream()
                        .filter(row -> RowKey.getInstrumentId(row.key()) == instrumentId)
                        .toList()));
    }
}
