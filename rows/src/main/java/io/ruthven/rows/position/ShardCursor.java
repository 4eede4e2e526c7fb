package io.ruthven.rows.position;

import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import java.nio.LongBuffer;

/** Iterates over a {@link ShardSnapshot} in runs. A run is the adjacent rows of one account in one page. */
final class ShardCursor {
    private static final long END_ACCOUNT_ID = Long.MAX_VALUE;
    private static final int PREFETCH_PAGE_COUNT = 2;

    private final ShardSnapshot snapshot;
    private int pageIndex;
    private byte[] slab;
    private int base;
    private int pageRowCount;
    private int slot;
    private long accountId;
    private long writtenAccountId;
    private int prefetchEnd;

    ShardCursor(ShardSnapshot snapshot, long firstKey) {
        this.snapshot = snapshot;
        openPage(snapshot.findPage(firstKey));
        advance(Page.countKeysBelow(slab, base, firstKey));
    }

    /** Returns the account of the next row, or a value above every account ID after the last row. */
    long getAccountId() {
        return accountId;
    }

    /** Returns the number of rows that remain in the current run. The other methods accept at most that many. */
    int countRunRows() {
        int endSlot = slot + 1;
        while (endSlot < pageRowCount && !Page.startsAccount(slab, base, endSlot)) {
            endSlot++;
        }
        return endSlot - slot;
    }

    void decodeRows(int rowCount, RowBatch output) {
        Page.decodeRows(slab, base, slot, slot + rowCount, output);
    }

    /**
     * Appends the next rows to {@code output}. They are copied, except a first row that starts an account only in the
     * page or only in the chunk.
     */
    void writeRows(int rowCount, ChunkWriter output) {
        int startSlot = slot;
        boolean startsAccount = accountId != writtenAccountId;
        if (startsAccount != Page.startsAccount(slab, base, slot)) {
            Page.encodeRow(slab, base, slot, startsAccount ? 0 : snapshot.getLastKey(pageIndex - 1), output);
            startSlot++;
        }
        Page.copyEncodedRows(slab, base, startSlot, slot + rowCount, output);
        writtenAccountId = accountId;
    }

    void copyDates(int rowCount, LongBuffer output) {
        for (int index = 0; index < rowCount; index++) {
            output.put(Page.getDates(slab, base, slot + index));
        }
    }

    void advance(int rowCount) {
        slot += rowCount;
        if (slot == pageRowCount && pageIndex + 1 < snapshot.pageIds().length) {
            openPage(pageIndex + 1);
        }
        if (slot == pageRowCount) {
            accountId = END_ACCOUNT_ID;
        } else if (Page.startsAccount(slab, base, slot)) {
            accountId = Page.getStartedAccountId(slab, base, slot);
        } else {
            accountId = RowKey.getAccountId(Page.getKey(slab, base, slot));
        }
    }

    private void openPage(int index) {
        if (index >= prefetchEnd) {
            prefetchEnd = snapshot.prefetchPages(index, PREFETCH_PAGE_COUNT);
        }
        pageIndex = index;
        slab = snapshot.getSlab(index);
        base = snapshot.getBase(index);
        pageRowCount = snapshot.countPageRows(index);
        slot = 0;
    }
}
