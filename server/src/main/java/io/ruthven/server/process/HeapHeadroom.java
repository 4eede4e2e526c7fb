package io.ruthven.server.process;

import io.ruthven.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the memory resident that the heap grows into next; the collector fills it from its start. A page fault
 * would otherwise happen in a collection or under the allocation lock, where it stops every thread for up to 10 ms. A fault
 * inside {@code madvise} stops only the caller. See journal/design/large-books.md.
 */
final class HeapHeadroom {
    static final long HEADROOM_BYTES = 128 << 20;
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(HeapHeadroom.class);
    private static final long INTERVAL_NS = 100_000_000;

    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("^(\\p{XDigit}+)-(\\p{XDigit}+) rw-p \\S+ 00:00 0 ", Pattern.MULTILINE);

    record Mapping(long address, long length) {}

    @FunctionalInterface
    interface PagePopulator {
        void populateHugePage(long address) throws IOException;
    }

    private final Mapping heap;
    private final LongSupplier occupiedBytes;
    private final PagePopulator populator;
    private long minResidentBytes;
    private long residentBytes;

    HeapHeadroom(Mapping heap, LongSupplier occupiedBytes, PagePopulator populator) {
        this.heap = heap;
        this.occupiedBytes = occupiedBytes;
        this.populator = populator;
    }

    /**
     * Runs on {@code loop}, which it blocks during page faults. A failure costs only latency, so it is just logged.
     *
     * @param firstBytes the start of the heap that becomes resident whatever its usage
     * @param lastBytes the same for its end
     */
    static void startPopulating(EventLoop loop, LongSupplier occupiedBytes, long firstBytes, long lastBytes) {
        loop.execute(() -> {
            try {
                Mapping heap = findHeapMapping(Files.readString(Path.of("/proc/self/maps")));
                if (heap.length < Runtime.getRuntime().totalMemory() / 2) {
                    throw new IOException("the heap is not one anonymous mapping");
                }
                LinuxCalls linux = new LinuxCalls();
                HeapHeadroom headroom = new HeapHeadroom(
                        heap, occupiedBytes, address -> linux.populateMemory(address, HUGE_PAGE_BYTES));
                headroom.minResidentBytes = firstBytes;
                headroom.populateEnd(lastBytes);
                headroom.populatePeriodically(loop);
            } catch (IOException | LinkageError e) {
                logFailure(e);
            }
        });
    }

    /** Returns the largest writable anonymous mapping in the text of {@code /proc/self/maps}. */
    static Mapping findHeapMapping(String maps) throws IOException {
        return ANONYMOUS_MAPPING
                .matcher(maps)
                .results()
                .map(range -> {
                    long address = Long.parseUnsignedLong(range.group(1), 16);
                    return new Mapping(address, Long.parseUnsignedLong(range.group(2), 16) - address);
                })
                .max(Comparator.comparingLong(Mapping::length))
                .orElseThrow(() -> new IOException("/proc/self/maps lists no anonymous mapping"));
    }

    /** Returns false if the whole headroom is already resident. */
    boolean populateNextPage() throws IOException {
        long usedBytes = occupiedBytes.getAsLong() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        residentBytes = Math.max(residentBytes, usedBytes);
        if (residentBytes + HUGE_PAGE_BYTES
                > Math.min(Math.max(minResidentBytes, usedBytes + HEADROOM_BYTES), heap.length)) {
            return false;
        }
        populator.populateHugePage(heap.address + residentBytes);
        residentBytes += HUGE_PAGE_BYTES;
        return true;
    }

    private void populateEnd(long byteCount) throws IOException {
        for (long distance = HUGE_PAGE_BYTES;
                distance <= Math.min(byteCount, heap.length);
                distance += HUGE_PAGE_BYTES) {
            populator.populateHugePage(heap.address + heap.length - distance);
        }
    }

    private void populatePeriodically(EventLoop loop) {
        try {
            loop.schedule(populateNextPage() ? 0 : INTERVAL_NS, () -> populatePeriodically(loop));
        } catch (IOException e) {
            logFailure(e);
        }
    }

    private static void logFailure(Throwable failure) {
        LOG.info("The heap is not touched in advance: {}", failure.toString());
    }
}
