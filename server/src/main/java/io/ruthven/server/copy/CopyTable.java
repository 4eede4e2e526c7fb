package io.ruthven.server.copy;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Group;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Locates the newest fills of all session loops by the hash of their identity. A miss proves nothing, so entries may be
 * overwritten at any time.
 *
 * <p>A copy takes its result from an original that is queued, or that the sequencer admitted in the current <em>epoch</em>.
 * The copy's submission is admitted after that original, so the client's later commands can neither overtake it nor
 * commit without it.
 */
public final class CopyTable {
    /** From the low bits, an entry has the offset of a record in a ring, the ring's number, and bits of the hash. */
    private static final int RING_NUMBER_SHIFT = Integer.SIZE;

    private static final int TAG_SHIFT = RING_NUMBER_SHIFT + 12;
    private static final int SLOT_COUNT = 1 << 17;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);
    private volatile FillRing[] rings = {};
    private volatile long activeUntilPosition;
    private volatile long epoch = 1;

    /** By slot, the {@link #amendmentCount} after the last amendment of a fill. Only the sequencer uses it. */
    private final long[] amendmentNumbers = new long[SLOT_COUNT];

    /** Rises after the amended fill's slot has been cleared. */
    private volatile long amendmentCount;

    private long minValidEpoch;
    private int undecidedBackOfficeBatchCount;
    private long backOfficePosition;

    /** Returns the filter for one session loop. */
    public CopyFilter createFilter() {
        return new CopyFilter(this);
    }

    /** Reports that {@code commands}, with their fills in {@code published}, enter the open log entry. Runs on the sequencer. */
    public void admitBatch(PreparedBatch commands, @Nullable PublishedBatch published) {
        if (published != null) {
            published.markAdmitted(commands, epoch);
        }
        for (int index = 0; !commands.hasOnlyFills() && index < commands.getCommandCount(); index++) {
            if (!commands.hasOnlyFills(index) && !commands.hasEarlyResult(index)) {
                hideAffectedFills(Objects.requireNonNull(commands.getCommand(index)));
            }
        }
    }

    /** Hides the fills whose copies may have another result after {@code command}, which may also close a date. */
    private void hideAffectedFills(Command command) {
        if (command instanceof Group group) {
            group.members().forEach(this::hideAffectedFills);
        } else if (command instanceof Amendment amendment) {
            byte[] key = amendment.originalId().toBytes();
            long hash = hashKey(key, 0, key.length);
            slots.set(getSlot(hash), 0);
            long nextCount = amendmentCount + 1;
            amendmentNumbers[getSlot(hash)] = nextCount;
            amendmentCount = nextCount;
        } else if (command.getType().getCategory() == CommandType.Category.ADMINISTRATION) {
            startEpoch();
        }
    }

    /** Reports that admitted batches may never be decided. Runs on the sequencer. */
    public void abandonBatches() {
        minValidEpoch = startEpoch();
        undecidedBackOfficeBatchCount = 0;
    }

    /** Reports that a batch with a back-office booking enters the open log entry. Runs on the sequencer. */
    public void admitBackOfficeBatch() {
        undecidedBackOfficeBatchCount++;
    }

    /** Reports that such a batch has applied at or below {@code position}. Runs on the sequencer. */
    public void completeBackOfficeBatch(long position) {
        undecidedBackOfficeBatchCount--;
        backOfficePosition = position;
    }

    /** Returns whether a back-office booking may reject a fill that was valid at {@code position}. Runs on the sequencer. */
    public boolean hasBackOfficeBookingAfter(long position) {
        return undecidedBackOfficeBatchCount > 0 || position < backOfficePosition;
    }

    /** Returns whether an original of {@code copies} may have been abandoned. Runs on the sequencer. */
    public boolean isAbandoned(CopyList copies) {
        return copies.getCount() > 0 && copies.epoch < minValidEpoch;
    }

    /**
     * Returns false only if no amendment of the {@code copies} from {@code startIndex} on has been admitted since their
     * removal. Runs on the sequencer, with a {@code startIndex} that never decreases.
     */
    public boolean hasAmendedOriginal(CopyList copies, int startIndex) {
        for (int index = startIndex; copies.amendmentCount != amendmentCount && index < copies.getCount(); index++) {
            if (amendmentNumbers[getSlot(copies.getHash(index))] > copies.amendmentCount) {
                return true;
            }
        }
        copies.amendmentCount = amendmentCount;
        return false;
    }

    long getAmendmentCount() {
        return amendmentCount;
    }

    static long hashKey(byte[] buffer, int offset, int length) {
        return HASHER.hashBytesToLong(buffer, offset, length) | Long.MIN_VALUE;
    }

    long getEpoch() {
        return epoch;
    }

    long getActiveUntilPosition() {
        return activeUntilPosition;
    }

    void setActiveUntilPosition(long position) {
        activeUntilPosition = position;
    }

    synchronized FillRing addRing() {
        FillRing[] extended = Arrays.copyOf(rings, rings.length + 1);
        extended[rings.length] = new FillRing(rings.length);
        rings = extended;
        return extended[extended.length - 1];
    }

    /** Returns the entry of a fill that most likely has {@code hash}, or 0. */
    long findEntry(long hash) {
        long entry = slots.getAcquire(getSlot(hash));
        return (entry ^ hash) >>> TAG_SHIFT == 0 ? entry : 0;
    }

    void putEntry(long hash, FillRing ring, int recordOffset) {
        long location = ((long) ring.number << RING_NUMBER_SHIFT) | Integer.toUnsignedLong(recordOffset);
        slots.setRelease(getSlot(hash), (hash & (-1L << TAG_SHIFT)) | location);
    }

    FillRing getRing(long entry) {
        return rings[(int) ((entry & ~(-1L << TAG_SHIFT)) >>> RING_NUMBER_SHIFT)];
    }

    private long startEpoch() {
        long next = epoch + 1;
        epoch = next;
        return next;
    }

    private static int getSlot(long hash) {
        return (int) hash & (SLOT_COUNT - 1);
    }
}
