package io.ruthven.state.prepare;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of {@link BookingResolver} for one batch. */
final class BookingList {
    private final @Nullable PreparedBooking[] byCommandIndex;
    private final KeyFilter uncheckedKeys;

    /** The hashes of the keys that apply probes and inserts. */
    private final long[] hashes;

    private final ReferenceView reference;
    private final List<PreparedAmendment> unreadAmendments = new ArrayList<>(0);
    private int hashCount;

    BookingList(int commandCount, int maxHashCount, KeyFilter uncheckedKeys, ReferenceView reference) {
        this.reference = reference;
        this.byCommandIndex = new PreparedBooking[commandCount];
        this.hashes = new long[maxHashCount];
        this.uncheckedKeys = uncheckedKeys;
    }

    void addBooking(int commandIndex, PreparedBooking booking) {
        byCommandIndex[commandIndex] = booking;
        hashes[hashCount++] = booking.getIdHash();
        if (booking instanceof PreparedAmendment amendment) {
            hashes[hashCount++] = amendment.getLinkHash();
            hashes[hashCount++] = amendment.getRevisionHash();
        }
    }

    /** Records that the original of {@code amendment} seems to be on disk. */
    void addUnreadAmendment(PreparedAmendment amendment) {
        unreadAmendments.add(amendment);
    }

    boolean hasUnreadOriginals() {
        return !unreadAmendments.isEmpty();
    }

    /** Runs on a reader thread. {@code maxPosition} is as in {@link PreparedAmendment#loadOriginal}. */
    void readOriginals(KeyProber prober, long maxPosition, BookingPlanner planner) {
        for (PreparedAmendment amendment : unreadAmendments) {
            amendment.loadOriginal(prober, maxPosition, 1, planner, reference);
        }
    }

    @Nullable
    PreparedBooking findBooking(int commandIndex) {
        return byCommandIndex[commandIndex];
    }

    /** Loads the index memory of the bookings' keys, with overlapping cache misses. */
    void prefetchKeys() {
        uncheckedKeys.prefetch(hashes, hashCount);
    }

    /** Does {@link #prefetchKeys}, and loads the effects. */
    void prefetchContents() {
        prefetchKeys();
        long sum = 0;
        for (PreparedBooking booking : byCommandIndex) {
            sum += booking == null ? 0 : booking.prefetchContents();
        }
        Prefetch.keepLoads(sum);
    }
}
