package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.position.AccountChanges;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.catalog.BucketDigests;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.prepare.FillEffects;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedChange;
import io.ruthven.state.prepare.ReferenceView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Guards the position shards, which cannot reject. For each instrument it keeps upper bounds on the absolute quantity
 * and cash of any row, and reads a row only when a bound could overflow. A bound selects the method of the check, never
 * its outcome, so replicas may hold different bounds: a restore recomputes them from the rows.
 *
 * <p>If shard servers hold the rows, {@link RemoteRows} replaces the bounds and the table. Either way every
 * change of a row's amounts passes through here, and is added to the {@link BucketDigests}.
 */
public final class OverflowGuard {
    private static final int MIN_FAILURES_PER_RECOMPUTE = 64;

    private final PositionStore positions;
    private final BucketDigests digests;
    private final Catalogs catalogs;
    private final ReferenceCatalog referenceCatalog;
    private @Nullable RemoteRows remote;
    private RowReader rowReader;
    private final InstrumentTable instruments;
    private final KeyIndexer instrumentIds;
    private final ReferenceView reference;
    private int maxOpeningEpochDay;

    /** For each instrument whose bounds have failed, how many more failures pay for reading all of its rows. */
    private final Map<Integer, Integer> failuresUntilRecompute = new HashMap<>();

    public OverflowGuard(PositionStore positions, Catalogs catalogs, long hashSeed) {
        this.positions = positions;
        this.catalogs = catalogs;
        this.digests = catalogs.getDigests();
        this.referenceCatalog = catalogs.getReference();
        ShardCatalog shards = catalogs.findShards();
        this.remote = shards == null ? null : new RemoteRows(shards);
        this.rowReader = remote == null ? RowReader.ofLocalRows(positions) : remote;
        this.instruments = new InstrumentTable(hashSeed);
        this.instrumentIds = instruments.getIds();
        this.reference = new ReferenceView(referenceCatalog.getAccountIds(), instruments);
    }

    public ReferenceView getReference() {
        return reference;
    }

    public InstrumentTable getInstruments() {
        return instruments;
    }

    public RowReader getRowReader() {
        return rowReader;
    }

    public @Nullable RemoteRows findRemoteRows() {
        return remote;
    }

    /** Returns the definition of a defined account, or throws {@link MissingRowException}. */
    public Account readAccount(int accountId) {
        return remote != null
                ? remote.readAccount(accountId)
                : Objects.requireNonNull(referenceCatalog.findAccount(accountId));
    }

    public void defineAccount(Account account) {
        if (remote != null) {
            remote.getResidentRows().putAccount(account);
        }
    }

    /**
     * Fills the empty tables from the catalog and the rows, which the workers scan. If {@code addsDigests},
     * the digests must be 0.
     */
    public void restoreTables(ReferenceCatalog catalog, boolean addsDigests) {
        catalog.getInstruments().forEach(this::restoreInstrument);
        positions
                .startScan(() -> new RestoredRows(instrumentIds, addsDigests))
                .get()
                .forEach(this::includeRestoredRows);
        if (remote != null) {
            instruments.resetBoundaryDates(remote.getOpeningDates().getMinEpochDay());
            remote.getOpeningDates()
                    .getInstrumentBounds()
                    .forEach(bound ->
                            instruments.raiseBoundaryDate(instrumentIds.findIndex(bound.id()), bound.epochDay()));
        }
    }

    /** Returns a bound, which differs between replicas, on the dates of the opening positions in the local rows. */
    public int getMaxOpeningEpochDay() {
        return maxOpeningEpochDay;
    }

    /**
     * Replaces the local rows by what {@code shards} needs to know of them, equally on every replica. The
     * caller raises the boundaries of the splits again.
     */
    public void dropLocalRows(ShardCatalog shards, int minEpochDay) {
        DroppedRows dropped = new DroppedRows(instruments, referenceCatalog, shards);
        ExceptionalRows exceptions = dropped.describeRows(positions, minEpochDay, maxOpeningEpochDay);
        positions.removeAllRows();
        remote = new RemoteRows(shards);
        rowReader = remote;

        remote.getOpeningDates().setMinEpochDay(exceptions.getMinEpochDay());
        instruments.resetBoundaryDates(exceptions.getMinEpochDay());
        exceptions.addTo(this);
    }

