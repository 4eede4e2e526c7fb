package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Arrays;

/**
 * Excludes overflow without rows. A row that is not <em>large</em> has a magnitude below 2^62 plus what its slice has been
 * charged since the last renewal. So a change of it that fits the remaining allowance needs no read. Unlike the bounds of
 * a replica with rows, the allowances decide which commands are deferred, so checkpoints include them. A magnitude is
 * positive, and that of cash is in units of 2^64.
 */
public final class SliceAllowances {
    /** Keeps a few changes from using the allowance of a whole slice. */
    public static final long MAX_MAGNITUDE = 1L << 52;

    private final int sliceCount;
    private final long allowance;
    /** For each slice, the remaining allowance for quantities and then that for cash. */
    private final long[] remaining;
    /** For each slice, the ID of its newest watch of large rows. */
    private final long[] renewalWatchIds;
    /** The part of the allowances that was used before those watches, indexed like {@link #remaining}. */
    private final long[] renewable;

    private final int[] largeKeyCounts;
    private PersistentMap<Long, Long> largeKeys = new PersistentMap<>();

    SliceAllowances(int sliceCount, long allowance) {
        this.sliceCount = sliceCount;
        this.allowance = allowance;
        remaining = new long[2 * sliceCount];
        renewalWatchIds = new long[sliceCount];
        renewable = new long[2 * sliceCount];
        largeKeyCounts = new int[sliceCount];
        Arrays.fill(remaining, allowance);
    }

    /** Charges a change of a row. Returns false, without an effect, if the row must be read. */
    public boolean tryCharge(int accountId, int instrumentId, long quantityMagnitude, long cashMagnitude) {
        int slice = Slices.getSlice(accountId, sliceCount);
        int index = 2 * slice;
        if (quantityMagnitude > Math.min(MAX_MAGNITUDE, remaining[index])
                || cashMagnitude > Math.min(MAX_MAGNITUDE, remaining[index + 1])
                || (largeKeyCounts[slice] > 0 && largeKeys.get(RowKey.pack(accountId, instrumentId)) != null)) {
            return false;
        }
        remaining[index] -= quantityMagnitude;
        remaining[index + 1] -= cashMagnitude;
        return true;
    }

    /** Undoes a successful {@link #tryCharge} of the current command. */
    public void refundCharge(int accountId, long quantityMagnitude, long cashMagnitude) {
        int index = 2 * Slices.getSlice(accountId, sliceCount);
        remaining[index] += quantityMagnitude;
        remaining[index + 1] += cashMagnitude;
    }

    /** A row may count as large although it is not, which only costs a read. */
    public void setLarge(long key, boolean isLarge) {
        if (isLarge != (largeKeys.get(key) != null)) {
            largeKeys = isLarge ? largeKeys.put(key, key) : largeKeys.remove(key);
            largeKeyCounts[Slices.getSlice(RowKey.getAccountId(key), sliceCount)] += isLarge ? 1 : -1;
        }
    }

    /** Returns whether more than half of either allowance of {@code slice} is used. */
    public boolean isRenewalDue(int slice) {
        return Math.min(remaining[2 * slice], remaining[2 * slice + 1]) < allowance - allowance / 2;
    }

    /** Runs at the marker of a watch of the large rows of {@code slice}, and supersedes an earlier such watch. */
    public void startRenewal(int slice, long watchId) {
        renewalWatchIds[slice] = watchId;
        for (int index = 2 * slice; index < 2 * slice + 2; index++) {
            renewable[index] = allowance - remaining[index];
        }
    }

    /** Returns the charges from before the marker. Requires that every row which was large there is set as large. */
    public void finishRenewal(int slice, long watchId) {
        if (renewalWatchIds[slice] == watchId) {
            renewalWatchIds[slice] = 0;
            for (int index = 2 * slice; index < 2 * slice + 2; index++) {
                remaining[index] += renewable[index];
            }
        }
    }

    SliceAllowances copy() {
        SliceAllowances copy = new SliceAllowances(sliceCount, allowance);
        System.arraycopy(remaining, 0, copy.remaining, 0, remaining.length);
        System.arraycopy(renewalWatchIds, 0, copy.renewalWatchIds, 0, sliceCount);
        System.arraycopy(renewable, 0, copy.renewable, 0, renewable.length);
        System.arraycopy(largeKeyCounts, 0, copy.largeKeyCounts, 0, sliceCount);
        copy.largeKeys = largeKeys;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(allowance);
        Arrays.stream(remaining).forEach(value -> writer.writeVarLong(allowance - value));
        Arrays.stream(renewalWatchIds).forEach(writer::writeVarLong);
        Arrays.stream(renewable).forEach(writer::writeVarLong);
        writer.writeList(largeKeys.values(), (key, output) -> output.writeVarLong(key));
    }

    static SliceAllowances decode(ByteReader reader, int sliceCount) {
        SliceAllowances decoded = new SliceAllowances(sliceCount, reader.readVarLong());
        Arrays.setAll(decoded.remaining, index -> decoded.allowance - reader.readVarLong());
        Arrays.setAll(decoded.renewalWatchIds, slice -> reader.readVarLong());
        Arrays.setAll(decoded.renewable, index -> reader.readVarLong());
        reader.readList(ByteReader::readVarLong).forEach(key -> decoded.setLarge(key, true));
        return decoded;
    }
}
