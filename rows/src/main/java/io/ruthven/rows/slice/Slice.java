package io.ruthven.rows.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowTable;
import io.ruthven.rows.position.RowVisitor;
import io.ruthven.rows.section.IdSection;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The accounts and rows of one slice. Changes are buffered and applied in batches; every read sees all of them. An empty
 * slice takes about 16 KB. Not thread-safe.
 *
 * <p>A change that contradicts the contents, such as the removal of a missing row, causes an {@link
 * IllegalStateException} in that call or a later one. The slice must then be discarded.
 */
public final class Slice implements ChangeSink {
    private final RowTable rows;
    private final AccountTable accounts = new AccountTable();

    /** Null unless the slice has had every change since sharding started, or is a copy of one that has. */
    private @Nullable ChangeDigests changeDigests;

    /** The plan that is being staged, by bucket; null if there is none. */
    private @Nullable StagedBucket @Nullable [] stagedBuckets;

    /** Deltas commute, so these wait until anything else needs them; see journal/design/plans-on-shard-servers.md. */
    private final Queue<StagedBucket> committedBuckets = new ArrayDeque<>();

    /** Includes the committed buckets. */
    private long stagedByteCount;

    /** Only one thread may access the slices that share {@code pool}. */
    public Slice(PagePool pool) {
        rows = new RowTable(pool);
    }

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        rows.addDelta(key, tradeDate, scales, quantity, cashHigh, cashLow);
        if (changeDigests != null) {
            changeDigests.addDelta(key, tradeDate, scales, quantity, cashHigh, cashLow);
        }
    }

    @Override
    public void removeRow(long key) {
        applyCommittedBuckets();
        rows.removeRow(key);
        if (changeDigests != null) {
            changeDigests.removeRow(key);
        }
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        applyCommittedBuckets();
        rows.clearOpening(key, epochDay);
        if (changeDigests != null) {
            changeDigests.clearOpening(key, epochDay);
        }
    }

    @Override
    public void putAccount(Account account) {
        applyCommittedBuckets();
        accounts.putAccount(account);
        if (changeDigests != null) {
            changeDigests.putAccount(account);
        }
    }

    @Override
    public void setAttributes(int accountId, Attributes changes) {
        applyCommittedBuckets();
        accounts.setAttributes(accountId, changes);
        if (changeDigests != null) {
            changeDigests.setAttributes(accountId, changes);
        }
    }

    @Override
    public void checkChanges(int bucket, int check) {
        applyCommittedBuckets();
        if (check == ChangeDigests.START_CHECK) {
            changeDigests = changeDigests == null ? new ChangeDigests() : changeDigests;
        } else if (changeDigests != null && changeDigests.getCheck(bucket) != check) {
            throw new IllegalStateException("the change digest of its bucket " + bucket + " has the check "
                    + changeDigests.getCheck(bucket) + ", and the voters' has " + check);
        }
    }

    @Override
    public void stageChanges(int accountId, byte[] array, int offset, int length) {
        stagedBuckets = stagedBuckets == null ? new StagedBucket[Slices.BUCKET_COUNT] : stagedBuckets;
        int bucket = Slices.getBucket(accountId);
        StagedBucket staged = stagedBuckets[bucket] == null ? new StagedBucket() : stagedBuckets[bucket];
        stagedBuckets[bucket] = staged;
        stagedByteCount -= staged.getByteCount();
        staged.stageChanges(accountId, array, offset, length);
        stagedByteCount += staged.getByteCount();
    }

    @Override
    public void finishStaging(int bucket, int epochDay) {
        StagedBucket staged = stagedBuckets == null ? null : stagedBuckets[bucket];
        if (stagedBuckets == null || staged == null) {
            return;
        }
        stagedBuckets[bucket] = null;
        staged.setBookingDate(epochDay);
        if (epochDay == NO_BOOKING) {
            stagedByteCount -= staged.getByteCount();
        } else if (staged.hasRemoval()) {
            applyCommittedBuckets();
            applyBucket(staged);
        } else {
            committedBuckets.add(staged);
        }
    }

    /** Frees an uncommitted plan, which a checkpoint has ended. */
    public void discardStagedChanges() {
        for (int bucket = 0; stagedBuckets != null && bucket < Slices.BUCKET_COUNT; bucket++) {
            finishStaging(bucket, NO_BOOKING);
        }
        stagedBuckets = null;
    }

    public boolean hasCommittedBucket() {
        return !committedBuckets.isEmpty();
    }

    /** Applies one bucket of a committed plan, if one is left. No read shows a difference. */
    public void applyCommittedBucket() {
        if (hasCommittedBucket()) {
            applyBucket(committedBuckets.remove());
        }
    }

    private void applyCommittedBuckets() {
        while (hasCommittedBucket()) {
            applyCommittedBucket();
        }
    }

    private void applyBucket(StagedBucket staged) {
        stagedByteCount -= staged.getByteCount();
        staged.applyChanges(this);
    }

    public @Nullable Balance findBalance(long key) {
        applyCommittedBuckets();
        return rows.findBalance(key);
    }

    /** Returns a row's scales as {@link #addDelta} takes them, or null if the row does not exist. */
    public @Nullable Integer findScales(long key) {
        applyCommittedBuckets();
        return rows.findScales(key);
    }

    /** Appends the rows with keys from {@code firstKey} to {@code lastKey} inclusive. */
    public void copyRows(long firstKey, long lastKey, RowBatch output) {
        applyCommittedBuckets();
        rows.copyRange(firstKey, lastKey, output);
    }

    /** Visits the rows of an account, or only that of {@code instrumentId} if it is not 0. */
    public void visitAccountRows(int accountId, int instrumentId, RowVisitor visitor) {
        applyCommittedBuckets();
        rows.visitRange(
                RowKey.pack(accountId, instrumentId),
                RowKey.pack(accountId, instrumentId == 0 ? Integer.MAX_VALUE : instrumentId),
                visitor);
    }

    public IdSection getAccounts() {
        return accounts.mergeChanges();
    }

    public @Nullable AccountEntry findAccount(int accountId) {
        ByteReader entry = accounts.mergeChanges().findEntry(accountId);
        return entry == null ? null : AccountEntry.decode(entry);
    }

    /** Reads no row or account other than those of the buffered changes. */
    public SliceSummary getSummary() {
        applyCommittedBuckets();
        SliceSummary summary = rows.getSummary();
        return new SliceSummary(
                summary.rowCount(),
                summary.rowDigest(),
                RowDigest.addTerms(
                        summary.membershipDigest(), accounts.mergeChanges().getAccountDigest()));
    }

    /** Returns the sum of the row digest and the change digest, modulo 2^64. The voters compute the same from their rules. */
    public long getDigest() {
        applyCommittedBuckets();
        return rows.getSummary().rowDigest() + (changeDigests == null ? 0 : changeDigests.getSliceDigest(0, 1));
    }

    /** Returns the approximate memory of the current rows and accounts, without what only snapshots hold. */
    public long getByteCount() {
        return rows.getPageBytes() + accounts.getByteCount() + stagedByteCount;
    }

    /** Returns the pages to the pool, once no snapshot has them. The slice must not be used afterwards. */
    public void releasePages() {
        rows.releasePages();
    }

    RowTable getRowTable() {
        return rows;
    }

    void restoreChangeDigests(ChangeDigests digests) {
        changeDigests = digests;
    }

    /** Requires a slice without accounts. */
    void restoreAccounts(IdSection section) {
        accounts.restoreSection(section);
    }

    /** Copies 16 bytes per page of rows. The receiver must render or close the snapshot. */
    public SliceSnapshot takeSnapshot() {
        applyCommittedBuckets();
        IdSection currentAccounts = accounts.mergeChanges();
        return new SliceSnapshot(
                currentAccounts,
                rows.takeSnapshot(),
                changeDigests == null ? new ChangeDigests() : changeDigests.copy());
    }
}
