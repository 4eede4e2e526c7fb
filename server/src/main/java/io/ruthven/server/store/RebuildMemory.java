package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.position.PositionStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reserves the heap of the rebuilds in progress, and lends them the tables for their changed rows. Thread-safe. */
final class RebuildMemory {
    private static final int MAX_REACHED_ROW_COUNTS = 32;

    // The upper ends of the ranges in docs/sizing.md.
    private static final int TABLE_BYTES_PER_ROW = 66;
    private static final int CUT_BYTES_PER_ROW = 12;

    private final Supplier<PositionStore> positionsFactory;

    /** The numbers of changed rows that the latest rebuilds reached, by position, so that a repeat is refused at once. */
    private final Map<Long, Long> reachedRowCounts = new LinkedHashMap<>();

    /** Kept for the next rebuild, because the page faults of a new table would delay every thread that allocates. */
    private @Nullable Reservation spare;

    private long reservedBytes;
    private volatile LongPredicate hasFreeBytes = byteCount -> true;

    RebuildMemory(Supplier<PositionStore> positionsFactory) {
        this.positionsFactory = positionsFactory;
    }

    void setHeapCheck(LongPredicate check) {
        hasFreeBytes = check;
    }

    /** Returns an empty reservation for rebuilding {@code position}, which takes over the spare table. */
    synchronized Reservation createReservation(long position) {
        Reservation reservation = new Reservation(position);
        if (spare != null) {
            reservation.positions = spare.positions;
            reservation.allocatedRowCount = spare.allocatedRowCount;
            spare.discardTable();
            spare = null;
        }
        return reservation;
    }

    /** The memory of one rebuild. */
    final class Reservation {
        private final long position;
        private @Nullable PositionStore positions;
        private volatile long allocatedRowCount;
        private long cutRowCount;
        private long byteCount;

        private Reservation(long position) {
            this.position = position;
        }

        /** Returns an empty table for a cut of {@code expectedRowCount} rows. This method, and the table as it grows, throw {@link RequestFailedException} without free heap. */
        PositionStore allocateTable(long expectedRowCount) {
            PositionStore table;
            synchronized (RebuildMemory.this) {
                cutRowCount = expectedRowCount;
                reserveHeap(reachedRowCounts.getOrDefault(position, 0L));
                table = positions != null ? positions : positionsFactory.get();
                positions = table;
            }
            table.removeAllRows();
            table.setGrowthCheck(this::reserveGrowth);
            return table;
        }

        /** Ends the rebuild. Its table becomes the spare one, until {@link #discardTable}. */
        void releaseHeap() {
            synchronized (RebuildMemory.this) {
                reservedBytes -= byteCount;
                byteCount = 0;
                if (spare != null) {
                    spare.discardTable();
                }
                spare = this;
            }
        }

        void discardTable() {
            synchronized (RebuildMemory.this) {
                positions = null;
                allocatedRowCount = 0;
            }
        }

        /** A retirement removes rows, so a past state may have any number more than the estimate. */
        void reserveCut(long rowCount) {
            synchronized (RebuildMemory.this) {
                if (rowCount > cutRowCount) {
                    cutRowCount = rowCount + rowCount / 4;
                    reserveHeap(allocatedRowCount);
                }
            }
        }

        private void reserveGrowth(long rowCount) {
            if (rowCount <= allocatedRowCount) {
                return;
            }
            synchronized (RebuildMemory.this) {
                long nextRowCount = rowCount + rowCount / 4;
                reachedRowCounts.put(position, nextRowCount);
                if (reachedRowCounts.size() > MAX_REACHED_ROW_COUNTS) {
                    reachedRowCounts.remove(reachedRowCounts.keySet().iterator().next());
                }
                reserveHeap(nextRowCount);
            }
        }

        private void reserveHeap(long rowCount) {
            long otherBytes = reservedBytes - byteCount;
            long requiredBytes =
                    Math.max(0, rowCount - allocatedRowCount) * TABLE_BYTES_PER_ROW + cutRowCount * CUT_BYTES_PER_ROW;
            if (!hasFreeBytes.test(requiredBytes + otherBytes)) {
                discardTable();
                throw new RequestFailedException(
                        otherBytes > 0 ? ErrorCode.OVERLOADED : ErrorCode.MEMORY_FULL,
                        "rebuilding position " + position + " needs " + (requiredBytes >> 20) + " MiB of free heap; "
                                + (otherBytes > 0
                                        ? "another rebuild is in progress"
                                        : "restart a replica with a larger heap"));
            }
            byteCount = requiredBytes;
            reservedBytes = otherBytes + requiredBytes;
            allocatedRowCount = Math.max(rowCount, allocatedRowCount);
        }
    }
}
