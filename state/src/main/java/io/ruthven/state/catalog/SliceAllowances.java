package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;

/**
 * Excludes overflow without rows. Each change charges its magnitudes to its slice, so no row exceeds what its slice has
 * been charged. Unlike the bounds of a replica with rows, the allowances decide results, so checkpoints include them.
 * A magnitude is positive, and that of cash is in units of 2^64.
 */
public final class SliceAllowances {
    public static final long INITIAL_ALLOWANCE = 1L << 62;

    /** Keeps a few changes from using the allowance of a whole slice. */
    public static final long MAX_MAGNITUDE = 1L << 52;

    private final int sliceCount;

    /** For each slice, the remaining allowance for quantities and then that for cash. */
    private final long[] remaining;

    SliceAllowances(int sliceCount) {
        this.sliceCount = sliceCount;
        remaining = new long[2 * sliceCount];
        Arrays.fill(remaining, INITIAL_ALLOWANCE);
    }

    /** Charges a change of one of the account's rows. Returns false, without an effect, if the row must be read. */
    public boolean tryCharge(int accountId, long quantityMagnitude, long cashMagnitude) {
        int index = getIndex(accountId);
        if (quantityMagnitude > Math.min(MAX_MAGNITUDE, remaining[index])
                || cashMagnitude > Math.min(MAX_MAGNITUDE, remaining[index + 1])) {
            return false;
        }
        remaining[index] -= quantityMagnitude;
        remaining[index + 1] -= cashMagnitude;
        return true;
    }

    /** Undoes a successful {@link #tryCharge} of the current command. */
    public void refundCharge(int accountId, long quantityMagnitude, long cashMagnitude) {
        int index = getIndex(accountId);
        remaining[index] += quantityMagnitude;
        remaining[index + 1] += cashMagnitude;
    }

    SliceAllowances copy() {
        SliceAllowances copy = new SliceAllowances(sliceCount);
        System.arraycopy(remaining, 0, copy.remaining, 0, remaining.length);
        return copy;
    }

    void encode(ByteWriter writer) {
        Arrays.stream(remaining).forEach(allowance -> writer.writeVarLong(INITIAL_ALLOWANCE - allowance));
    }

    void decode(ByteReader reader) {
        Arrays.setAll(remaining, index -> INITIAL_ALLOWANCE - reader.readVarLong());
    }

    private int getIndex(int accountId) {
        return 2 * Slices.getSlice(accountId, sliceCount);
    }
}
