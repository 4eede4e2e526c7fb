package io.ruthven.server.process;

import static io.ruthven.server.process.HeapHeadroom.HEADROOM_BYTES;
import static io.ruthven.server.process.HeapHeadroom.HUGE_PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.server.process.HeapHeadroom.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapHeadroomTest {
    private static final Mapping HEAP = new Mapping(0x2_0000_0000L, 1000 * HUGE_PAGE_BYTES);
    private static final long HEADROOM_PAGES = HEADROOM_BYTES / HUGE_PAGE_BYTES;

    private long usedPageCount;
    private long lastAddress;
    private final HeapHeadroom headroom =
            new HeapHeadroom(HEAP, () -> usedPageCount * HUGE_PAGE_BYTES + 1, address -> lastAddress = address);

    @Test
    void populatesEachPageAheadOfTheOldGenerationOnceAndStaysWithinTheHeap() throws IOException {
        assertThat(populatePages(10)).hasSize((int) HEADROOM_PAGES).startsWith(10L, 11L);
        assertThat(populatePages(12)).containsExactly(10 + HEADROOM_PAGES, 11 + HEADROOM_PAGES);
        assertThat(populatePages(5)).isEmpty();
        assertThat(populatePages(998)).containsExactly(998L, 999L);
    }

    @Test
    void findsTheHeapAmongLargerReservationsAndFiles() throws IOException {
        String maps = """
                100000000-100200000 rw-p 00000000 00:00 0          [heap]
                200000000-27d000000 rw-p 00000000 00:00 0\s
                800000000-f00000000 ---p 00000000 00:00 0\s
                7f0000000000-7f1000000000 rw-p 00000000 fe:00 12   /data/file
                """;

        assertThat(HeapHeadroom.findHeapMapping(maps)).isEqualTo(HEAP);
    }

    /** Returns the indexes of the pages that are populated once the old generation has {@code pageCount} pages. */
    private List<Long> populatePages(long pageCount) throws IOException {
        usedPageCount = pageCount;
        List<Long> pageIndexes = new ArrayList<>();
        while (headroom.populateNextPage()) {
            pageIndexes.add((lastAddress - HEAP.address()) / HUGE_PAGE_BYTES);
        }
        return pageIndexes;
    }
}
