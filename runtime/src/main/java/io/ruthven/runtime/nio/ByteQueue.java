package io.ruthven.runtime.nio;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A contiguous FIFO of bytes whose capacity follows its use. */
@SuppressWarnings("ByteBufferBackingArray") // Every view comes from allocateView, so its array offset is 0.
final class ByteQueue {
    private static final int MIN_CAPACITY = 1024;

    private ByteBuffer view = allocateView(MIN_CAPACITY);
    private int head;
    private int tail;
    private int peakDemand;

    byte[] getArray() {
        return view.array();
    }

    int getHead() {
        return head;
    }

    int getSize() {
        return tail - head;
    }

    boolean isEmpty() {
        return head == tail;
    }

    int peekInt() {
        return view.clear().getInt(head);
    }

    void appendFrame(byte[] frame, int offset, int length) {
        reserve(Integer.BYTES + length).putInt(length).put(frame, offset, length);
        commit(Integer.BYTES + length);
    }

    /** Returns a view of {@code byteCount} free bytes after the tail, valid until the next call. */
    ByteBuffer reserve(int byteCount) {
        int demand = Math.addExact(getSize(), byteCount);
        peakDemand = Math.max(peakDemand, demand);
        if (byteCount > view.capacity() - tail) {
            // Compacting only when it frees as much as it copies keeps appends amortized constant time.
            boolean canCompact = demand <= view.capacity() && getSize() <= head;
            moveContents(canCompact ? view : allocateView(Math.max(demand, view.capacity() * 2)));
        }
        return view.limit(tail + byteCount).position(tail);
    }

    /** Appends {@code byteCount} bytes that were stored through {@link #reserve}. */
    void commit(int byteCount) {
        tail += byteCount;
    }

    /** Returns a view of at most {@code maxBytes} bytes at the head, valid until the next call. */
    ByteBuffer peek(int maxBytes) {
        return view.limit(head + Math.min(maxBytes, getSize())).position(head);
    }

    /** Removes bytes from the head. They stay intact in the array until the next {@link #reserve}. */
    void consume(int byteCount) {
        head += byteCount;
        if (head == tail) {
            head = 0;
            tail = 0;
        }
    }

    void swapContents(ByteQueue other) {
        ByteBuffer ownView = view;
        int ownHead = head;
        int ownTail = tail;
        view = other.view;
        head = other.head;
        tail = other.tail;
        other.view = ownView;
        other.head = ownHead;
        other.tail = ownTail;
        peakDemand = Math.max(peakDemand, getSize());
    }

    /** Releases capacity if less than a quarter of it was required since the previous call. */
    void shrink() {
        int capacity = Math.max(MIN_CAPACITY, peakDemand);
        if (capacity < view.capacity() / 4) {
            moveContents(allocateView(capacity));
        }
        peakDemand = getSize();
    }

    private void moveContents(ByteBuffer target) {
        System.arraycopy(view.array(), head, target.array(), 0, getSize());
        view = target;
        tail -= head;
        head = 0;
    }

    private static ByteBuffer allocateView(int capacity) {
        return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }
}