    private void restoreInstrument(Instrument instrument) {
        instruments.defineInstrument(instrument);
        if (remote != null && remote.hasRows(instrument.id())) {
            instruments.markHasRows(instrumentIds.findIndex(instrument.id()));
        }
    }

    private void includeRestoredRows(RestoredRows rows) {
        rows.requireKnownInstruments();
        rows.addDigestsTo(digests);
        for (int index = 0; index < instrumentIds.getIndexCount(); index++) {
            if (rows.hasRows(index)) {
                includeMagnitudes(index, rows.getQuantityMagnitude(index), rows.getCashMagnitude(index));
                instruments.raiseBoundaryDate(index, rows.getLatestOpeningDay(index));
                maxOpeningEpochDay = Math.max(maxOpeningEpochDay, rows.getLatestOpeningDay(index));
            }
        }
    }

    public void removeInstrument(int instrumentId) {
        instruments.removeInstrument(instrumentId);
        failuresUntilRecompute.remove(instrumentId);
        if (remote != null) {
            remote.getOpeningDates().removeInstrument(instrumentId);
        }
    }

    /** Keeps the instrument's fills from before an opening position or a split off the fast path. */
    public void raiseBoundaryDate(int instrumentId, int epochDay) {
        if (instruments.raiseBoundaryDate(instrumentIds.findIndex(instrumentId), epochDay) && remote != null) {
            remote.getOpeningDates().setInstrumentDate(instrumentId, epochDay);
        }
    }

    public void raiseOpeningDate(int accountId, int instrumentId, int epochDay) {
        raiseBoundaryDate(instrumentId, epochDay);
        maxOpeningEpochDay = Math.max(maxOpeningEpochDay, epochDay);
        if (remote != null) {
            remote.getOpeningDates().raiseAccountDate(accountId, epochDay);
        }
    }

    /** Does {@link #raiseOpeningDate} for one of millions of accounts, which then shares the date with its slice. */
    public void raiseBatchOpeningDate(int accountId, int instrumentId, int epochDay) {
        if (remote != null) {
            remote.getOpeningDates().raiseSliceDate(accountId, epochDay);
        }
        raiseOpeningDate(accountId, instrumentId, epochDay);
    }

    /** Returns false if the row has no opening position after {@code epochDay}. Reads no row. */
    public boolean mayPrecedeOpening(int accountId, int instrumentId, int epochDay) {
        return remote == null
                ? epochDay < maxOpeningEpochDay && mayPrecedeBoundary(instrumentId, epochDay)
                : mayPrecedeBoundary(instrumentId, epochDay)
                        && remote.getOpeningDates().mayOpenAfter(accountId, epochDay);
    }

    /** If an existing row was opened on {@code epochDay}, makes that an ordinary trade date. */
    public void clearOpening(int accountId, int instrumentId, int epochDay) {
        if (remote == null) {
            positions.clearOpening(accountId, instrumentId, epochDay);
        } else {
            remote.clearOpening(RowKey.pack(accountId, instrumentId), epochDay);
        }
    }

    public boolean mayPrecedeBoundary(int instrumentId, int epochDay) {
        return instruments.mayPrecedeBoundary(instrumentIds.findIndex(instrumentId), epochDay);
    }

    boolean hasAccount(int accountId) {
        return referenceCatalog.hasAccount(accountId);
    }

    public boolean hasRows(int instrumentId) {
        return instruments.hasRows(instrumentIds.findIndex(instrumentId));
    }

    public void markHasRows(int instrumentIndex, int instrumentId) {
        if (!instruments.hasRows(instrumentIndex)) {
            instruments.markHasRows(instrumentIndex);
            if (remote != null) {
                remote.markHasRows(instrumentId);
            }
        }
    }

