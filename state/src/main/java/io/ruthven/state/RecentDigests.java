package io.ruthven.state;

import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ShardCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digest of each slice at the recent positions where a page of a current feed ends: the ends of entries, and events.
 * Shard servers compare their copies with these before they answer a read. No result depends on them.
 */
public final class RecentDigests {
    /** Each position takes 8 bytes per slice. */
    private static final int ENTRY_CAPACITY = 4096;

    /** Events have their own ring, because a read's marker must outlast any number of entries. */
    private static final int EVENT_CAPACITY = 2048;

    private final Catalogs catalogs;
    private final Ring entryEnds = new Ring(ENTRY_CAPACITY);
    private final Ring events = new Ring(EVENT_CAPACITY);

    RecentDigests(Catalogs catalogs) {
        this.catalogs = catalogs;
    }

    /** Returns the digests of {@code slices}, or an empty list if they are unknown. Must be called between two entries. */
    public List<Long> findDigests(long position, List<Integer> slices) {
        recordEntryEnd();
        long[] atEvent = events.findDigests(position);
        long[] digests = atEvent != null ? atEvent : entryEnds.findDigests(position);
        return digests == null || slices.stream().anyMatch(slice -> slice >= digests.length)
                ? List.of()
                : slices.stream().map(slice -> digests[slice]).toList();
    }

    void recordEntryEnd() {
        entryEnds.recordPosition();
    }

    void recordEvent() {
        events.recordPosition();
    }

    /** Sets each element to the sum of its slice's row digest and change digest, modulo 2^64. */
    static void computeDigests(Catalogs catalogs, ShardCatalog shards, long[] digestsBySlice) {
        for (int slice = 0; slice < digestsBySlice.length; slice++) {
            digestsBySlice[slice] = catalogs.getDigests().getSliceDigest(slice, digestsBySlice.length)
                    + shards.getChangeDigests().getSliceDigest(slice, digestsBySlice.length);
        }
    }

    /** Allocates an array for each index once, and nothing in an unsharded cluster. */
    private final class Ring {
        private final int capacity;
        private long[] positions = {};
        private long[][] digests = {};
        private long count;

        Ring(int capacity) {
            this.capacity = capacity;
        }

        void recordPosition() {
            ShardCatalog shards = catalogs.findShards();
            long position = catalogs.getLog().getPosition();
            if (shards == null || (count > 0 && positions[getIndex(count - 1)] == position)) {
                return;
            }
            if (count == 0) {
                positions = new long[capacity];
                digests = new long[capacity][];
            }
            int index = getIndex(count);
            if (count++ < capacity) {
                digests[index] = new long[shards.getMap().getSliceCount()];
            }
            positions[index] = position;
            computeDigests(catalogs, shards, digests[index]);
        }

        long @Nullable [] findDigests(long position) {
            for (long number = count - 1; number >= Math.max(0, count - capacity); number--) {
                int index = getIndex(number);
                if (positions[index] <= position) {
                    return positions[index] == position ? digests[index] : null;
                }
            }
            return null;
        }

        private int getIndex(long number) {
            return (int) (number % capacity);
        }
    }
}
