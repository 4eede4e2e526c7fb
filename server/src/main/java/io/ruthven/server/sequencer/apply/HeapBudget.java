package io.ruthven.server.sequencer.apply;

import io.ruthven.rows.position.PositionStore;
import java.util.function.LongSupplier;

/**
 * The heap that the pages of the rows may grow into. A change of one row can copy or split a whole page, which is
 * hundreds of times the size of its command.
 *
 * @param headroomBytes the distance to the limit at which fills are refused; negative above it
 * @param allowanceBytes what commands that are already admitted may use beyond that limit
 */
public record HeapBudget(LongSupplier headroomBytes, long allowanceBytes) {
    public static final HeapBudget UNLIMITED = new HeapBudget(() -> 0, Long.MAX_VALUE);

    /** Before the next check, each page can be split and then copied for the snapshots of the admitted commands. */
    private static final int MAX_GROWTH_FACTOR = 4;

    /** Returns the bytes below the limit, and with {@code includesAllowance} those of the allowance too. */
    long getFreeBytes(boolean includesAllowance) {
        if (allowanceBytes == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        return headroomBytes.getAsLong() + (includesAllowance ? allowanceBytes : 0);
    }

    /** Returns whether {@code pageCount} more pages stay within the allowance. */
    boolean fitsInAllowance(PositionStore positions, long pageCount) {
        return fitsInHeadroom(positions, pageCount, allowanceBytes);
    }

    /** Returns whether {@code pageCount} more pages stay an allowance below the limit. */
    boolean fitsBelowLimit(PositionStore positions, long pageCount) {
        return fitsInHeadroom(positions, pageCount, -allowanceBytes);
    }

    private boolean fitsInHeadroom(PositionStore positions, long pageCount, long offsetBytes) {
        return MAX_GROWTH_FACTOR * positions.getPageBytes() <= allowanceBytes
                || positions.estimateGrowthBytes(pageCount) <= Math.max(0, headroomBytes.getAsLong() + offsetBytes);
    }
}
