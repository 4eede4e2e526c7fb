package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Slabs;
import java.util.ArrayList;
import java.util.List;

/** Appends byte strings to a few large arrays, which the garbage collector need not copy. */
public final class PagedBytes {
    private static final int FIRST_PAGE_BYTES = 256;
    private static final int GROWTH_FACTOR = 4;

    private final List<ByteWriter> pages = new ArrayList<>(List.of(new ByteWriter(FIRST_PAGE_BYTES)));

    /** Appends the contents of {@code bytes}, and returns their address, which is not negative. */
    public long addBytes(ByteWriter bytes) {
        ByteWriter page = pages.get(pages.size() - 1);
        int capacity = page.getArray().length;
        if (page.getLength() + bytes.getLength() > capacity) {
            page = new ByteWriter(
                    Math.max(bytes.getLength(), (int) Math.min(Slabs.BYTES, (long) GROWTH_FACTOR * capacity)));
            pages.add(page);
        }
        long address = (long) (pages.size() - 1) << Integer.SIZE | page.getLength();
        page.writeRaw(bytes.getArray(), 0, bytes.getLength());
        return address;
    }

    /** Returns a reader from {@code address} to the end of its page. */
    public ByteReader openReader(long address) {
        ByteWriter page = pages.get((int) (address >>> Integer.SIZE));
        return new ByteReader(page.getArray(), (int) address, page.getLength() - (int) address);
    }

    int getPageCount() {
        return pages.size();
    }

    ByteReader openPage(int pageIndex) {
        return openReader((long) pageIndex << Integer.SIZE);
    }
}
