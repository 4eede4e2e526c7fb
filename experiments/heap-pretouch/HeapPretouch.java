import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * Touches the heap pages that a process uses first. In a virtual machine the first touch of a huge page can take over
 * 10 ms, and a collection that copies into untouched pages outlasts the election timeout. {@code -XX:+AlwaysPreTouch}
 * would touch the whole heap, which is sized for a billion fill IDs.
 */
@SuppressWarnings("ReachabilityFenceUsage") // The fences keep arrays alive; they guard no clean-up.
public final class HeapPretouch {
    private static final int ARRAY_HEADER_BYTES = 16;

    /**
     * The collector touches the first page of a large array under a global lock; threads touch the others
     * in parallel. Still larger arrays would delay a safepoint for longer.
     */
    private static final int LARGE_ARRAY_BYTES = (32 << 20) - ARRAY_HEADER_BYTES;

    private static final int SMALL_ARRAY_BYTES = 64 << 10;
    private static final int SURVIVOR_BYTES = 64 << 20;
    private static final int MAX_YOUNG_ROUNDS = 32;

    private HeapPretouch() {}

    public static void touchOldGeneration(long byteCount) {
        long limitedBytes = Math.min(byteCount, Runtime.getRuntime().maxMemory() / 8);
        Reference.reachabilityFence(allocateArrays(limitedBytes, LARGE_ARRAY_BYTES));
        // Until the arrays are collected, the state grows into untouched regions beyond them.
        System.gc();
    }

    public static void touchYoungGeneration() {
        long collectionCount = countCollections();
        // The arrays that are live at the collection make it touch the survivor space.
        byte[][] survivors = {};
        for (int round = 0; round < MAX_YOUNG_ROUNDS && countCollections() == collectionCount; round++) {
            byte[][] next = allocateArrays(SURVIVOR_BYTES, SMALL_ARRAY_BYTES);
            Reference.reachabilityFence(survivors);
            survivors = next;
        }
    }

    private static byte[][] allocateArrays(long totalBytes, int arrayBytes) {
        byte[][] arrays = new byte[(int) (totalBytes / arrayBytes)][];
        Arrays.parallelSetAll(arrays, index -> new byte[arrayBytes]);
        return arrays;
    }

    private static long countCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