    /** Raises the bounds for the fill at {@code index}, or charges its slice, unless that would not exclude overflow. */
    public boolean tryRaiseBounds(FillList fills, FillEffects effects, int index) {
        long quantity = effects.getQuantity(index);
        long cashHigh = effects.getCashHigh(index);
        return remote == null
                ? instruments.tryRaiseBounds(
                        effects.getInstrumentIndex(index), getMagnitude(quantity), getMagnitude(cashHigh))
                : remote.tryCharge(fills.getAccountId(index), fills.getInstrumentId(index), quantity, cashHigh);
    }

    /** Undoes {@link #tryRaiseBounds} for a fill that the general rules will decide. A bound may stay too high. */
    public void refundFill(FillList fills, FillEffects effects, int index) {
        refundAmounts(fills.getAccountId(index), effects.getQuantity(index), effects.getCashHigh(index));
    }

    /** Adds the one or two changes of a booking, or none if the bounds do not exclude overflow. */
    public boolean tryAddChanges(PreparedChange first, @Nullable PreparedChange second, int tradeDate) {
        if (!tryRaiseBounds(first)) {
            return false;
        }
        if (second != null && !tryRaiseBounds(second)) {
            refundAmounts(first.accountId(), first.quantity(), first.cashHigh());
            return false;
        }
        addChange(first, tradeDate);
        if (second != null) {
            addChange(second, tradeDate);
        }
        return true;
    }

    /** Adds the rows of an opening batch, or none if the bounds do not exclude overflow. The caller raises their instruments' dates. */
    public boolean tryAddOpenings(List<PreparedChange> changes, int epochDay) {
        for (int index = 0; index < changes.size(); index++) {
            if (!tryRaiseBounds(changes.get(index))) {
                changes.subList(0, index)
                        .forEach(change -> refundAmounts(change.accountId(), change.quantity(), change.cashHigh()));
                return false;
            }
        }
        maxOpeningEpochDay = Math.max(maxOpeningEpochDay, epochDay);
        for (PreparedChange change : changes) {
            addChange(change, RowDates.encodeOpening(epochDay));
            if (remote != null) {
                remote.getOpeningDates().raiseSliceDate(change.accountId(), epochDay);
            }
        }
        return true;
    }

    /** Adds the fills from {@code start} to {@code end} exclusive, which {@link #tryRaiseBounds} has accepted. */
    public void addFills(FillList fills, FillEffects effects, int start, int end) {
        effects.addDigestTerms(digests, start, end);
        for (int index = start; index < end; index++) {
            addToRow(
                    fills.getAccountId(index),
                    fills.getInstrumentId(index),
                    fills.getEpochDay(index),
                    effects.getQuantity(index),
                    effects.getCashHigh(index),
                    effects.getCashLow(index));
        }
    }

    /** Throws {@link RejectionException} if a row would be out of range after all of {@code deltas}. */
    public void checkOverflow(List<Delta> deltas) {
        if (remote == null ? !areWithinBounds(deltas) : !remote.areWithinAllowances(deltas)) {
            sumDeltas(deltas, Map.of()).values().forEach(RowTotal::rejectIfOutOfRange);
        }
        rowReader.requireReadRows();
    }

    /** Returns by key the totals of the rows of {@code deltas}. Reads the rows that {@code baseTotals} lacks. */
    public Map<Long, RowTotal> sumDeltas(List<Delta> deltas, Map<Long, RowTotal> baseTotals) {
        Map<Long, RowTotal> totals = new HashMap<>();
        for (Delta delta : deltas) {
            long key = RowKey.pack(delta.accountId(), delta.instrumentId());
            RowTotal total = totals.getOrDefault(key, baseTotals.get(key));
            totals.put(key, (total != null ? total : readTotal(delta)).addDelta(delta));
        }
        return totals;
    }

