package io.ruthven.rows.position;

import io.ruthven.protocol.cut.RowKey;
import java.util.Arrays;

/** A cursor over the rows of an instrument or of an account in an open {@link PositionSnapshot}, in key order. Not thread-safe. */
public final class RowScan {
    private final ShardScan[] scans;
    private ShardScan current;
    private boolean hasStarted;

    /** Selects the keys from {@code firstKey} to {@code lastKey} inclusive, in {@code instrumentId} unless that is 0. */
    RowScan(ShardSnapshot[] shards, long firstKey, long lastKey, int instrumentId) {
        scans = new ShardScan[shards.length];
        Arrays.setAll(scans, index -> new ShardScan(shards[index], firstKey, lastKey, instrumentId));
        current = scans[0];
    }

    /** Moves to the next row, and returns false if there is none. */
    public boolean advanceRow() {
        if (!hasStarted) {
            hasStarted = true;
            for (ShardScan scan : scans) {
                scan.advanceRow();
            }
        } else if (current.key != Page.NO_KEY) {
            current.advanceRow();
        }
        for (ShardScan scan : scans) {
            current = scan.key < current.key ? scan : current;
        }
        return current.key != Page.NO_KEY;
    }

    public long getKey() {
        return current.key;
    }

    public Balance getBalance() {
        return PositionTable.readBalance(current.slab, current.base, current.slot);
    }

    /** Returns the scales of the row's latest delta, or 0 in a table that does not keep them. */
    public int getScales() {
        return RowDates.getScales(Page.getDates(current.slab, current.base, current.slot));
    }

    private static final class ShardScan {
        private final ShardSnapshot snapshot;
        private final long lastKey;
        private final int instrumentId;
        private final int instrumentHash;
        private int pageIndex;
        private int pageRowCount;
        private byte[] slab;
        private int base;
        private int slot;
        private long key;

        ShardScan(ShardSnapshot snapshot, long firstKey, long lastKey, int instrumentId) {
            this.snapshot = snapshot;
            this.lastKey = lastKey;
            this.instrumentId = instrumentId;
            instrumentHash = IdHash.hash(instrumentId);
            openPage(snapshot.findPage(firstKey));
            slot = Page.countKeysBelow(slab, base, firstKey) - 1;
        }

        void advanceRow() {
            do {
                for (int next = slot + 1; next < pageRowCount; next++) {
                    long nextKey = Page.getKey(slab, base, next);
                    if (instrumentId == 0 || RowKey.getInstrumentId(nextKey) == instrumentId) {
                        slot = next;
                        key = nextKey <= lastKey ? nextKey : Page.NO_KEY;
                        return;
                    }
                }
            } while (openNextPage());
            key = Page.NO_KEY;
        }

        private boolean openNextPage() {
            long[] lowerBounds = snapshot.lowerBounds();
            for (int index = pageIndex + 1; index < lowerBounds.length && lowerBounds[index] <= lastKey; index++) {
                if (instrumentId == 0
                        || InstrumentFilter.mayContain(
                                snapshot.getSlab(index), snapshot.getBase(index), instrumentHash)) {
                    openPage(index);
                    return true;
                }
            }
            return false;
        }

        private void openPage(int index) {
            pageIndex = index;
            slab = snapshot.getSlab(index);
            base = snapshot.getBase(index);
            pageRowCount = snapshot.countPageRows(index);
            slot = -1;
        }
    }
}
