package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.DatedRows;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.catalog.BucketDigests;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceAllowances;
import io.ruthven.state.prepare.FillEffects;
import io.ruthven.state.prepare.FillList;
import io.ruthven.state.prepare.PreparedChange;
import io.ruthven.state.prepare.ReferenceView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards the position shards, which cannot reject. For each instrument it keeps upper bounds on the absolute quantity
 * and cash of any row, and reads a row only when a bound could overflow. A bound selects the method of the check, never
 * its outcome, so replicas may hold different bounds: a restore recomputes them from the rows.
 *
 * <p>If shard servers hold the rows, {@link SliceAllowances} replace the bounds, and nothing is stored. Either way every
 * change of a row's amounts passes through here, and is added to the {@link BucketDigests}.
 */
public final class OverflowGuard {
    private static final int MIN_FAILURES_PER_RECOMPUTE = 64;

    private final PositionStore positions;
    private final BucketDigests digests;
    private final @Nullable ShardCatalog shards;
    private final RowReader rowReader;
    private final KeyIndexer accountIds;
    private final InstrumentTable instruments;
    private final KeyIndexer instrumentIds;
    private final ReferenceView reference;
    private int maxOpeningEpochDay;

    /** For each instrument whose bounds have failed, how many more failures pay for reading all of its rows. */
    private final Map<Integer, Integer> failuresUntilRecompute = new HashMap<>();