    /** Adds a checked delta. Shards add modulo 2^64 and 2^128, so only the net effect of a command must be in range. */
    public void addDelta(Delta delta) {
        Int128 cash = delta.cash();
        digests.addAmounts(delta.accountId(), delta.instrumentId(), delta.quantity(), cash.high(), cash.low());
        if (remote != null) {
            markHasRows(instrumentIds.findIndex(delta.instrumentId()), delta.instrumentId());
            remote.addDelta(delta);
            return;
        }
        raiseBounds(delta.instrumentId(), getMagnitude(delta.quantity()), getMagnitude(cash.high()));
        positions.addDelta(
                delta.accountId(), delta.instrumentId(), delta.tradeDate(), delta.quantity(), cash.high(), cash.low());
    }

    /** Does {@link #checkOverflow}, normally in constant time. */
    public void checkSetOverflow(DeltaSet deltas) {
        if (remote != null
                || !isWithinBounds(
                        deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude())) {
            checkOverflow(deltas.toList());
        }
    }

    /** Adds checked deltas, to local rows in constant time. They must not change afterwards. */
    public void addDeltas(DeltaSet deltas) {
        if (remote != null) {
            deltas.toList().forEach(this::addDelta);
            return;
        }
        digests.addAll(deltas.getDigests());
        raiseBounds(deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude());
        positions.addDeltas(deltas.getRows(), deltas.getEpochDay());
    }

    /** Adds the checked changes of a staged plan, in constant time. */
    public void addStagedChanges(PlanSummary summary, AccountChanges changes, boolean mayRemoveRows) {
        summary.buckets().forEach(bucket -> digests.addTerm(bucket.bucket(), bucket.rowDigest()));
        ShardCatalog copies = catalogs.findCopies();
        if (copies != null) {
            summary.buckets()
                    .forEach(bucket -> copies.getChangeDigests().addTerm(bucket.bucket(), bucket.changeDigest()));
            copies.getDurability().addBulkChanges(summary.ownChangeCount());
        }
        for (PlanSummary.InstrumentChange change : summary.instruments()) {
            markHasRows(instrumentIds.findIndex(change.instrumentId()), change.instrumentId());
            if (remote == null) {
                raiseBounds(change.instrumentId(), change.quantityMagnitude(), change.cashMagnitude());
            }
        }
        if (remote == null) {
            positions.addChanges(changes, mayRemoveRows);
        } else {
            remote.addStagedChanges(summary);
        }
    }

    /** Removes rows of one instrument, local ones in constant time. {@code digestChanges} has their negated amounts. */
    void removeRows(int instrumentId, int[] sortedAccountIds, BucketDigests digestChanges) {
        digests.addAll(digestChanges);
        if (remote == null) {
            positions.removeRows(instrumentId, sortedAccountIds);
        } else {
            for (int accountId : sortedAccountIds) {
                remote.removeRow(RowKey.pack(accountId, instrumentId));
            }
        }
    }

    /** Returns false if the row certainly does not exist. Reads no row. */
    public boolean mayHaveRow(int accountId, int instrumentId) {
        return remote == null || remote.mayHaveRow(accountId, instrumentId);
    }

    int findFirstTradeDate(int accountId, int instrumentId) {
        return rowReader.findFirstTradeDate(accountId, instrumentId);
    }

    public @Nullable Balance findBalance(int accountId, int instrumentId) {
        return rowReader.findBalance(accountId, instrumentId);
    }

    private boolean tryRaiseBounds(PreparedChange change) {
        return remote == null
                ? instruments.tryRaiseBounds(
                        change.instrumentIndex(), getMagnitude(change.quantity()), getMagnitude(change.cashHigh()))
                : remote.tryCharge(change.accountId(), change.instrumentId(), change.quantity(), change.cashHigh());
    }

    private void refundAmounts(int accountId, long quantity, long cashHigh) {
        if (remote != null) {
            remote.refundCharge(accountId, quantity, cashHigh);
        }
    }

