package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;

/**
 * The sequence numbers of one client that the leader answered without logging. Every copy of a fill adds a range, so
 * unlike retained results they are stored without allocation.
 */
final class SkippedRanges {
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_IDLE_CAPACITY = 1024;

    /** From {@link #head} to {@link #tail}, strictly ascending: the start and the exclusive end of each range. */
    private long[] bounds = {};

    private int head;
    private int tail;

    int getCount() {
        return (tail - head) / 2;
    }

    /** Requires that {@code start} exceeds the end of every range. */
    void addRange(long start, long end) {
        if (tail == bounds.length) {
            int length = tail - head;
            moveBounds(2 * length < bounds.length ? bounds : new long[Math.max(MIN_CAPACITY, 2 * bounds.length)]);
        }
        bounds[tail++] = start;
        bounds[tail++] = end;
    }

    boolean containsSequence(long sequence) {
        int index = Arrays.binarySearch(bounds, head, tail, sequence);
        int precedingBoundCount = index >= 0 ? index + 1 : -index - 1;
        return precedingBoundCount % 2 == 1;
    }

    /** Removes the ranges that lie wholly before {@code sequence}. */
    void discardRangesBefore(long sequence) {
        while (head < tail && bounds[head + 1] <= sequence) {
            head += 2;
        }
        if (bounds.length > MAX_IDLE_CAPACITY && tail - head < MAX_IDLE_CAPACITY / 2) {
            moveBounds(new long[MAX_IDLE_CAPACITY]);
        }
    }

    /** Removes the ranges that start at or after {@code sequence}. */
    void discardRangesFrom(long sequence) {
        while (head < tail && bounds[tail - 2] >= sequence) {
            tail -= 2;
        }
    }

    /** Replaces all ranges by one that spans them. */
    void mergeRanges() {
        if (head < tail) {
            bounds = new long[] {bounds[head], bounds[tail - 1]};
            head = 0;
            tail = bounds.length;
        }
    }

    void copyTo(SkippedRanges target) {
        for (int index = head; index < tail; index += 2) {
            target.addRange(bounds[index], bounds[index + 1]);
        }
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(getCount());
        for (int index = head; index < tail; index++) {
            writer.writeVarLong(bounds[index]);
        }
    }

    /** Loads this empty instance. */
    void decode(ByteReader reader) {
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            addRange(reader.readVarLong(), reader.readVarLong());
        }
    }

    private void moveBounds(long[] target) {
        System.arraycopy(bounds, head, target, 0, tail - head);
        bounds = target;
        tail -= head;
        head = 0;
    }
}