    public OverflowGuard(PositionStore positions, Catalogs catalogs, long hashSeed) {
        this.positions = positions;
        this.digests = catalogs.getDigests();
        this.shards = catalogs.findShards();
        this.rowReader = shards == null ? RowReader.ofLocalRows(positions) : RowReader.ofRemoteRows();
        this.accountIds = new KeyIndexer(hashSeed);
        this.instruments = new InstrumentTable(hashSeed);
        this.instrumentIds = instruments.getIds();
        this.reference = new ReferenceView(accountIds, instruments);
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

    public void defineAccount(Account account) {
        accountIds.addKey(account.id());
    }

    /**
     * Fills the empty tables from the catalog and the rows, which the workers scan meanwhile. If {@code addsDigests},
     * the digests must be 0.
     */
    public void restoreTables(ReferenceCatalog catalog, boolean addsDigests) {
        catalog.getInstruments().forEach(this::restoreInstrument);
        Supplier<List<RestoredRows>> scan = positions.startScan(() -> new RestoredRows(instrumentIds, addsDigests));
        accountIds.addKeys(catalog.copyAccountIds());
        scan.get().forEach(this::includeRestoredRows);
    }

    private void restoreInstrument(Instrument instrument) {
        instruments.defineInstrument(instrument);
        if (shards != null && shards.hasRows(instrument.id())) {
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
    }

    /** Keeps the instrument's fills from before an opening position or a split off the fast path. */
    public void raiseBoundaryDate(int instrumentId, int epochDay) {
        instruments.raiseBoundaryDate(instrumentIds.findIndex(instrumentId), epochDay);
    }

    public void raiseOpeningDate(int instrumentId, int epochDay) {
        raiseBoundaryDate(instrumentId, epochDay);
        maxOpeningEpochDay = Math.max(maxOpeningEpochDay, epochDay);
    }

    /** Returns false if no row of the instrument has an opening position after {@code epochDay}. */
    boolean mayPrecedeOpening(int instrumentId, int epochDay) {
        return epochDay < maxOpeningEpochDay && mayPrecedeBoundary(instrumentId, epochDay);
    }

    public boolean mayPrecedeBoundary(int instrumentId, int epochDay) {
        return instruments.mayPrecedeBoundary(instrumentIds.findIndex(instrumentId), epochDay);
    }

    boolean hasAccount(int accountId) {
        return accountIds.findIndex(accountId) != KeyIndexer.NO_INDEX;
    }

    public boolean hasRows(int instrumentId) {
        return instruments.hasRows(instrumentIds.findIndex(instrumentId));
    }

    public void markHasRows(int instrumentIndex, int instrumentId) {
        if (!instruments.hasRows(instrumentIndex)) {
            instruments.markHasRows(instrumentIndex);
            if (shards != null) {
                shards.markHasRows(instrumentId);
            }
        }
    }

    /** Raises the bounds for the fill at {@code index}, or charges its slice, unless that would not exclude overflow. */
    public boolean tryRaiseBounds(FillList fills, FillEffects effects, int index) {
        return tryRaiseBounds(
                fills.getAccountId(index),
                effects.getInstrumentIndex(index),
                effects.getQuantity(index),
                effects.getCashHigh(index));
    }

    /** Undoes {@link #tryRaiseBounds} for a fill that the general rules will decide. A bound may stay too high. */
    public void refundFill(FillList fills, FillEffects effects, int index) {
        refundAmounts(fills.getAccountId(index), effects.getQuantity(index), effects.getCashHigh(index));
    }

    /** Adds the one or two changes of a booking, or none if the bounds do not exclude overflow. */
    public boolean tryAddChanges(PreparedChange first, @Nullable PreparedChange second, int tradeDate) {
        if (!tryRaiseBounds(first.accountId(), first.instrumentIndex(), first.quantity(), first.cashHigh())) {
            return false;
        }
        if (second != null
                && !tryRaiseBounds(
                        second.accountId(), second.instrumentIndex(), second.quantity(), second.cashHigh())) {
            refundAmounts(first.accountId(), first.quantity(), first.cashHigh());
            return false;
        }
        addChange(first, tradeDate);
        if (second != null) {
            addChange(second, tradeDate);
        }
        return true;
    }

    /** Adds the fills from {@code start} to {@code end} exclusive, which {@link #tryRaiseBounds} has accepted. */
    public void addFills(FillList fills, FillEffects effects, int start, int end) {
        effects.addDigestTerms(digests, start, end);
        if (shards != null) {
            for (int index = start; index < end; index++) {
                shards.getHighestKeys().includeKey(fills.getAccountId(index), fills.getInstrumentId(index));
            }
            return;
        }
        for (int index = start; index < end; index++) {
            positions.addDelta(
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
        if (shards == null ? !areWithinBounds(deltas) : !areWithinAllowances(deltas, shards.getAllowances())) {
            sumDeltas(deltas, Map.of()).values().forEach(RowTotal::rejectIfOutOfRange);
        }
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
        if (shards != null) {
            markHasRows(instrumentIds.findIndex(delta.instrumentId()), delta.instrumentId());
            shards.getHighestKeys().includeKey(delta.accountId(), delta.instrumentId());
            if (!tryCharge(delta, shards.getAllowances())) {
                throw new IllegalStateException(delta + " exceeds the allowance of its slice");
            }
            return;
        }
        raiseBounds(delta.instrumentId(), getMagnitude(delta.quantity()), getMagnitude(cash.high()));
        positions.addDelta(
                delta.accountId(), delta.instrumentId(), delta.tradeDate(), delta.quantity(), cash.high(), cash.low());
    }

    /** Does {@link #checkOverflow}, normally in constant time. */
    public void checkSetOverflow(DeltaSet deltas) {
        if (!isWithinBounds(deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude())) {
            checkOverflow(deltas.toList());
        }
    }

    /** Adds checked deltas, in constant time. They must not change afterwards. Requires local rows. */
    public void addDeltas(DeltaSet deltas) {
        digests.addAll(deltas.getDigests());
        raiseBounds(deltas.getInstrumentId(), deltas.getQuantityMagnitude(), deltas.getCashMagnitude());
        positions.addDeltas(deltas.getRows(), deltas.getEpochDay());
    }

    /** Removes rows of one instrument in constant time. {@code digestChanges} has their negated amounts. Requires local rows. */
    void removeRows(int instrumentId, int[] sortedAccountIds, BucketDigests digestChanges) {
        digests.addAll(digestChanges);
        positions.removeRows(instrumentId, sortedAccountIds);
    }

    /** Returns false if the row certainly does not exist. Reads no row. */
    public boolean mayHaveRow(int accountId, int instrumentId) {
        return shards == null || shards.getHighestKeys().mayHaveRow(accountId, instrumentId);
    }

    int findFirstTradeDate(int accountId, int instrumentId) {
        return rowReader.findFirstTradeDate(accountId, instrumentId);
    }

    public @Nullable Balance findBalance(int accountId, int instrumentId) {
        return rowReader.findBalance(accountId, instrumentId);
    }

    private boolean tryRaiseBounds(int accountId, int instrumentIndex, long quantity, long cashHigh) {
        return shards == null
                ? instruments.tryRaiseBounds(instrumentIndex, getMagnitude(quantity), getMagnitude(cashHigh))
                : shards.getAllowances().tryCharge(accountId, getMagnitude(quantity), getMagnitude(cashHigh));
    }

    private void refundAmounts(int accountId, long quantity, long cashHigh) {
        if (shards != null) {
            shards.getAllowances().refundCharge(accountId, getMagnitude(quantity), getMagnitude(cashHigh));
        }
    }

    private void addChange(PreparedChange change, int tradeDate) {
        digests.addTerm(Slices.getBucket(change.accountId()), change.digestTerm());
        if (shards == null) {
            positions.addDelta(
                    change.accountId(),
                    change.instrumentId(),
                    tradeDate,
                    change.quantity(),
                    change.cashHigh(),
                    change.cashLow());
        } else {
            shards.getHighestKeys().includeKey(change.accountId(), change.instrumentId());
        }
    }

    /** Changes nothing. */
    private static boolean areWithinAllowances(List<Delta> deltas, SliceAllowances allowances) {
        int chargedCount = 0;
        while (chargedCount < deltas.size() && tryCharge(deltas.get(chargedCount), allowances)) {
            chargedCount++;
        }
        for (Delta delta : deltas.subList(0, chargedCount)) {
            allowances.refundCharge(
                    delta.accountId(),
                    getMagnitude(delta.quantity()),
                    getMagnitude(delta.cash().high()));
        }
        return chargedCount == deltas.size();
    }

    private static boolean tryCharge(Delta delta, SliceAllowances allowances) {
        return allowances.tryCharge(
                delta.accountId(),
                getMagnitude(delta.quantity()),
                getMagnitude(delta.cash().high()));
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
        Balance balance = findBalance(delta.accountId(), delta.instrumentId());
        return balance == null
                ? new RowTotal(0, Int128.ZERO)
                : new RowTotal(balance.quantity(), new Int128(balance.cashHigh(), balance.cashLow()));
    }

    private void raiseBounds(int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int index = instrumentIds.findIndex(instrumentId);
        instruments.markHasRows(index);
        instruments.setBounds(
                index,
                addSaturated(instruments.getQuantityBound(index), quantityMagnitude),
                addSaturated(instruments.getCashBound(index), cashMagnitude));
    }

    static long addSaturated(long bound, long magnitude) {
        long sum = bound + magnitude;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }

    /**
     * Returns a bound on the absolute value of {@code word} plus any fraction below 1, saturated. It is never 0, so
     * adding it to a saturated bound always overflows.
     */
    static long getMagnitude(long word) {
        return Math.min(word ^ (word >> 63), Long.MAX_VALUE - 1) + 1;
    }
}