    private void addChange(PreparedChange change, int tradeDate) {
        digests.addTerm(Slices.getBucket(change.accountId()), change.digestTerm());
        addToRow(
                change.accountId(),
                change.instrumentId(),
                tradeDate,
                change.quantity(),
                change.cashHigh(),
                change.cashLow());
    }

    private void addToRow(int accountId, int instrumentId, int tradeDate, long quantity, long cashHigh, long cashLow) {
        if (remote == null) {
            positions.addDelta(accountId, instrumentId, tradeDate, quantity, cashHigh, cashLow);
        } else {
            remote.addChargedDelta(accountId, instrumentId, tradeDate, quantity, cashHigh, cashLow);
        }
    }

    /** Assumes the worst case, in which all deltas hit one row. */
    private boolean areWithinBounds(List<Delta> deltas) {
        long quantitySum = 0;
        long cashSum = 0;
        for (Delta delta : deltas) {
            quantitySum = addSaturated(quantitySum, getMagnitude(delta.quantity()));
            cashSum = addSaturated(cashSum, getMagnitude(delta.cash().high()));
            if (!isWithinBounds(delta.instrumentId(), quantitySum, cashSum)) {
                countBoundFailure(delta.instrumentId());
                return false;
            }
        }
        return true;
    }

    private boolean isWithinBounds(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int index = instrumentIds.findIndex(instrumentId);
        return addSaturated(instruments.getQuantityBound(index), quantityMagnitude) < Long.MAX_VALUE
                && addSaturated(instruments.getCashBound(index), cashMagnitude) < Long.MAX_VALUE;
    }

    /** Turnover only raises bounds, so they are recomputed, at an amortized cost of one row for each failure. */
    private void countBoundFailure(int instrumentId) {
        int remainingCount = failuresUntilRecompute.getOrDefault(instrumentId, MIN_FAILURES_PER_RECOMPUTE) - 1;
        if (remainingCount == 0) {
            int index = instrumentIds.findIndex(instrumentId);
            instruments.resetBounds(index);
            remainingCount = MIN_FAILURES_PER_RECOMPUTE;
            for (DatedRows datedRows : rowReader.findInstrumentRows(instrumentId)) {
                RowBatch rows = datedRows.getRows();
                for (int row = 0; row < rows.getRowCount(); row++) {
                    includeMagnitudes(index, getMagnitude(rows.getQuantity(row)), getMagnitude(rows.getCashHigh(row)));
                }
                remainingCount += rows.getRowCount();
            }
        }
        failuresUntilRecompute.put(instrumentId, remainingCount);
    }

    /** Makes the bounds of the instrument at {@code index} cover a row that already exists. */
    private void includeMagnitudes(int index, long quantityMagnitude, long cashMagnitude) {
        long allowance = instruments.getAllowance();
        instruments.markHasRows(index);
        instruments.setBounds(
                index,
                Math.max(instruments.getQuantityBound(index), addSaturated(allowance, quantityMagnitude)),
                Math.max(instruments.getCashBound(index), addSaturated(allowance, cashMagnitude)));
    }

    private RowTotal readTotal(Delta delta) {
        return RowTotal.of(findBalance(delta.accountId(), delta.instrumentId()));
    }

    private void raiseBounds(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int index = instrumentIds.findIndex(instrumentId);
        instruments.markHasRows(index);
        instruments.setBounds(
                index,
                addSaturated(instruments.getQuantityBound(index), quantityMagnitude),
                addSaturated(instruments.getCashBound(index), cashMagnitude));
    }

    public static long addSaturated(long bound, long magnitude) {
        long sum = bound + magnitude;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }

    /**
     * Returns a bound on the absolute value of {@code word} plus any fraction below 1, saturated. It is never 0, so
     * adding it to a saturated bound always overflows.
     */
    public static long getMagnitude(long word) {
        return Math.min(word ^ (word >> 63), Long.MAX_VALUE - 1) + 1;
    }
}
