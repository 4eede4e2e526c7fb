package io.ruthven.rows.position;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.cut.RowKey;
import java.util.Arrays;

/**
 * A Bloom filter of the instruments in one {@link Page}, of 8 bits per row. An instrument sets three bits of one word,
 * so a test loads one cache line. See journal/design/read-indexes.md.
 */
final class InstrumentFilter {
    static final int BYTES = Page.ROW_CAPACITY;

    /** One removal in this many rebuilds the filter, which bounds the bits of removed rows. */
    private static final int REBUILD_INTERVAL = 16;

    private static final int SHIFT_BITS = 6;

    private InstrumentFilter() {}

    static void addKey(byte[] slab, int base, long key) {
        int hash = IdHash.hash(RowKey.getInstrumentId(key));
        int offset = base + locateWord(hash);
        Bytes.putLong(slab, offset, Bytes.getLong(slab, offset) | computeMask(hash));
    }

    static void removeKey(byte[] slab, int base, long key) {
        if (IdHash.hash(key) % REBUILD_INTERVAL == 0) {
            rebuildFilter(slab, base);
        }
    }

    static void rebuildFilter(byte[] slab, int base) {
        Arrays.fill(slab, base + Page.FILTER_START, base + Page.FILTER_START + BYTES, (byte) 0);
        for (int slot = 0; slot < Page.ROW_CAPACITY && Page.getKey(slab, base, slot) != Page.NO_KEY; slot++) {
            addKey(slab, base, Page.getKey(slab, base, slot));
        }
    }

    /** {@code hash} is the {@link IdHash} of an instrument ID. */
    static boolean mayContain(byte[] slab, int base, int hash) {
        return (~Bytes.getLong(slab, base + locateWord(hash)) & computeMask(hash)) == 0;
    }

    private static int locateWord(int hash) {
        return Page.FILTER_START + ((hash >>> (3 * SHIFT_BITS)) & (BYTES / Long.BYTES - 1)) * Long.BYTES;
    }

    private static long computeMask(int hash) {
        return (1L << hash) | (1L << (hash >>> SHIFT_BITS)) | (1L << (hash >>> (2 * SHIFT_BITS)));
    }
}
